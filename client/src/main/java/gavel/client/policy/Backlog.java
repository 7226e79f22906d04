package gavel.client.policy;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * One client's deliveries that wait out an {@link Outage}, in the order in which they began. They go along with whatever
 * the client sends next, so no later bid of its own passes them, and they cost the cluster one request between them.
 *
 * <p>A backlog that one convoy cannot hold is paced. Otherwise a client that sends many bids would send a full convoy with
 * each, and all the rest at each receipt, and a cluster that had been too busy for a moment would stay so.
 */
final class Backlog {
    /** A request is answered whole, and may be refused after it has crossed the network, so it stays small. */
    private static final int MOST_IN_A_CONVOY = 64;

    private static final int MOST_ASKED_FOR_A_CONVOY = 2 * MOST_IN_A_CONVOY;
    private static final long PACE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Transport transport;
    private final NavigableMap<Long, Waiter> waiting = new TreeMap<>();
    private long turns;
    private boolean waking;
    private long filledNs;
    private long wokenNs;

    /** When the latest request that has a receipt was sent. */
    private long servedNs;

    /** While a large backlog is being woken, the turn that this has reached. */
    private OptionalLong reached = OptionalLong.empty();

    Backlog(Transport transport) {
        this.transport = transport;
        this.filledNs = transport.monotonicNs() - PACE_NS;
        this.wokenNs = filledNs;
        this.servedNs = filledNs;
    }

    long nextTurn() {
        return turns++;
    }

    void add(long turn, Waiter waiter) {
        waiting.put(turn, waiter);
    }

    void remove(long turn) {
        waiting.remove(turn);
    }

    /** Fills a request that is about to go to {@code route}. */
    void fill(Convoy convoy, Errands errands, Route route) {
        if (reached.isEmpty() && restNs(filledNs) > 0) {
            return;
        }
        filledNs = transport.monotonicNs();
        Map.Entry<Long, Waiter> next = waiting.ceilingEntry(reached.orElse(0));
        for (int asked = 0;
                next != null && asked < MOST_ASKED_FOR_A_CONVOY && convoy.entries() < MOST_IN_A_CONVOY;
                asked++) {
            next.getValue().goAlong(convoy, errands, route, reached.isPresent());
            next = waiting.higherEntry(next.getKey());
        }
    }

    /**
     * Whether a delivery that a validator holds is merely waiting for its turn: an older one is held too, and no request that was sent
     * over {@code marginNs} after it began has a receipt. The oldest then looks for a quicker validator on behalf of all.
     */
    boolean isInItsTurn(long turn, long startNs, long marginNs) {
        Map.Entry<Long, Waiter> oldest = waiting.firstEntry();
        return oldest != null && oldest.getKey() < turn && oldest.getValue().isHeld() && !hasServed(startNs + marginNs);
    }

    /** Whether a request that was sent then, or later, has a receipt. */
    boolean hasServed(long sentNs) {
        return servedNs - sentNs >= 0;
    }

    /** A request that was sent then has got in. The others try once the rest of that answer has been heard. */
    void wake(long sentNs) {
        servedNs = sentNs - servedNs > 0 ? sentNs : servedNs;
        if (!waking && !waiting.isEmpty()) {
            waking = true;
            var _ = transport.after(restNs(wokenNs), this::wakeAll);
        }
    }

    private void wakeAll() {
        waking = false;
        wokenNs = transport.monotonicNs();
        boolean large = isLarge();
        for (Map.Entry<Long, Waiter> next : new TreeMap<>(waiting).entrySet()) {
            reached = large ? OptionalLong.of(next.getKey()) : OptionalLong.empty();
            next.getValue().wake();
        }
        reached = OptionalLong.empty();
    }

    private boolean isLarge() {
        return waiting.size() > MOST_IN_A_CONVOY;
    }

    private long restNs(long lastNs) {
        return isLarge() ? Math.max(0, lastNs + PACE_NS - transport.monotonicNs()) : 0;
    }
}
