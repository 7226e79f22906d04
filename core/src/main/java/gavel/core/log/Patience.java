package gavel.core.log;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;

/**
 * How long a leader is given. Around a close, and while a cut or a hold waits, the log is <i>hurried</i>: the time then
 * follows from the measured round trip, and leaders that do not answer are passed over.
 */
final class Patience {

    private static final int MAX_SHIFT = 6;

    /** A new leader takes one to hear the locks, one to fetch a command and one and a half to commit it. */
    private static final int ROUND_TRIPS = 4;

    private final Self self;
    private final Ledger ledger;
    private final Pool pool;
    private final PeerProbes probes;
    private boolean hurried;

    /** The view in which the present rotation without a commit began. */
    private long rotationStart;

    /** How many views in a row were left with something waiting. */
    private int failedViews;

    /** The usual waits are doubled this many times. */
    private int shift;

    Patience(Self self, Ledger ledger, Pool pool, long view) {
        this.self = self;
        this.ledger = ledger;
        this.pool = pool;
        this.probes = new PeerProbes(self);
        this.rotationStart = view;
    }

    /** From when the log is hurried until it no longer is, runs {@code look} far more often than the log's tick. */
    void tick(Runnable look) {
        if (!hurried && isResultNear()) {
            hurried = true;
            probes.reset();
            probes.sendIfDue();
            self.repeat(Timer.HURRIED_ROUND.duration(), () -> {
                hurried = isResultNear();
                if (hurried) {
                    probes.sendIfDue();
                    look.run();
                }
                return hurried;
            });
        }
    }

    void onEcho(int sender, long sentNs) {
        probes.onEcho(sender, sentNs);
    }

    /** @param waiting whether the last view left something uncommitted */
    void onEntered(long view, boolean waiting) {
        failedViews = waiting ? failedViews + 1 : 0;
        if (!waiting) {
            rotationStart = view;
        } else if (view - rotationStart >= self.cluster().size()) {
            rotationStart = view;
            shift = Math.min(shift + 1, MAX_SHIFT);
        }
    }

    /** Waits shrink again once half would have done easily. */
    void onBlock(long view, long tookNs) {
        if (shift > 0 && tookNs < usualNs() / 4) {
            shift--;
        }
        rotationStart = view;
        failedViews = 0;
    }

    boolean isLate(int validator) {
        return hurried && probes.isLate(validator);
    }

    /** How long the leader may leave a command or a lock waiting. */
    long forBlockNs() {
        if (!hurried) {
            return usualNs();
        }
        // On starved machines no leader could keep the usual time, and each change would slow the next one further.
        long longestNs = Math.max(usualNs(), ROUND_TRIPS * Math.min(probes.answeredNs(), usualNs()));
        return Math.min(longestNs, hurriedNs() + Timing.transferNs(pool.largestBytes()));
    }

    /** How long a new leader waits for its peers' locks. Liars can make it take all of this. */
    long forLocksNs() {
        long usualNs = Timer.LOCKS_WAIT.ns() << shift;
        return hurried ? Math.min(usualNs, hurriedNs() / ROUND_TRIPS) : usualNs;
    }

    private long usualNs() {
        return (Timer.LEADER_WAIT.ns() + Timing.transferNs(pool.largestBytes())) << shift;
    }

    /** Of so many leaders in a row one is honest. If none of them got a block through, the time was too short. */
    private long hurriedNs() {
        int doublings = Math.min(failedViews / self.cluster().overlap(), 2 * MAX_SHIFT);
        return (Timer.HURRIED_MARGIN.ns() + ROUND_TRIPS * Math.min(probes.roundTripNs(), usualNs())) << doublings;
    }

    private boolean isResultNear() {
        long nowNs = self.host().wallNs();
        return pool.holdsUpResult()
                || ledger.unsettled().stream()
                        .filter(auction -> auction.stage() == Stage.OPEN)
                        .mapToLong(auction -> auction.listing().closeNs() - nowNs)
                        .anyMatch(leftNs ->
                                leftNs < Timer.HURRY_BEFORE_CLOSE.ns() && leftNs > -Timer.HURRY_AFTER_CLOSE.ns());
    }
}
