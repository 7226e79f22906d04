package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * All that an opening knows of each validator: whether it is heard, how far behind it says it is, and whether it was
 * lately slow or has lied. This decides only who is given work. By what it says, a liar can shed its own work or attract
 * more, and what it leaves undone is taken over as if it had said nothing.
 */
final class PeerHealth {

    private final Self self;

    // These two are by validator, and the three after them have a bit for each.
    private final long[] backlogNs;
    private final long[] slowUntilNs;
    private long voting;
    private long overloaded;
    private long liars;

    /** The able validators' backlogs, the shortest first. */
    private long[] sortedNs = {};

    PeerHealth(Self self) {
        this.self = self;
        backlogNs = new long[self.cluster().size() + 1];
        slowUntilNs = new long[backlogNs.length];
        Arrays.fill(slowUntilNs, Long.MIN_VALUE);
    }

    /** Takes in the latest heartbeats. */
    void refresh() {
        voting = 0;
        for (int validator = 1; validator < backlogNs.length; validator++) {
            voting |= self.liveness().voting(validator) ? 1L << validator : 0;
        }
        sortedNs = new long[Long.bitCount(able())];
        for (int validator = 1, count = 0; validator < backlogNs.length; validator++) {
            backlogNs[validator] = isAble(validator) ? self.liveness().backlogNs(validator) : 0;
            if (isAble(validator)) {
                sortedNs[count++] = backlogNs[validator];
            }
        }
        Arrays.sort(sortedNs);
        overloaded = 0;
        for (int validator = 1; validator < backlogNs.length; validator++) {
            overloaded |= excessNs(validator) > Timer.OVERLOAD.ns() ? 1L << validator : 0;
        }
    }

    /** Records that a validator sent something that no honest one could. */
    void caught(int liar) {
        liars |= 1L << liar;
    }

    /** For a while it is asked only when there are too few others. */
    void wasSlow(int validator) {
        slowUntilNs[validator] = self.host().monotonicNs() + Timer.SLOW_FOR.ns();
    }

    boolean isLiar(int validator) {
        return (liars & 1L << validator) != 0;
    }

    /** A bit for each validator that can be expected to answer. */
    long able() {
        return voting & ~liars;
    }

    boolean isAble(int validator) {
        return (able() & 1L << validator) != 0;
    }

    /** A bit for each of those that can also be expected to take its turn. */
    long willing() {
        return able() & ~overloaded;
    }

    boolean isWilling(int validator) {
        return isAble(validator) && !isOverloaded(validator);
    }

    /** Machines differ in speed, and with equal parts the slowest would decide when results come. */
    boolean isOverloaded(int validator) {
        return (overloaded & 1L << validator) != 0;
    }

    /** Without a quorum no opener can finish, and taking over from one would only pile up work for its return. */
    boolean quorate() {
        return Long.bitCount(able()) >= self.cluster().quorum();
    }

    /** Whether this validator's queue is enough to account for a wait of this length. */
    boolean isQueued(int validator, long waitNs) {
        return backlogNs[validator] > Math.max(Timer.SHORT_QUEUE.ns(), waitNs / 2);
    }

    /**
     * A backlog that every quorum has a member with, or zero if that is none to speak of. While a quorum of honest
     * validators is up, liars cannot make it longer than one of theirs.
     */
    long quorumBacklogNs() {
        long quorumNs = rankedNs(Math.min(self.cluster().quorum(), sortedNs.length) - 1);
        return quorumNs > Timer.SHORT_QUEUE.ns() ? quorumNs : 0;
    }

    /** This validator, then the others in the order given, but with those who are behind later and the slow last. */
    List<Integer> prefer(List<Integer> order) {
        long nowNs = self.host().monotonicNs();
        return order.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(validator -> validator != self.validator())
                        .thenComparingLong(validator -> Math.max(slowUntilNs[validator], nowNs))
                        .thenComparingLong(this::excessNs))
                .toList();
    }

    /** Zero unless the validator is well behind most. */
    private long excessNs(int validator) {
        long medianNs = rankedNs(Math.floorDiv(sortedNs.length - 1, 2));
        return Math.max(0, backlogNs[validator] - medianNs - medianNs / 2 - Timer.SHORT_QUEUE.ns());
    }

    private long rankedNs(int rank) {
        return rank < 0 ? 0 : sortedNs[rank];
    }
}
