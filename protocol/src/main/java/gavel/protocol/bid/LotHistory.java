package gavel.protocol.bid;

import gavel.protocol.Edition;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one key's entries on one lot come to, by the rules for lines, sweeps, conditions and marks in docs/results.md. The tally
 * and the trader both ask it. The work is linear in the entries.
 *
 * @param <E> whatever the caller knows an entry by
 */
public final class LotHistory<E> {
    /**
     * All that the rules read of an entry.
     *
     * @param date see {@link Precedence#date}
     * @param isInABook whether it is a member of a set that sweeps
     */
    public record Said<E>(
            E entry, Line line, Precedence date, boolean isWithdrawal, long mark, Scope scope, boolean isInABook) {}

    /** The lot's sweeping withdrawals and the key's books. */
    @FunctionalInterface
    public interface Sweeps<E> {
        /** The latest one with a lower date. */
        @Nullable
        Said<E> lastBefore(Precedence date);

        static <E> Sweeps<E> of(NavigableMap<Precedence, Said<E>> byDate) {
            return date -> {
                Map.Entry<Precedence, Said<E>> last = byDate.lowerEntry(date);
                return last == null ? null : last.getValue();
            };
        }

        default Sweeps<E> and(Sweeps<E> others) {
            return date -> {
                Said<E> one = lastBefore(date);
                Said<E> other = others.lastBefore(date);
                return one == null || (other != null && other.date.overrides(one.date)) ? other : one;
            };
        }
    }

    /** What became of an entry. */
    public static final class Fate<E> {
        private final Said<E> said;
        private long mark;
        private boolean hasLapsed;
        private boolean isOnItsLine;
        private boolean stands;
        private @Nullable E replaces;
        private @Nullable E endedBy;

        private Fate(Said<E> said) {
            this.said = said;
            this.mark = said.mark;
        }

        public E entry() {
            return said.entry;
        }

        /** Its own, or the one that it took from the bid below it. */
        public long mark() {
            return mark;
        }

        public boolean hasLapsed() {
            return hasLapsed;
        }

        /** False if it has lapsed, or is a withdrawal by mark that found another bid there. */
        public boolean isOnItsLine() {
            return isOnItsLine;
        }

        public boolean stands() {
            return stands;
        }

        /** The entry below it on its line, unless something from elsewhere had ended that. */
        public Optional<E> replaces() {
            return Optional.ofNullable(replaces);
        }

        /** The entry for another line that ended this bid by its mark. */
        public Optional<E> endedBy() {
            return Optional.ofNullable(endedBy);
        }
    }

    /** One thing that happened to a line: an entry of its own, which has a fate, or an end that came from elsewhere. */
    private static final class Step<E> {
        final Said<E> cause;
        final @Nullable Fate<E> fate;
        final @Nullable Step<E> below;
        final boolean isSweep;

        /** The line's last entry, from this step down. */
        final @Nullable Fate<E> lastEntry;

        /** The nearest step below that is no price of the same bid. */
        final @Nullable Step<E> belowItsBid;

        /** The nearest step, from this one down, that is unconditional and more than a new price. */
        final @Nullable Step<E> lastBreak;

        Step(Said<E> cause, @Nullable Fate<E> fate, @Nullable Step<E> below, boolean isSweep) {
            this.cause = cause;
            this.fate = fate;
            this.below = below;
            this.isSweep = isSweep;
            this.lastEntry = fate != null || below == null ? fate : below.lastEntry;
            boolean reprices = fate != null && !cause.isWithdrawal && below != null && below.isBidWith(fate.mark);
            this.belowItsBid = below != null && reprices ? below.belowItsBid : below;
            this.lastBreak = reprices || cause.scope instanceof Scope.Conditional ? lastBreak(below) : this;
        }

        boolean isBid() {
            return fate != null && !cause.isWithdrawal;
        }

        boolean isBidWith(long mark) {
            return fate != null && !cause.isWithdrawal && fate.mark == mark;
        }

        static <E> @Nullable Step<E> lastBreak(@Nullable Step<E> from) {
            return from == null ? null : from.lastBreak;
        }
    }

    private static final Precedence END = new Precedence(Long.MAX_VALUE, false, Digest.ZERO);

    private final Sweeps<E> sweeps;
    private final boolean hasMarks;
    private final BiPredicate<E, E> binds;
    private final Map<Line, Step<E>> tops = new HashMap<>();

    /** Oldest first. Those that have ended otherwise than by their mark are dropped only when they are met. */
    private final Map<Long, Deque<Fate<E>>> bidsByMark = new HashMap<>();

    private final Map<Long, Said<E>> lastByMark = new HashMap<>();

    private LotHistory(Sweeps<E> sweeps, boolean hasMarks, BiPredicate<E, E> binds) {
        this.sweeps = sweeps;
        this.hasMarks = hasMarks;
        this.binds = binds;
    }

    /**
     * The entries' fates, in their order.
     *
     * @param upwards by rising {@link Precedence}, without commits. Lines that share no mark may be judged apart
     * @param hasMarks see {@link #hasMarks}
     * @param binds whether the first entry can lapse for the second, or take its mark. A trader says no where it is unsure that
     *     the cut has the second
     */
    public static <E> List<Fate<E>> judge(
            List<Said<E>> upwards, Sweeps<E> sweeps, boolean hasMarks, BiPredicate<E, E> binds) {
        LotHistory<E> history = new LotHistory<>(sweeps, hasMarks, binds);
        Said<E> lastSweep = sweeps.lastBefore(END);
        List<Fate<E>> fates = new ArrayList<>(upwards.size());
        for (Said<E> said : upwards) {
            Fate<E> fate = history.take(said);
            fate.stands = !fate.hasLapsed && (lastSweep == null || !sweeps(lastSweep.date, said.date));
            fates.add(fate);
        }
        return fates;
    }

    /** Whether a mark names a bid in an auction with these rules. Before, it only told a conditional change from another bid's. */
    public static boolean hasMarks(Edition rules) {
        return rules.has(Edition.V5);
    }

    /** Whether a sweep with the first date ends an entry in its reach that has the second. A plain bid has none. */
    public static boolean sweeps(Precedence sweep, Precedence entry) {
        return entry.revision() > 0 && sweep.overrides(entry);
    }

    private Fate<E> take(Said<E> said) {
        Fate<E> fate = new Fate<>(said);
        Step<E> top = top(said.line, said.date);
        boolean isByMark = hasMarks && Scope.isByMark(said.scope, said.isWithdrawal, said.mark);
        boolean meetsAnotherBid = top != null && top.isBid() && !top.isBidWith(said.mark);
        fate.hasLapsed = !isByMark && lapses(said, top);
        if (fate.hasLapsed) {
            return fate;
        }
        if (!(isByMark && meetsAnotherBid)) {
            putOnItsLine(fate, top);
        }
        if (hasMarks && fate.mark != Entries.NO_MARK && said.date.revision() > 0) {
            // A book's sweep does that work, and leaves its other rows their ranks.
            if (said.mark != Entries.NO_MARK && !said.isInABook) {
                endEarlierBids(said);
            }
            lastByMark.put(fate.mark, said);
            if (!said.isWithdrawal) {
                bidsWith(fate.mark).add(fate);
            }
        }
        return fate;
    }

    private void putOnItsLine(Fate<E> fate, @Nullable Step<E> top) {
        Said<E> said = fate.said;
        fate.isOnItsLine = true;
        if (top != null && top.lastEntry != null) {
            top.lastEntry.stands = false;
        }
        if (top != null && top.fate != null) {
            fate.replaces = top.cause.entry;
        }
        boolean isBare = said.mark == Entries.NO_MARK && said.scope.equals(Scope.LINE) && !said.isInABook;
        if (hasMarks && isBare && !said.isWithdrawal) {
            Step<E> below = top;
            while (below != null && !binds.test(said.entry, below.cause.entry)) {
                below = below.below;
            }
            fate.mark = below != null && below.fate != null && below.isBid() ? below.fate.mark : Entries.NO_MARK;
        }
        tops.put(said.line, new Step<>(said, fate, top, false));
    }

    private void endEarlierBids(Said<E> said) {
        Deque<Fate<E>> bids = bidsWith(said.mark);
        while (!bids.isEmpty() && said.date.overrides(bids.element().said.date)) {
            Fate<E> bid = bids.remove();
            if (standsAt(bid, said.date)) {
                bid.stands = false;
                bid.endedBy = said.entry;
                tops.compute(bid.said.line, (_, top) -> new Step<>(said, null, top, false));
            }
        }
    }

    private boolean lapses(Said<E> said, @Nullable Step<E> top) {
        if (!(said.scope instanceof Scope.Conditional(long seen, boolean isSuccessor))) {
            return false;
        }
        if (hasMarks && said.mark != Entries.NO_MARK && !isSuccessor) {
            Said<E> last = lastByMark.get(said.mark);
            if (top != null && top.isBidWith(said.mark)) {
                return false;
            } else if (last != null && last.date.revision() > seen && binds.test(said.entry, last.entry)) {
                return true;
            }
        }
        Step<E> step = top;
        while (step != null) {
            step = isSuccessor ? step.lastBreak : step.isBidWith(said.mark) ? step.belowItsBid : step;
            if (step == null || step.cause.date.revision() <= seen) {
                return false;
            } else if (isBoundBy(said, seen, step)) {
                return true;
            }
            step = step.below;
        }
        return false;
    }

    /** A sweep's step stands for all the sweeps since the step below it. */
    private boolean isBoundBy(Said<E> change, long seen, Step<E> step) {
        Said<E> cause = step.cause;
        while (!binds.test(change.entry, cause.entry)) {
            cause = step.isSweep ? sweepBetween(step.below, cause.date) : null;
            if (cause == null || cause.date.revision() <= seen) {
                return false;
            }
        }
        return true;
    }

    private boolean standsAt(Fate<E> bid, Precedence date) {
        Step<E> top = top(bid.said.line, date);
        return top != null && bid.equals(top.fate);
    }

    /** The line's last step, once the sweeps before this date have reached it. */
    private @Nullable Step<E> top(Line line, Precedence date) {
        Step<E> top = tops.get(line);
        Said<E> sweep = sweepBetween(top, date);
        if (sweep != null) {
            top = new Step<>(sweep, null, top, true);
            tops.put(line, top);
        }
        return top;
    }

    private @Nullable Said<E> sweepBetween(@Nullable Step<E> step, Precedence date) {
        Said<E> sweep = sweeps.lastBefore(date);
        return sweep != null && (step == null || sweep.date.overrides(step.cause.date)) ? sweep : null;
    }

    private Deque<Fate<E>> bidsWith(long mark) {
        return bidsByMark.computeIfAbsent(mark, _ -> new ArrayDeque<>(1));
    }
}
