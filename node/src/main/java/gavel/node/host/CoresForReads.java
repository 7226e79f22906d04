package gavel.node.host;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Says how many cores reads may use, given how many they have just used. Niceness alone would not do, since a read's packets
 * and garbage cost time at full priority, and a niced thread on full cores gets next to nothing. For one thread.
 */
public final class CoresForReads implements DoubleUnaryOperator {
    /** They always have this part of the cores. Their packets can cost as much again. */
    private static final double FLOOR = 1.0 / 16;

    /** Enough for probes and the exchange's orders, since addresses take turns. */
    private static final double CORES_OF_A_LAGGARD = 1.0 / 32;

    /** They leave this part idle, which is more than {@link SpareCores} does, so that the two do not compete for it. */
    private static final double IDLE = 1.0 / 4;

    /** A lane is empty for a moment now and then, even in a rush. */
    private static final long BIDDING_LASTS_NS = Duration.ofSeconds(1).toNanos();

    /** What reads must give way to. */
    public enum Work {
        NONE,
        BIDDING,

        /** Receipts are slow, or bids are being opened beside another auction's bidding. */
        PRESSING,

        /** Bids are being opened, and no new client has any to make. */
        OPENING,

        /** Its peers wait for this process. Cores that seem idle do not count, since a process that is stopped leaves them so. */
        LAGGING
    }

    private final CpuTimes times = new CpuTimes(Path.of("/proc"), CpuTimes::ownNs);
    private final int cores;
    private final LongSupplier backgroundNs;
    private final Supplier<Work> work;
    private long lookedNs = System.nanoTime();
    private long biddingUntilNs = lookedNs;
    private long countedNs;
    private Work latest = Work.NONE;

    public CoresForReads(Workers workers, Supplier<Work> work) {
        this.cores = workers.count();
        this.backgroundNs = workers::backgroundNs;
        this.work = work;
    }

    /** What is there for a new command's handshake and roll, without which it cannot bid. A standard day's peak needs half. */
    public double leastBeforeBids() {
        return latest == Work.LAGGING || latest == Work.OPENING ? 0 : 2 * FLOOR * cores;
    }

    @Override
    public double applyAsDouble(double reading) {
        long nowNs = System.nanoTime();
        CpuTimes.Use use = times.measure(nowNs);
        long sinceCountedNs = backgroundNs.getAsLong() - countedNs;
        double background = (double) sinceCountedNs / (nowNs - lookedNs);
        countedNs += sinceCountedNs;
        lookedNs = nowNs;

        Work now = work.get();
        latest = now;
        biddingUntilNs = now == Work.BIDDING ? nowNs + BIDDING_LASTS_NS : biddingUntilNs;
        return of(
                now == Work.NONE && biddingUntilNs - nowNs > 0 ? Work.BIDDING : now,
                cores,
                reading + times.idleFor(use, cores),
                background);
    }

    /**
     * Reads and the work on shares have equal claims to what bids leave, unless something presses.
     *
     * @param free the cores that were idle, or that reads used
     * @param background those that work on shares used
     */
    static double of(Work work, int cores, double free, double background) {
        double idleOnly = Math.max(FLOOR * cores, free - IDLE * cores);
        return switch (work) {
            case NONE -> Double.POSITIVE_INFINITY;
            case BIDDING -> Math.max(Math.max(idleOnly, 2 * FLOOR * cores), (free + background) / 2);
            case PRESSING -> idleOnly;
            case OPENING -> Math.max(FLOOR * cores / 2, free - IDLE * cores);
            case LAGGING -> CORES_OF_A_LAGGARD;
        };
    }
}
