package gavel.core.receipt;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Held;
import gavel.core.lane.Replica;
import gavel.core.lane.RunningMedian;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Judges how well receipts are flowing, from the batches of this process's own lane. {@link Receipts} tells it of each batch
 * and asks it how long to wait. It reports the waits to the process's {@link gavel.core.host.Strain}, which holds back share
 * work. Only speed depends on it.
 */
public final class Pace {
    /** A batch of this process's own lane that awaits its receipts. */
    record Flight(Held batch, long sinceNs) {}

    private final Self self;
    private final Replica replica;

    /** Oldest first. */
    private final Deque<Flight> out = new ArrayDeque<>();

    private final RunningMedian tookNs = new RunningMedian();
    private long latestReceiptNs;
    private long latestTookNs;
    private long syncNs;

    /** While looks are due, a late one shows that the process has stood still. */
    private boolean looking;

    private long lookedNs;
    private long resumedNs;

    public Pace(Self self, Replica replica) {
        this.self = self;
        this.replica = replica;
        this.latestReceiptNs = self.host().monotonicNs();
        this.resumedNs = latestReceiptNs - Timer.PAUSE.ns();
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
        Flight flight = new Flight(batch, nowNs);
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
        long latestNs = isBidding && isRecent ? latestTookNs : 0;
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

    /** Whether less than a quorum has been heard in the usual wait. */
    boolean isQuiet() {
        return self.liveness().heardWithin(usualNs()) < self.cluster().quorum();
    }

    /** Whether those that this process has not heard for a while, with a batch out, could be a quorum without it. */
    public boolean isCutOff() {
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
     * How long it is since this process last stood still, or was that late with its events. One that waits for others has time
     * to spare all the same. Ask it with a batch out.
     */
    public long keptUpNs() {
        if (self.strain().isHeldUp()) {
            return Long.MAX_VALUE;
        }
        long nowNs = self.host().monotonicNs();
        return nowNs - lookedNs < Timer.PAUSE.ns() ? nowNs - resumedNs : 0;
    }

    private long oldestAgeNs() {
        return out.isEmpty() ? 0 : self.host().monotonicNs() - out.getFirst().sinceNs();
    }

    private boolean isCertified(Held batch) {
        return replica.lane(batch.lane()).isCertified(batch.id());
    }
}
