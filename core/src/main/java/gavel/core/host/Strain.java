package gavel.core.host;

import gavel.protocol.Cluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** How slow this process's receipts are, for the work outside the lanes that must give way to them. */
public final class Strain {
    private final Cluster cluster;
    private final Host host;
    private final Liveness liveness;
    private long unackedNs;
    private volatile long receiptsTakeNs;
    private volatile long queuedNs;
    private volatile int laggards;

    /** When each peer last said that this process lags, and when most had. */
    private final long[] namedNs;

    private volatile long laggedNs;
    private volatile long heldUpNs;

    Strain(Cluster cluster, Liveness liveness, Host host) {
        this.host = host;
        this.laggedNs = host.monotonicNs() - Duration.ofDays(1).toNanos();
        this.heldUpNs = laggedNs;
        this.namedNs = new long[cluster.size() + 1];
        Arrays.fill(namedNs, laggedNs);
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

    /**
     * Takes a bit for each validator that holds up the ticks, and returns those to tell. One cannot tell by itself, since its delay may be in its
     * packets. Only a process that takes bids tells it, since that one will get its clients.
     */
    public List<Integer> reportHoldup(int bits) {
        if (bits == 0 || receiptsTakeNs == 0) {
            return List.of();
        }
        heldUpNs = host.monotonicNs();
        return liveness.living().stream()
                .filter(it -> (bits >> (it - 1) & 1) == 1)
                .toList();
    }

    /** Whether receipts wait for a few others, so that they are as slow in every lane. For any thread. */
    public boolean isHeldUp() {
        return host.monotonicNs() - heldUpNs < Timer.RELIEF.ns();
    }

    /** Whether this process is one of those, and so leaves its clients to its peers. For any thread. */
    public boolean holdsUpOthers() {
        return hasLaggedWithin(Timer.RELIEF.duration());
    }

    /** It takes the word of half of the living, and of more than may lie. Each names few, so most are never told. */
    public void onLagging(int sender) {
        long nowNs = host.monotonicNs();
        namedNs[sender] = nowNs;
        long naming = Arrays.stream(namedNs)
                .filter(ns -> nowNs - ns < Timer.RELIEF.ns())
                .count();
        if (naming >= cluster.overlap() && 2 * naming >= liveness.living().size()) {
            laggedNs = nowNs;
        }
    }

    /** Whether its peers have lately said that this process holds up their receipts. For any thread. */
    public boolean hasLaggedWithin(Duration time) {
        return host.monotonicNs() - laggedNs < time.toNanos();
    }

    public boolean hasSlowReceipts() {
        return unackedNs > Timer.STRAIN.ns() || holdsUpOthers();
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
