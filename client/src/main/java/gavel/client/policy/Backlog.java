package gavel.client.policy;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One client's deliveries that wait out an {@link Outage}, in the order in which they began. They go along with whatever
 * the client sends next, so no later bid of its own passes them, and they cost the cluster one request between them.
 */
final class Backlog {
    /** A request is answered whole, and may be refused after it has crossed the network, so it stays small. */
    private static final int MOST_IN_A_CONVOY = 64;

    private final Transport transport;
    private final NavigableMap<Long, Delivery> waiting = new TreeMap<>();
    private long turns;
    private boolean waking;

    Backlog(Transport transport) {
        this.transport = transport;
    }

    long nextTurn() {
        return turns++;
    }

    void add(long turn, Delivery delivery) {
        waiting.put(turn, delivery);
    }

    void remove(long turn) {
        waiting.remove(turn);
    }

    /** Fills a request that is about to go to {@code route}. */
    void fill(Convoy convoy, Errands errands, Route route) {
        for (Delivery delivery : List.copyOf(waiting.values())) {
            if (convoy.entries() >= MOST_IN_A_CONVOY) {
                return;
            }
            delivery.goAlong(convoy, errands, route);
        }
    }

    /** Some bid has got in. The others try once the rest of that answer has been heard. */
    void wake() {
        if (!waking && !waiting.isEmpty()) {
            waking = true;
            var _ = transport.after(0, () -> {
                waking = false;
                List.copyOf(waiting.values()).forEach(Delivery::wake);
            });
        }
    }
}
