package gavel.client.policy;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * One client's belief that the whole cluster is in trouble, and how long its bids then wait between requests. An outage
 * leaves every client with bids, and if each asked as often as one bid may, the cluster would never get out of it.
 */
final class Outage {
    /** Bids are back this soon after an outage of any length. */
    private static final long LONGEST_GAP_NS = TimeUnit.SECONDS.toNanos(2);

    /** A bid whose next try may come too late has a validator keep its place. Twice the longest wait leaves time for that. */
    static final long KEPT_IN_THE_LAST_NS = 3 * LONGEST_GAP_NS;

    private long lastedNs;
    private long seenNs;

    /** A bid has been sent in vain for so long. */
    void seen(long waitNs, long nowNs) {
        lastedNs = Math.max(isOn(nowNs) ? lastedNs : 0, waitNs);
        seenNs = nowNs;
    }

    void end() {
        lastedNs = 0;
    }

    boolean isOn(long nowNs) {
        return lastedNs > 0 && nowNs - seenNs < Patience.MEMORY_NS;
    }

    /**
     * About as long as the outage has lasted, but no more than half the time that is left, and no less than
     * {@code leastNs}.
     *
     * @param usableNs from the latest try until the last moment at which another is sure to be in time
     */
    long gapNs(long leastNs, long usableNs, RandomGenerator random) {
        long meanNs = Math.max(leastNs, Math.min(Math.min(lastedNs, LONGEST_GAP_NS), usableNs / 2));
        return random.nextLong(meanNs / 2, meanNs * 3 / 2);
    }
}
