package gavel.core.log;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Table;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Seen;
import gavel.core.message.LogMessage.Sighting;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * When validators first had each urgent order, since its date is only the exchange's word. Each holder signs its own time, and passes
 * on the earliest that it knows. Any 2q-n include an honest one, so they prove the order's age to anyone, however long after.
 */
final class Sightings {
    private static final Table<Seen> STORED = new Table<>("log-sightings", Seen.class);
    private static final Domain SIGNED = new Domain("order-sighting");

    /** Of the orders that only peers hold. Those repeat their proofs, so one that is dropped comes again. */
    private static final int MOST_OF_OTHERS = 1024;

    /** What one message has checked. The rest waits for its repeat. */
    private static final int CHECKED_AT_ONCE = 1024;

    private static final int LOG_ROUNDS_APART = 5;

    private record News(Digest order, Sighting sighting) {}

    private final Self self;
    private final PeerJobs checking;
    private final Timing.Period period;

    /** By the subject of each order that is held here. */
    private final Map<Digest, Seen> ofHeld = new HashMap<>();

    private final SequencedMap<Digest, Seen> ofOthers = new LinkedHashMap<>();
    private final BitSet heard = new BitSet();
    private long rounds;
    private boolean isAsked;

    Sightings(Self self) {
        this.self = self;
        this.checking = new PeerJobs(self.host(), Host.Priority.URGENT, 1);
        this.period = new Timing.Period(self.host(), LOG_ROUNDS_APART * Timer.LOG_ROUND.ns());
    }

    /** Signs the present time, unless the disk has an earlier one. */
    void hold(Digest order) {
        if (!ofHeld.containsKey(order)) {
            ofHeld.put(
                    order,
                    STORED.get(self.store(), order)
                            .or(() -> Optional.ofNullable(ofOthers.remove(order)))
                            .orElseGet(() -> new Seen(order, List.of())));
            long nowNs = self.host().wallNs();
            add(
                    order,
                    List.of(new Sighting(
                            self.validator(), nowNs, self.identity().sign(signed(order, nowNs)))));
        }
    }

    /** All that is known of it, for this validator's next machine. */
    Seen all(Digest order) {
        return new Seen(order, of(order));
    }

    /** Takes the word of this validator's last machine, for an order that is held. */
    void inherit(Seen seen) {
        if (areSigned(seen.by().stream().map(it -> new News(seen.order(), it)).toList())) {
            add(seen.order(), seen.by());
        }
    }

    void forget(Digest order) {
        ofHeld.remove(order);
        STORED.delete(self.store(), order);
    }

    /** When this validator first had it. */
    long ownNs(Digest order) {
        return timeOf(self.validator(), order);
    }

    /** The time by which some honest validator is proved to have had it. */
    long provedNs(Digest order) {
        List<Sighting> known = of(order);
        int needed = self.cluster().overlap();
        return known.size() < needed ? Long.MAX_VALUE : known.get(needed - 1).atNs();
    }

    /** Grows each time that a whole quorum of voters has again told all that it has seen. */
    long rounds() {
        return rounds;
    }

    /** @param racing the held orders that would void bids */
    void tick(Supplier<List<Digest>> racing) {
        if (self.shard() == 0 && period.due()) {
            tell(racing.get());
        }
    }

    /** @param onProof runs if an order's age has been proved, or proved to be greater */
    void onMessage(Peer from, LogMessage.Sighted message, Runnable onProof) {
        if (!isAsTold(message.orders())) {
            checking.caught(from);
            return;
        }
        isAsked |= !message.orders().isEmpty();
        List<News> news = message.orders().stream()
                .filter(seen -> ofHeld.containsKey(seen.order())
                        || seen.by().size() >= self.cluster().overlap())
                .flatMap(seen -> seen.by().stream().map(it -> new News(seen.order(), it)))
                .filter(it ->
                        it.sighting.atNs() < Math.min(provedNs(it.order), timeOf(it.sighting.validator(), it.order)))
                .limit(CHECKED_AT_ONCE)
                .toList();
        var _ = checking.run(from, () -> Wire.encode(message).length, () -> areSigned(news), areSigned -> {
            if (!areSigned) {
                checking.caught(from);
                return;
            }
            Map<Digest, List<Sighting>> byOrder = new LinkedHashMap<>();
            news.forEach(it ->
                    byOrder.computeIfAbsent(it.order, _ -> new ArrayList<>()).add(it.sighting));
            List<Digest> proved = new ArrayList<>();
            byOrder.forEach((order, sightings) -> {
                long beforeNs = provedNs(order);
                add(order, sightings);
                if (provedNs(order) < beforeNs) {
                    proved.add(order);
                }
            });
            if (message.isAll()) {
                count(from.validator());
            }
            if (!proved.isEmpty()) {
                self.broadcast(new LogMessage.Sighted(earliest(proved), false));
                onProof.run();
            }
        });
    }

    /** Whether each order and each of its witnesses comes once. Otherwise a liar could have its own signatures checked without end. */
    private static boolean isAsTold(List<Seen> orders) {
        return orders.stream().map(Seen::order).distinct().count() == orders.size()
                && orders.stream()
                        .allMatch(seen -> seen.by().stream()
                                        .filter(it -> it.atNs() < Long.MAX_VALUE)
                                        .map(Sighting::validator)
                                        .distinct()
                                        .count()
                                == seen.by().size());
    }

    private void tell(List<Digest> racing) {
        if (isAsked || !racing.isEmpty()) {
            isAsked = false;
            self.broadcast(new LogMessage.Sighted(earliest(racing), self.active()));
        }
    }

    private List<Seen> earliest(List<Digest> orders) {
        return orders.stream()
                .map(order -> new Seen(
                        order,
                        of(order).stream().limit(self.cluster().overlap()).toList()))
                .toList();
    }

    private void count(int validator) {
        heard.set(validator);
        if (heard.cardinality() >= self.cluster().quorum()) {
            heard.clear();
            rounds++;
        }
    }

    private boolean areSigned(List<News> news) {
        Checks checks = new Checks(self.cluster());
        List<BooleanSupplier> verdicts = news.stream()
                .map(it -> checks.signature(
                        it.sighting.validator(), signed(it.order, it.sighting.atNs()), it.sighting.signature()))
                .toList();
        return Checks.all(verdicts).getAsBoolean();
    }

    /** Keeps each validator's earliest. Of an order that is not held here it keeps only a whole proof, which liars cannot make up. */
    private void add(Digest order, List<Sighting> checked) {
        SequencedMap<Integer, Sighting> first = new LinkedHashMap<>();
        Stream.concat(of(order).stream(), checked.stream())
                .sorted(Comparator.comparingLong(Sighting::atNs))
                .forEachOrdered(it -> first.putIfAbsent(it.validator(), it));
        Seen seen = new Seen(order, List.copyOf(first.values()));
        if (ofHeld.containsKey(order)) {
            ofHeld.put(order, seen);
            STORED.put(self.store(), seen, order);
        } else if (first.size() >= self.cluster().overlap()) {
            ofOthers.putLast(order, seen);
            if (ofOthers.size() > MOST_OF_OTHERS) {
                ofOthers.pollFirstEntry();
            }
        }
    }

    /** The earliest first. */
    private List<Sighting> of(Digest order) {
        return Optional.ofNullable(ofHeld.getOrDefault(order, ofOthers.get(order)))
                .map(Seen::by)
                .orElse(List.of());
    }

    private long timeOf(int validator, Digest order) {
        return of(order).stream()
                .filter(it -> it.validator() == validator)
                .mapToLong(Sighting::atNs)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private Digest signed(Digest order, long atNs) {
        return SIGNED.hash(self.cluster().id(), order, atNs);
    }
}
