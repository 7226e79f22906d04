package gavel.core.book;

import static gavel.core.book.LineTops.NONE;
import static gavel.core.book.LineTops.WITHDRAWN;

import gavel.core.book.LineTops.Top;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.BitSet;

/**
 * The conditional changes above the tops of the {@link Book}'s lines. The book keeps no line's history, so they are judged by its
 * top, its floor and their mark. Where those do not tell, the line holds enough for either outcome.
 */
final class Conditions {
    // The latest revision, the latest one that was seen, the largest deposit, the mark and the earliest revision of a
    // line's changes, and the deposit of the latest.
    private static final int REVISION = 0;
    private static final int SEEN = 1;
    private static final int CENTS = 2;
    private static final int MARK = 3;
    private static final int EARLIEST = 4;
    private static final int LAST_CENTS = 5;
    private static final int STATE = 6;

    /** In place of a mark, if the changes differ in theirs, or if one is a successor, which does not lapse for a mark. */
    private static final int NO_ONE_MARK = -2;

    // Prices with one mark and one condition lapse together, so the latest change decides, once it is sure to be in the
    // cut.
    private static final int LAST_IN_DOUBT = 0;
    private static final int LAST_DECIDES = 1;
    private static final int MIXED = 2;

    private final LineTops lines;
    private final Floors floors;
    private final Marks marks;
    private final boolean hasMarks;
    private final SlotTable table;

    /** The lines where a change may stand, and those of them where one does. */
    private final BitSet mayStand = new BitSet();

    private final BitSet stands = new BitSet();

    Conditions(LineTops lines, Floors floors, Marks marks, boolean hasMarks, long salt, PagedRows.Overflow overflow) {
        this.lines = lines;
        this.floors = floors;
        this.marks = marks;
        this.hasMarks = hasMarks;
        this.table = new SlotTable(STATE + 1, salt, overflow);
    }

    /** Takes a new change that would override the line's top. */
    void add(int line, Top change, Scope.Conditional scope, int mark) {
        int row = table.add(name(line));
        boolean isAlone = table.get(row, REVISION) <= topRevision(line);
        boolean keepsMark = !scope.isSuccessor() && (isAlone || table.get(row, MARK) == mark);
        table.set(row, MARK, keepsMark ? mark : NO_ONE_MARK);
        boolean isLast = isAlone || change.revision() > table.get(row, REVISION);
        if (!isAlone && !(keepsMark && isInARun(row, change, scope))) {
            table.set(row, STATE, MIXED);
        } else if (isLast) {
            table.set(row, STATE, LAST_IN_DOUBT);
            table.set(row, LAST_CENTS, change.deposit());
        }
        table.set(row, REVISION, Math.max(change.revision(), table.get(row, REVISION)));
        table.set(row, EARLIEST, Math.min(change.revision(), isAlone ? Long.MAX_VALUE : table.get(row, EARLIEST)));
        table.set(row, SEEN, Math.max(scope.seen(), isAlone ? 0 : table.get(row, SEEN)));
        table.set(row, CENTS, Math.max(change.deposit(), isAlone ? 0 : table.get(row, CENTS)));
    }

    /** Whether it has the others' condition and a revision of its own, and only the last of all can be a withdrawal. */
    private boolean isInARun(int row, Top change, Scope.Conditional scope) {
        long last = table.get(row, REVISION);
        return hasMarks
                && table.get(row, STATE) != MIXED
                && table.get(row, SEEN) == scope.seen()
                && change.revision() != last
                && (change.revision() > last ? table.get(row, LAST_CENTS) : change.deposit()) != WITHDRAWN;
    }

    /** The change with this revision will be in the cut. */
    void confirm(int line, long revision) {
        int row = find(line);
        if (row != NONE && table.get(row, STATE) == LAST_IN_DOUBT && table.get(row, REVISION) == revision) {
            table.set(row, STATE, LAST_DECIDES);
        }
    }

    /**
     * Call it whenever the line's changes, top, doubts or floor, or their mark, have news.
     *
     * @param hasDoubts whether the cut may have further entries on the line, which could turn the verdict
     */
    void judge(int line, boolean hasDoubts) {
        int row = find(line);
        if (row == NONE) {
            return;
        }
        long revision = table.get(row, REVISION);
        long seen = table.get(row, SEEN);
        int mark = (int) table.get(row, MARK);
        boolean isOverridden = lines.staged(line) == NONE || topRevision(line) > revision || movedAfter(mark, revision);
        boolean isUntouched = topRevision(line) <= seen && !movedAfter(mark, seen);
        mayStand.set(line, !isOverridden && (hasDoubts || !hasLapsed(line, mark, seen, table.get(row, EARLIEST))));
        stands.set(line, !hasDoubts && table.get(row, STATE) == LAST_DECIDES && isUntouched);
    }

    boolean mayStand(int line) {
        return mayStand.get(line);
    }

    /** What the line holds, if its top alone would hold so much. */
    long heldCents(int line, long topCents) {
        if (!mayStand.get(line)) {
            return topCents;
        }
        int row = find(line);
        return stands.get(line) ? Math.max(0, table.get(row, LAST_CENTS)) : Math.max(topCents, table.get(row, CENTS));
    }

    private boolean hasLapsed(int line, int mark, long seen, long revision) {
        int markOfTop = marks.of(line);
        if (markOfTop != NONE && (markOfTop == mark || mark == NO_ONE_MARK)) {
            return false;
        }
        // A floor lies one below its sweep, and hides what else was on the line.
        long swept = floors.over(line).map(floor -> floor.revision() + 1).orElse(0L);
        // A book's own row is only a new price.
        boolean mayHaveSurvived = lines.top(line)
                .filter(top -> top.revision() >= swept && top.deposit() != WITHDRAWN)
                .isPresent();
        if (swept > seen && !mayHaveSurvived) {
            return swept < revision;
        }
        return lines.top(line)
                        .filter(top -> seen < top.revision()
                                && top.revision() < revision
                                && (top.deposit() == WITHDRAWN || markOfTop != NONE))
                        .isPresent()
                || (movedAfter(mark, seen) && !movedAfter(mark, revision - 1));
    }

    private boolean movedAfter(int mark, long revision) {
        return mark != NO_ONE_MARK && marks.ends(mark, revision);
    }

    private long topRevision(int line) {
        return lines.top(line).map(Top::revision).orElse(0L);
    }

    private int find(int line) {
        return table.size() == 0 ? NONE : table.find(name(line));
    }

    private static Digest name(int line) {
        return new Digest(line, 0, 0, 0);
    }
}
