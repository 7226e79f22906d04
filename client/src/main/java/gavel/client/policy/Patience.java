package gavel.client.policy;

import java.util.concurrent.TimeUnit;

/**
 * How long one step of a bid may take before it is late. Most clients send too few bids to learn that from them, so it
 * starts from the round trip. It rises at once when the whole cluster is slow, which is what stops the copies.
 */
final class Patience {
    /** A tick, a sync and the machines' jitter, which do not shrink with the round trip. */
    private static final long SLACK_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A slow moment says nothing about a bid that is sent this much later. */
    static final long MEMORY_NS = TimeUnit.SECONDS.toNanos(5);

    private final double roundTrips;

    /** What validators that are far from each other need on a calm day, however near the client is to them. */
    private long shortestNs;

    private long leastNs = Long.MAX_VALUE;
    private long firstAtNs;
    private long recentNs;
    private long recentAtNs;

    /** @param roundTrips how many the step seldom exceeds in a calm cluster */
    Patience(double roundTrips) {
        this.roundTrips = roundTrips;
    }

    long ns(long roundTripNs, long nowNs) {
        return Math.max(calmNs(roundTripNs), isFresh(nowNs) ? recentNs * 3 / 2 : 0);
    }

    /** The patience of a client that has seen nothing slow. */
    long calmNs(long roundTripNs) {
        return Math.max((long) (roundTrips * roundTripNs), shortestNs * 5 / 4) + SLACK_NS;
    }

    /** Give it only the first answer to a bid, so that a few slow validators cannot raise it. */
    void took(long waitNs, long nowNs) {
        if (recentNs == 0) {
            firstAtNs = nowNs;
        }
        leastNs = Math.min(leastNs, waitNs);
        // Waits that are all close together in time may be those of one slow moment.
        shortestNs = nowNs - firstAtNs > 2 * MEMORY_NS ? leastNs : 0;
        recentNs = Math.max(1, isFresh(nowNs) && waitNs < recentNs ? (recentNs + waitNs) / 2 : waitNs);
        recentAtNs = nowNs;
    }

    private boolean isFresh(long nowNs) {
        return recentNs > 0 && nowNs - recentAtNs < MEMORY_NS;
    }
}
