package gavel.core.host;

import gavel.protocol.Cluster;

/** How slow this process's receipts are, for the work outside the lanes that must give way to them. */
public final class Strain {
    private final Cluster cluster;
    private final Liveness liveness;
    private long unackedNs;
    private volatile long receiptsTakeNs;
    private volatile long queuedNs;
    private volatile int laggards;

    Strain(Cluster cluster, Liveness liveness) {
        this.cluster = cluster;
        this.liveness = liveness;
    }

    /**
     * For an auction's {@code Pace} alone.
     *
     * @param unackedNs how long the oldest batch of its own lane has waited for its receipts
     */
    public void report(long unackedNs, long receiptsTakeNs) {
        this.unackedNs = unackedNs;
        this.receiptsTakeNs = receiptsTakeNs;
    }

    /** How long the head of the lane's queue has waited. */
    public void reportQueue(long waitedNs) {
        queuedNs = waitedNs;
    }

    /** About how long an entry now waits for a place in its own lane, and then for its receipt. For any thread. */
    public long receiptsTakeNs() {
        return queuedNs + receiptsTakeNs;
    }

    public void reportLaggards(int bits) {
        laggards = bits;
    }

    /** A bit for each validator that is late in the ticks, the lowest for validator 1. For any thread. */
    public int laggards() {
        return laggards;
    }

    public boolean hasSlowReceipts() {
        return unackedNs > Timer.STRAIN.ns();
    }

    /**
     * Whether work that can wait should. Receipts are very slow, or so few validators are left that this one's delays
     * would be everyone's.
     */
    public boolean isHigh() {
        int fewLeft = Math.min(cluster.size() - 1, cluster.quorum() + (cluster.size() - cluster.quorum()) / 3);
        return hasSlowReceipts() || (unackedNs > 0 && liveness.heardWithin(Timer.STRAIN.ns() / 2) <= fewLeft);
    }
}
