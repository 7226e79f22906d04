package gavel.client.net;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How the validators of one shard have answered lately: whom to avoid, how long to wait for a receipt, and how many
 * hedges are affordable. It guides where one client's bids go, and never what is believed. It belongs to one
 * {@link Loop}.
 */
public final class Reputation {
    private static final long MS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long FIRST_PATIENCE_NS = 250 * MS;
    private static final long PATIENCE_MARGIN_NS = 20 * MS;
    private static final long MOST_PATIENCE_NS = 1_000 * MS;
    private static final long FIRST_PROBE_NS = 500 * MS;
    private static final long SLOWEST_PROBE_NS = 8_000 * MS;
    private static final long FORGIVEN_NS = 60_000 * MS;
    private static final long MEDIAN_AGE_NS = 10 * MS;

    /** Hedges against a validator that may be merely slow add at most one entry for this many sent. */
    private static final int SENT_PER_HEDGE = 10;

    /** Credit fades, or a day's quiet bidding would pay for a copy of every bid of the last second. */
    private static final double CREDIT_LIFE_NS = 2_000 * MS;

    private static final class Standing {
        /** A moving average, or 0 if unknown. */
        long waitNs;

        long receiptAtNs;
        long shunnedAtNs;
        long probeGapNs;
        long probeAtNs;
    }

    private final LongSupplier clockNs;
    private final int expendable;
    private final Standing[] standings;
    private ValidatorSet shunned = ValidatorSet.NONE;

    /** Those of the shunned whose last deed was a receipt. */
    private ValidatorSet slow = ValidatorSet.NONE;

    private long patienceNs = FIRST_PATIENCE_NS;
    private long medianAtNs;

    /** When the newest request that has its receipt was sent. */
    private long newestServedNs;

    /** Entries served lately, less the price of hedges. A client that sends little never has enough for one. */
    private double credit;

    private long creditAtNs;

    Reputation(int validators, int quorum, LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.expendable = validators - quorum;
        this.standings = new Standing[validators];
        long longAgoNs = clockNs.getAsLong() - FORGIVEN_NS;
        for (int i = 0; i < validators; i++) {
            standings[i] = new Standing();
            standings[i].receiptAtNs = longAgoNs;
            standings[i].shunnedAtNs = longAgoNs;
        }
        this.medianAtNs = longAgoNs;
        this.newestServedNs = longAgoNs;
        this.creditAtNs = longAgoNs;
    }

    public int validators() {
        return standings.length;
    }

    /** How many validators the cluster can do without. */
    int expendable() {
        return expendable;
    }

    public ValidatorSet shunned() {
        return shunned;
    }

    /** The shunned, but for those that still give receipts, however late. */
    ValidatorSet failing() {
        return shunned.minus(slow);
    }

    /** How long a receipt may take before it is late. It grows when all are slow, so that slowness adds no load. */
    public long patienceNs() {
        return patienceNs;
    }

    /** Notes verified receipts for {@code entries} entries that were sent at {@code sentNs}. */
    public void served(int validator, long sentNs, int entries) {
        long nowNs = clockNs.getAsLong();
        long waitNs = Math.min(nowNs - sentNs, 2 * MOST_PATIENCE_NS);
        Standing standing = standing(validator);
        standing.receiptAtNs = nowNs;
        standing.waitNs = standing.waitNs == 0 ? waitNs : standing.waitNs + (waitNs - standing.waitNs) / 8;
        if (sentNs - newestServedNs > 0) {
            newestServedNs = sentNs;
        }
        fadeCredit(nowNs);
        credit += entries;
        if (nowNs - medianAtNs >= MEDIAN_AGE_NS) {
            medianAtNs = nowNs;
            patienceNs = Math.min(MOST_PATIENCE_NS, medianWaitNs() * 3 / 2 + PATIENCE_MARGIN_NS);
        }
        if (standing.waitNs > 2 * patienceNs) {
            suspect(validator);
        } else if (sentNs - standing.shunnedAtNs > 0 && waitNs < patienceNs) {
            pardon(validator);
        }
        if (shunned.has(validator)) {
            slow = slow.with(validator);
        }
    }

    /**
     * Whether a validator that has sat on a request since {@code sentNs} is silent, in which case it is suspected: it has
     * given no receipt meanwhile, though others have served later requests. If all are stalled, none is silent.
     */
    public boolean judgeSilence(int validator, long sentNs) {
        long nowNs = clockNs.getAsLong();
        boolean silent = nowNs - sentNs >= patienceNs
                && nowNs - standing(validator).receiptAtNs >= patienceNs * 3 / 4
                && newestServedNs - sentNs >= patienceNs / 8;
        return silent && suspect(validator);
    }

    /**
     * Whether a validator that says it is busy is stuck, in which case it is suspected: it has given no receipt for a long
     * time, though others are giving them now. Its refusal then says nothing about the load on the cluster.
     */
    public boolean judgeRefusal(int validator) {
        long latelyNs = clockNs.getAsLong() - MOST_PATIENCE_NS;
        return !hasServed(validator, latelyNs) && newestServedNs - latelyNs > 0 && suspect(validator);
    }

    /** Whether the validator has given any receipt since then. */
    public boolean hasServed(int validator, long sinceNs) {
        return standing(validator).receiptAtNs - sinceNs > 0;
    }

    /**
     * Shuns on the evidence of time alone. If more than n - q seem slow, then the cluster or this process is, and moving
     * every client would only add handshakes. Returns whether it is shunned.
     */
    private boolean suspect(int validator) {
        if (shunned.size() < expendable || shunned.has(validator)) {
            shun(validator);
        }
        return shunned.has(validator);
    }

    /** Takes the price of hedging so many entries, if there is the credit for it. */
    public boolean affordHedge(int entries) {
        fadeCredit(clockNs.getAsLong());
        boolean affordable = credit >= entries * SENT_PER_HEDGE;
        if (affordable) {
            credit -= entries * SENT_PER_HEDGE;
        }
        return affordable;
    }

    /** Avoids the validator until a probe finds it ready. One that keeps failing is probed ever less often. */
    public void shun(int validator) {
        slow = slow.without(validator);
        if (!shunned.has(validator)) {
            long nowNs = clockNs.getAsLong();
            Standing standing = standing(validator);
            if (nowNs - standing.shunnedAtNs >= FORGIVEN_NS) {
                standing.probeGapNs = 0;
            }
            standing.shunnedAtNs = nowNs;
            putOffProbe(standing, nowNs);
            shunned = shunned.with(validator);
        }
    }

    void pardon(int validator) {
        if (shunned.has(validator)) {
            shunned = shunned.without(validator);
            standing(validator).waitNs = 0;
        }
    }

    /** A shunned validator that the caller should now probe. */
    Optional<Integer> dueForProbe() {
        for (int validator = 1; shunned.size() > 0 && validator <= validators(); validator++) {
            if (shunned.has(validator) && clockNs.getAsLong() - standing(validator).probeAtNs >= 0) {
                putOffProbe(standing(validator), clockNs.getAsLong());
                return Optional.of(validator);
            }
        }
        return Optional.empty();
    }

    private void fadeCredit(long nowNs) {
        credit *= Math.exp((creditAtNs - nowNs) / CREDIT_LIFE_NS);
        creditAtNs = nowNs;
    }

    private static void putOffProbe(Standing standing, long nowNs) {
        standing.probeGapNs = Math.clamp(2 * standing.probeGapNs, FIRST_PROBE_NS, SLOWEST_PROBE_NS);
        standing.probeAtNs = nowNs + standing.probeGapNs;
    }

    /** The lower median, so that a slow validator, alone or one of two, cannot teach a client to wait for it. */
    private long medianWaitNs() {
        long[] waits = new long[standings.length];
        int known = 0;
        for (Standing standing : standings) {
            if (standing.waitNs > 0) {
                waits[known++] = standing.waitNs;
            }
        }
        Arrays.sort(waits, 0, known);
        return waits[Math.max(0, known - 1) / 2];
    }

    private Standing standing(int validator) {
        return standings[validator - 1];
    }
}
