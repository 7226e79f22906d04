package gavel.core.receipt;

import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.lane.Held;
import gavel.core.lane.Replica;
import gavel.core.lane.RunningMedian;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Judges how well receipts are flowing, from the batches of this process's own lane, and so when to shed load. {@link
 * Receipts} tells it of each batch and asks it how long to wait. Only speed depends on it.
 *
 * <p>The {@link State} is worked out afresh at each question, since mere time can change it. The first row that applies
 * decides.
 *
 * <pre>
 * from              to        when
 * FLOWING, STALLED  CUT_OFF   no quorum is alive, or a batch is out and a quorum has been silent for two usual waits;
 *                             but not just after this process has stood still, when the silence may be its own
 * FLOWING, CUT_OFF  STALLED   the oldest batch that is out has waited too long
 * STALLED, CUT_OFF  FLOWING   neither holds: the oldest batch has its receipts, or the peers are heard again
 * </pre>
 *
 * <p>Apart from the state, it reports the waits to the process's {@link gavel.core.host.Strain}, which holds back share
 * work and lets the port turn away clients that are in a hurry.
 */
public final class Pace {
    public enum State {
        /** The lane takes entries. */
        FLOWING,
        /** New entries wait in the queue. Those in a batch wait on, since they would wait for it anywhere. */
        STALLED,
        /** New entries are refused as {@code no_quorum}, and those in a batch are told to ask elsewhere. */
        CUT_OFF
    }

    /**
     * A batch of this process's own lane that awaits its receipts.
     *
     * @param wasAlone whether no earlier one did when it left
     * @param tick the quorum's tick when it left
     */
    record Flight(Held batch, long sinceNs, boolean wasAlone, long tick) {}

    /** A receipt takes three ticks, or five if the voters miss the aim. */
    private static final int MOST_TICKS_FOR_A_RECEIPT = 5;

    private final Self self;
    private final Replica replica;
    private final LongSupplier quorumsTick;

    /** Oldest first. */
    private final Deque<Flight> out = new ArrayDeque<>();

    private final RunningMedian tookNs = new RunningMedian();
    private long latestReceiptNs;
    private long latestTookNs;
    private long aloneTookNs;
    private long syncNs;

    /** The longest recent wait for which this process alone was to blame, and when it last had one. */
    private long lagNs;

    private long laggedAtNs;

    /** While looks are due, a late one shows that the process has stood still. */
    private boolean looking;

    private long lookedNs;
    private long resumedNs;

    public Pace(Self self, Replica replica, LongSupplier quorumsTick) {
        this.self = self;
        this.quorumsTick = quorumsTick;
        this.replica = replica;
        this.latestReceiptNs = self.host().monotonicNs();
        this.resumedNs = latestReceiptNs - Timer.PAUSE.ns();
    }

    public State state() {
        if (isCutOff()) {
            return State.CUT_OFF;
        }
        return isStalled() ? State.STALLED : State.FLOWING;
    }

    /** How long a batch of this lane usually waits for its receipts. Most other waits are multiples of it. */
    public long usualNs() {
        return tookNs.isEmpty()
                ? Timer.FIRST_GUESS.ns()
                : Math.clamp(tookNs.value(), Timer.FIRST_GUESS.ns() / 2, Timer.RECEIPT_WAIT.ns() / 8);
    }

    /** Until there has been a receipt, this process's own disk is the only guide to how long its peers must be silent. */
    public void syncTook(long ns) {
        syncNs = ns;
    }

    Flight onProposed(Held batch, long nowNs) {
        Flight flight = new Flight(batch, nowNs, out.isEmpty(), quorumsTick.getAsLong());
        out.addLast(flight);
        return flight;
    }

    /** With its receipts or without. */
    void onWaitEnded(Flight flight) {
        out.remove(flight);
    }

    void onReceipts(Flight flight) {
        latestReceiptNs = self.host().monotonicNs();
        latestTookNs = latestReceiptNs - flight.sinceNs();
        tookNs.add(latestTookNs);
        noteLag(flight, latestReceiptNs);
        aloneTookNs = flight.wasAlone() ? latestTookNs : aloneTookNs;
    }

    /** Says true if the caller must now look in each {@link Timer#RECEIPT_LOOK}, until {@link #endLook} says false. */
    boolean startLooking(long nowNs) {
        if (looking) {
            return false;
        }
        looking = true;
        lookedNs = nowNs;
        return true;
    }

    void beginLook(long nowNs) {
        resumedNs = nowNs - lookedNs >= Timer.PAUSE.ns() ? nowNs : resumedNs;
        lookedNs = nowNs;
    }

    /** Reports the strain, and says whether to look again. */
    boolean endLook(long nowNs, boolean isBidding, boolean anyoneWaits) {
        long oldestNs = isBidding ? oldestAgeNs() : 0;
        // A lane that has turned clients away is soon empty, and no quicker for that.
        boolean isRecent = nowNs - latestReceiptNs < Math.min(latestTookNs, Timer.STALL.ns());
        if (!out.isEmpty()) {
            noteLag(out.getFirst(), nowNs);
        }
        long latestNs = isBidding ? Math.max(isRecent ? latestTookNs : 0, recentLagNs(nowNs)) : 0;
        self.strain().report(oldestNs, Math.max(oldestNs, latestNs));
        looking = anyoneWaits || latestNs > 0;
        return looking;
    }

    /**
     * How long an entry waits for another lane's receipt before it is copied into this one. A stall of the whole cluster
     * lengthens this too, so that copies do not feed it.
     */
    long patienceNs() {
        return Math.max(usualNs(), oldestAgeNs()) * 3 / 2;
    }

    /** Whether the others have ticked on while its oldest batch waits. Its clients would then be served sooner elsewhere. */
    boolean lags() {
        return !out.isEmpty() && lags(out.getFirst());
    }

    /** Whether less than a quorum has been heard in the usual wait. */
    boolean isQuiet() {
        return self.liveness().heardWithin(usualNs()) < self.cluster().quorum();
    }

    /** Whether those that this process has not heard for a while, with a batch out, could be a quorum without it. */
    boolean isCutOff() {
        long nowNs = self.host().monotonicNs();
        // What its peers said while it stood still has yet to be read.
        if (looking && (nowNs - lookedNs >= Timer.PAUSE.ns() || nowNs - resumedNs < Timer.PAUSE.ns() / 2)) {
            return false;
        }
        long ageNs = oldestAgeNs();
        // A certificate shows that a quorum did answer, and in a quiet auction it may then be silent until a heartbeat.
        boolean answered = ageNs > 0 && isCertified(out.getFirst().batch());
        long silenceNs =
                (answered ? 4 : 2) * Math.max(usualNs(), Timer.FIRST_GUESS.ns() + (tookNs.isEmpty() ? 2 * syncNs : 0));
        return !self.liveness().hasQuorum()
                || (ageNs >= silenceNs
                        && self.cluster().size() - self.liveness().heardWithin(silenceNs)
                                >= self.cluster().quorum());
    }

    /**
     * Whether the lane has waited too long for its oldest receipt. One that is always slow may wait longer, since that is
     * most often the network's pace, and its clients would fare no better elsewhere. But on full machines all that it
     * takes makes the wait longer, until every entry has been copied into other lanes. So it may not with over a batch out,
     * and past a second only while this process keeps up and a batch alone was slow too.
     */
    public boolean isStalled() {
        long ageNs = oldestAgeNs();
        long nowNs = self.host().monotonicNs();
        boolean keepsUp = nowNs - lookedNs < Timer.PAUSE.ns() && nowNs - resumedNs > ageNs;
        long longestNs = Math.max(Timer.STALL_IF_SLOW.ns(), keepsUp ? 2 * aloneTookNs : 0);
        return ageNs >= Math.clamp(2 * tookNs.value(), Timer.STALL.ns(), longestNs)
                || (ageNs >= Timer.STALL.ns() && entriesOut() >= self.host().threshold(Threshold.FULL_BATCH));
    }

    /** Whether it has been stalled for so long that clients had better try another lane. */
    public boolean isStuck() {
        return oldestAgeNs() >= Timer.RECEIPT_WAIT.ns();
    }

    private boolean lags(Flight flight) {
        return quorumsTick.getAsLong() - flight.tick() > MOST_TICKS_FOR_A_RECEIPT;
    }

    private void noteLag(Flight flight, long nowNs) {
        long waitNs = nowNs - flight.sinceNs();
        if (waitNs >= recentLagNs(nowNs) && lags(flight)) {
            lagNs = waitNs;
            laggedAtNs = nowNs;
        }
    }

    private long recentLagNs(long nowNs) {
        return nowNs - laggedAtNs < Timer.LAG_MEMORY.ns() ? lagNs : 0;
    }

    private long oldestAgeNs() {
        return out.isEmpty() ? 0 : self.host().monotonicNs() - out.getFirst().sinceNs();
    }

    private int entriesOut() {
        return out.stream().mapToInt(flight -> flight.batch().header().count()).sum();
    }

    private boolean isCertified(Held batch) {
        return replica.lane(batch.lane()).isCertified(batch.id());
    }
}
