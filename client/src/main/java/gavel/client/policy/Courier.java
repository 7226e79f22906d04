package gavel.client.policy;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Carries one client's waiting deliveries together, the oldest first, so that they cost the cluster one request between them. */
final class Courier {
    /** A request is answered whole, and may be refused after it has crossed the network, so it stays small. */
    private static final int MOST_IN_A_CONVOY = 64;

    /** Otherwise a client that sends many bids would send a full convoy with each. */
    private static final long TAKING_ALONG_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Way(Errands errands, Route route, boolean isOffer) {}

    /** Those that go on as soon as a connection opens, fails to, or answers a ping. */
    final Set<Delivery> seeking = new LinkedHashSet<>(2);

    /** Those that have waited longer than they should. */
    final NavigableSet<Delivery> late = new TreeSet<>(Comparator.comparingLong(delivery -> delivery.number));

    long deliveries;

    private final Transport transport;
    private final Map<Way, Convoy> loading = new LinkedHashMap<>(2);
    private long takesAlongNs;

    Courier(Transport transport) {
        this.transport = transport;
        this.takesAlongNs = transport.monotonicNs();
    }

    void send(Attempt attempt) {
        if (attempt.reason == Sent.FIRST_TRY) {
            sendFirst(attempt);
        } else {
            sendSoon(attempt);
        }
    }

    /** A first try leaves at once, behind the bids that no validator has. */
    private void sendFirst(Attempt attempt) {
        long nowNs = transport.monotonicNs();
        Convoy convoy = new Convoy();
        convoy.add(attempt);
        if (!late.isEmpty() && !attempt.delivery.isBurst && nowNs - takesAlongNs >= 0) {
            takesAlongNs = nowNs + TAKING_ALONG_NS;
            for (Delivery waiting : late.stream().limit(2 * MOST_IN_A_CONVOY).toList()) {
                if (convoy.entries() < MOST_IN_A_CONVOY) {
                    waiting.goAlongWith(attempt).ifPresent(convoy::add);
                }
            }
        }
        convoy.submit();
    }

    /** Any other leaves with those that the same event has caused. */
    private void sendSoon(Attempt attempt) {
        if (loading.isEmpty()) {
            var _ = transport.after(0, this::flush);
        }
        Way way = new Way(attempt.delivery.errands, attempt.route, attempt.reason == Sent.OFFER);
        Convoy convoy = attempt.delivery.isBurst ? new Convoy() : loading.computeIfAbsent(way, _ -> new Convoy());
        convoy.add(attempt);
        if (attempt.delivery.isBurst || convoy.entries() >= MOST_IN_A_CONVOY) {
            loading.remove(way, convoy);
            convoy.submit();
        }
    }

    void onNews() {
        List<Delivery> woken = List.copyOf(seeking);
        seeking.clear();
        woken.forEach(Delivery::onNews);
    }

    /** A request that was sent then has got in. The others follow once the rest of that answer has been heard. */
    void onReceipt(long sentNs) {
        if (!late.isEmpty()) {
            var _ = transport.after(0, () -> List.copyOf(late).forEach(delivery -> delivery.onOthersReceipt(sentNs)));
        }
    }

    private void flush() {
        List<Convoy> convoys = List.copyOf(loading.values());
        loading.clear();
        for (Convoy convoy : convoys) {
            convoy.submit();
        }
    }
}
