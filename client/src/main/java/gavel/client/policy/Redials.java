package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces out the handshakes with which one client tests its silent connections. When all are silent the cluster may be
 * overloaded, so they go one at a time, ever further apart, until one has shown that a connection is dead.
 */
public final class Redials {
    private static final long FIRST_GAP_NS = MILLISECONDS.toNanos(200);
    private static final long LONGEST_GAP_NS = MILLISECONDS.toNanos(1_000);

    /** Long enough to ping the other connections. */
    private static final long FREE_NS = MILLISECONDS.toNanos(2_000);

    private final Transport transport;
    private long gapNs = FIRST_GAP_NS;
    private long nextTurnNs;
    private long freeUntilNs;

    public Redials(Transport transport) {
        this.transport = transport;
        this.nextTurnNs = transport.monotonicNs();
        this.freeUntilNs = nextTurnNs;
    }

    /** Returns whether the caller may dial now. */
    boolean takeTurn() {
        long nowNs = transport.monotonicNs();
        if (nowNs - freeUntilNs < 0) {
            return true;
        }
        if (nowNs - nextTurnNs < 0) {
            return false;
        }
        gapNs = nowNs - nextTurnNs > Patience.MEMORY_NS ? FIRST_GAP_NS : gapNs;
        nextTurnNs = nowNs + gapNs;
        gapNs = Math.min(2 * gapNs, LONGEST_GAP_NS);
        return true;
    }

    long nextTurnNs() {
        return nextTurnNs;
    }

    void onDeath() {
        freeUntilNs = transport.monotonicNs() + FREE_NS;
    }
}
