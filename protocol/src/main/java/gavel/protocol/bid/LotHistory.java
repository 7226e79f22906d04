package gavel.protocol.bid;

import static gavel.protocol.bid.IntRows.NONE;

import gavel.protocol.Edition;
import gavel.protocol.bid.Steps.Kind;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one key's entries on one lot come to, by the rules for lines, sweeps, conditions and marks in docs/results.md. The tally
 * and the trader both ask it. The work is linear in the entries. One key can send millions, so none has an object here: an
 * entry goes by its place in the order, and a line or a mark by the first entry that has it.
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

    /** The entries by their places, in rising {@link Precedence}. */
    @FunctionalInterface
    public interface Upwards<E> {
        Said<E> apply(int at);

        default E entry(int at) {
            return apply(at).entry;
        }

        /** Each entry is asked for once in such a run, and seldom again. */
        default List<Said<E>> run(int from, int to) {
            List<Said<E>> run = new ArrayList<>(to - from);
            for (int at = from; at < to; at++) {
                run.add(apply(at));
            }
            return run;
        }
    }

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
        private final LotHistory<E> history;
        private final int at;

        private Fate(LotHistory<E> history, int at) {
            this.history = history;
            this.at = at;
        }

        public E entry() {
            return history.upwards.entry(at);
        }

        /** Its own, or the one that it took from the bid below it. */
        public long mark() {
            return named(MARK).map(history.upwards::apply).map(Said::mark).orElse(Entries.NO_MARK);
        }

        public boolean hasLapsed() {
            return history.lapsed.get(at);
        }

        /** False if it has lapsed, or is a withdrawal by mark that found another bid there. */
        public boolean isOnItsLine() {
            return history.onTheirLines.get(at);
        }

        public boolean stands() {
            return !hasLapsed() && !history.ended.get(at);
        }

        /** The entry below it on its line, unless something from elsewhere had ended that. */
        public Optional<E> replaces() {
            return named(REPLACES).map(history.upwards::entry);
        }

        /** The entry for another line that ended this bid by its mark. */
        public Optional<E> endedBy() {
            return named(ENDED_BY).map(history.upwards::entry);
        }

        private Optional<Integer> named(int column) {
            int other = history.rows.get(at, column);
            return other == NONE ? Optional.empty() : Optional.of(other);
        }
    }

    private static final Precedence END = new Precedence(Long.MAX_VALUE, false, Digest.ZERO);

    // An entry's columns.
    private static final int LINE = 0;
    private static final int MARK = 1;
    private static final int REPLACES = 2;
    private static final int ENDED_BY = 3;
    private static final int NEXT_BID = 4;

    // A line's: its last step, and the last entry that was put on it.
    private static final int TOP = 5;
    private static final int LAST_ON_LINE = 6;

    // A mark's: its last entry, and the ends of a queue of its bids. Those that have ended otherwise leave when they
    // are met.
    private static final int LAST_WITH_MARK = 7;
    private static final int OLDEST_BID = 8;
    private static final int NEWEST_BID = 9;

    private final Upwards<E> upwards;
    private final Sweeps<E> sweeps;
    private final boolean hasMarks;
    private final BiPredicate<E, E> binds;
    private final IntRows rows;
    private final Steps steps;
    private final BitSet lapsed = new BitSet();
    private final BitSet onTheirLines = new BitSet();
    private final BitSet ended = new BitSet();

    /** That of the entry which is being taken. Places tell how others compare with it, so they need not be read again. */
    private @Nullable Precedence now;

    private int firstOfNow;

    // The last sweep before now has the date sweptAt. These are the first entries that are not below it, and that are
    // above it.
    private @Nullable Precedence sweptAt;
    private int firstUnswept;
    private int firstAfterSweep;

    private LotHistory(
            int count,
            Upwards<E> upwards,
            Sweeps<E> sweeps,
            boolean hasMarks,
            BiPredicate<E, E> binds,
            PagedRows.Overflow overflow) {
        this.upwards = upwards;
        this.sweeps = sweeps;
        this.hasMarks = hasMarks;
        this.binds = binds;
        this.rows = new IntRows(count, NEWEST_BID + 1, overflow);
        this.steps = new Steps(count, overflow);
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
        return judge(upwards.size(), upwards::get, sweeps, hasMarks, binds, 0, PagedRows.Overflow.NONE)
                .toList();
    }

    /**
     * The same for entries that are kept elsewhere, and asked for as often as they are needed.
     *
     * @param salt secret from their sender
     */
    public static <E> Stream<Fate<E>> judge(
            int count,
            Upwards<E> upwards,
            Sweeps<E> sweeps,
            boolean hasMarks,
            BiPredicate<E, E> binds,
            long salt,
            PagedRows.Overflow overflow) {
        LotHistory<E> history = new LotHistory<>(count, upwards, sweeps, hasMarks, binds, overflow);
        Firsts lines = new Firsts(count, salt, overflow);
        Firsts marks = new Firsts(count, salt, overflow);
        Said<E> lastSweep = sweeps.lastBefore(END);
        for (int from = 0; from < count; from += Cells.AT_ONCE) {
            List<Said<E>> run = upwards.run(from, Math.min(count, from + Cells.AT_ONCE));
            int[] itsLines = lines.of(from, run.size(), at -> lineOf(run.get(at)));
            int[] itsMarks = marks.of(from, run.size(), at -> markOf(run.get(at)));
            history.prefetch(itsLines, itsMarks);
            for (int at = from; at < from + run.size(); at++) {
                Said<E> said = run.get(at - from);
                history.rows.set(at, LINE, itsLines[at - from]);
                history.rows.set(at, MARK, said.mark == Entries.NO_MARK ? NONE : itsMarks[at - from]);
                history.take(at, said);
                if (lastSweep != null && sweeps(lastSweep.date, said.date)) {
                    history.ended.set(at);
                }
            }
        }
        return IntStream.range(0, count).mapToObj(at -> new Fate<>(history, at));
    }

    /** Whether a mark ends bids in an auction with these rules. Before, it only told a conditional change from another bid's, and since it is only a label. */
    public static boolean hasMarks(Edition rules) {
        return rules == Edition.V5;
    }

    /** Whether a sweep with the first date ends an entry in its reach that has the second. A plain bid has none. */
    public static boolean sweeps(Precedence sweep, Precedence entry) {
        return entry.revision() > 0 && sweep.overrides(entry);
    }

    private static Digest lineOf(Said<?> said) {
        return said.line.of(0, 0);
    }

    private static Digest markOf(Said<?> said) {
        return new Digest(said.mark, 0, 0, 0);
    }

    /** Brings into the cache the tops of these lines, and those of the lines where these marks have bids. */
    private void prefetch(int[] lines, int[] marks) {
        var _ = rows.column(steps.entries(rows.column(lines, TOP)), MARK);
        var _ = steps.entries(rows.column(rows.column(rows.column(marks, OLDEST_BID), LINE), TOP));
    }

    private void take(int at, Said<E> said) {
        advanceTo(at, said.date);
        int top = top(line(at), at);
        boolean isByMark = hasMarks && Scope.isByMark(said.scope, said.isWithdrawal, said.mark);
        boolean meetsAnotherBid = steps.is(top, Kind.BID) && !isBidWith(top, mark(at));
        if (!isByMark && lapses(said, mark(at), top)) {
            lapsed.set(at);
            return;
        }
        if (!(isByMark && meetsAnotherBid)) {
            putOnItsLine(at, said, top);
        }
        if (hasMarks && mark(at) != NONE && said.date.revision() > 0) {
            // A book's sweep does that work, and leaves its other rows their ranks.
            if (said.mark != Entries.NO_MARK && !said.isInABook) {
                endEarlierBids(at, said);
            }
            rows.set(mark(at), LAST_WITH_MARK, at);
            if (!said.isWithdrawal) {
                queueWithItsMark(at);
            }
        }
    }

    private void advanceTo(int at, Precedence date) {
        if (date.equals(now)) {
            return;
        }
        now = date;
        Said<E> sweep = sweeps.lastBefore(date);
        if (sweep != null && !sweep.date.equals(sweptAt)) {
            sweptAt = sweep.date;
            firstUnswept = sweep.date.equals(upwards.apply(firstOfNow).date) ? firstOfNow : at;
            firstAfterSweep = at;
        }
        firstOfNow = at;
    }

    private void putOnItsLine(int at, Said<E> said, int top) {
        onTheirLines.set(at);
        if (rows.get(line(at), LAST_ON_LINE) != NONE) {
            ended.set(rows.get(line(at), LAST_ON_LINE));
        }
        rows.set(line(at), LAST_ON_LINE, at);
        if (steps.is(top, Kind.BID) || steps.is(top, Kind.WITHDRAWAL)) {
            rows.set(at, REPLACES, steps.entry(top));
        }
        boolean isBare = said.mark == Entries.NO_MARK && said.scope.equals(Scope.LINE) && !said.isInABook;
        if (hasMarks && isBare && !said.isWithdrawal) {
            int below = top;
            while (below != NONE && !binds.test(said.entry, cause(below).entry)) {
                below = steps.below(below);
            }
            rows.set(at, MARK, steps.is(below, Kind.BID) ? mark(steps.entry(below)) : NONE);
        }
        Kind kind = said.isWithdrawal ? Kind.WITHDRAWAL : Kind.BID;
        rows.set(line(at), TOP, steps.add(kind, at, top, kind == Kind.BID && isBidWith(top, mark(at)), said.scope));
    }

    private void queueWithItsMark(int bid) {
        int mark = mark(bid);
        if (rows.get(mark, OLDEST_BID) == NONE) {
            rows.set(mark, OLDEST_BID, bid);
        } else {
            rows.set(rows.get(mark, NEWEST_BID), NEXT_BID, bid);
        }
        rows.set(mark, NEWEST_BID, bid);
    }

    private void endEarlierBids(int at, Said<E> said) {
        int bid = rows.get(mark(at), OLDEST_BID);
        for (; bid != NONE && bid < firstOfNow; bid = rows.get(bid, NEXT_BID)) {
            int top = top(line(bid), at);
            if (steps.is(top, Kind.BID) && steps.entry(top) == bid) {
                ended.set(bid);
                rows.set(bid, ENDED_BY, at);
                rows.set(line(bid), TOP, steps.add(Kind.ENDING, at, top, false, said.scope));
            }
        }
        rows.set(mark(at), OLDEST_BID, bid);
    }

    private boolean lapses(Said<E> said, int mark, int top) {
        if (!(said.scope instanceof Scope.Conditional(long seen, boolean isSuccessor))) {
            return false;
        }
        if (hasMarks && mark != NONE && !isSuccessor) {
            int last = rows.get(mark, LAST_WITH_MARK);
            if (isBidWith(top, mark)) {
                return false;
            } else if (last != NONE
                    && upwards.apply(last).date.revision() > seen
                    && binds.test(said.entry, upwards.apply(last).entry)) {
                return true;
            }
        }
        int step = top;
        while (step != NONE) {
            step = isSuccessor ? steps.lastBreak(step) : isBidWith(step, mark) ? steps.belowItsBid(step) : step;
            if (step == NONE || cause(step).date.revision() <= seen) {
                return false;
            } else if (isBoundBy(said, seen, step)) {
                return true;
            }
            step = steps.below(step);
        }
        return false;
    }

    private boolean isBoundBy(Said<E> change, long seen, int step) {
        Said<E> cause = cause(step);
        while (!binds.test(change.entry, cause.entry)) {
            cause = steps.is(step, Kind.SWEEP) ? sweepBetween(steps.below(step), cause.date) : null;
            if (cause == null || cause.date.revision() <= seen) {
                return false;
            }
        }
        return true;
    }

    /** The line's last step, once the sweeps before this entry have reached it. */
    private int top(int line, int at) {
        int top = rows.get(line, TOP);
        if (sweptAt != null
                && (top == NONE || steps.entry(top) < (steps.is(top, Kind.SWEEP) ? firstAfterSweep : firstUnswept))) {
            top = steps.add(Kind.SWEEP, at, top, false, Scope.SWEEP);
            rows.set(line, TOP, top);
        }
        return top;
    }

    private @Nullable Said<E> sweepBetween(int step, Precedence date) {
        Said<E> sweep = sweeps.lastBefore(date);
        return sweep != null && (step == NONE || sweep.date.overrides(cause(step).date)) ? sweep : null;
    }

    private Said<E> cause(int step) {
        Said<E> said = upwards.apply(steps.entry(step));
        return steps.is(step, Kind.SWEEP) ? Objects.requireNonNull(sweeps.lastBefore(said.date)) : said;
    }

    private boolean isBidWith(int step, int mark) {
        return steps.is(step, Kind.BID) && mark(steps.entry(step)) == mark;
    }

    private int line(int entry) {
        return rows.get(entry, LINE);
    }

    private int mark(int entry) {
        return rows.get(entry, MARK);
    }
}
