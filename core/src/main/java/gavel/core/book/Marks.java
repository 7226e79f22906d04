package gavel.core.book;

import static gavel.core.book.LineTops.NONE;

import gavel.protocol.bid.Cells;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Numbers the marks of each key and lot in the {@link Book}, and knows which of them each line's top has. */
final class Marks {
    // A mark's columns. Its key and lot are those of its line.
    private static final int MARK = 0;
    private static final int REVISION = 1;
    private static final int LINE = 2;

    private static final long INHERITED = 1L << 32;
    private static final long ENDED = 1L << 33;

    private static final int BYTES_PER_SPAN = 96;

    /** The least and the greatest of some revisions. */
    private record Span(long least, long greatest) {
        Span and(Span other) {
            return new Span(Math.min(least, other.least), Math.max(greatest, other.greatest));
        }
    }

    private final LineTops lines;
    private final PagedRows.Overflow overflow;
    private final long salt;
    private final Cells cells;
    private final PagedRows rows;
    private final BitSet onSeveralLines = new BitSet();
    private int count;
    private int knownLines;

    /** By line: the number of its top's mark plus one, and the two flags. */
    private final PagedRows ofTop;

    /** By line, where the top took its mark from below: the revision of the bid that brought it. */
    private final PagedRows broughtAt;

    /** The marks that have ended a top which took them from below. */
    private final BitSet endedAnHeir = new BitSet();

    /** By such a mark, the entries that have come out of order since. They may show that the top had nothing to take. */
    private final Map<Integer, Span> latecomers = new HashMap<>();

    Marks(LineTops lines, long salt, PagedRows.Overflow overflow) {
        this.lines = lines;
        this.salt = salt;
        this.overflow = overflow;
        this.cells = new Cells(overflow);
        this.rows = new PagedRows(LINE + 1, overflow);
        this.ofTop = new PagedRows(1, overflow);
        this.broughtAt = new PagedRows(1, overflow);
    }

    int count() {
        return count;
    }

    /** The mark's number, or {@link LineTops#NONE}. */
    int find(int key, int lot, long mark) {
        return cells.find(
                hash(key, lot, mark),
                number -> rows.get(number, MARK) == mark
                        && lines.key(line(number)) == key
                        && lines.lot(line(number)) == lot);
    }

    /** The number of a mark that an entry for this line has, which it gets now if it has none. */
    int add(int line, long mark) {
        int known = find(lines.key(line), lines.lot(line), mark);
        if (known != NONE) {
            return known;
        }
        rows.growTo(count);
        rows.set(count, MARK, mark);
        rows.set(count, LINE, line);
        cells.add(hash(lines.key(line), lines.lot(line), mark), count);
        return count++;
    }

    /** The line that last got a bid with it. */
    int line(int mark) {
        return (int) rows.get(mark, LINE);
    }

    /** @param leavesABid whether the line that it had may still have a bid with it */
    void move(int mark, int line, boolean leavesABid) {
        rows.set(mark, LINE, line);
        if (leavesABid) {
            onSeveralLines.set(mark);
        }
    }

    boolean mayBeOnSeveralLines(int mark) {
        return onSeveralLines.get(mark);
    }

    /** Notes an entry with the mark that is sure to count, and returns whether that may change which bids the mark has ended. */
    boolean lift(int mark, long revision) {
        if (revision > rows.get(mark, REVISION)) {
            rows.set(mark, REVISION, revision);
            return true;
        }
        if (revision == 0 || !ends(mark, revision) || !endedAnHeir.get(mark)) {
            return false;
        }
        Span before = latecomers.get(mark);
        overflow.count(before == null ? BYTES_PER_SPAN : 0);
        onSeveralLines.set(mark);
        return !latecomers.merge(mark, new Span(revision, revision), Span::and).equals(before);
    }

    /** Whether such an entry ends a bid with this mark and revision. */
    boolean ends(int mark, long revision) {
        return mark != NONE && rows.get(mark, REVISION) > revision;
    }

    /** The mark of the line's top, if that is a bid which has one and has not been {@link #isEnded ended}. */
    int of(int line) {
        return isEnded(line) ? NONE : (int) state(line) - 1;
    }

    boolean isEnded(int line) {
        return (state(line) & ENDED) != 0;
    }

    /** The line has a new top, with this mark or with none. */
    void setTop(int line, int mark) {
        if (mark != NONE || line < knownLines) {
            knownLines = Math.max(knownLines, line + 1);
            ofTop.growTo(line);
            ofTop.set(line, 0, mark + 1L);
        }
    }

    /** The line has a new top, which takes the mark of the one below it. */
    void inherit(int line, long revisionBelow) {
        if (of(line) == NONE) {
            setTop(line, NONE);
        } else if (!isInherited(line)) {
            broughtAt.growTo(line);
            broughtAt.set(line, 0, revisionBelow);
            ofTop.set(line, 0, state(line) | INHERITED);
        }
    }

    /** An entry with this mark, or a withdrawal with none, has turned up below the top. That may then have inherited nothing. */
    void interpose(int line, long revision, int mark) {
        if (isInherited(line) && mark != (int) state(line) - 1 && revision >= broughtAt.get(line, 0)) {
            setTop(line, NONE);
        }
    }

    /** Ends the line's top, which has this revision, if its mark has a later entry. */
    void judgeTop(int line, long revision) {
        Span late = isInherited(line) ? latecomers.get((int) state(line) - 1) : null;
        if (late != null && late.greatest() > broughtAt.get(line, 0) && late.least() <= revision) {
            setTop(line, NONE);
        } else if (ends(of(line), revision)) {
            if (isInherited(line)) {
                endedAnHeir.set(of(line));
            }
            ofTop.set(line, 0, state(line) | ENDED);
        } else if (isInherited(line) && ends(of(line), broughtAt.get(line, 0))) {
            setTop(line, NONE);
        }
    }

    private boolean isInherited(int line) {
        return (state(line) & INHERITED) != 0;
    }

    private long state(int line) {
        return line != NONE && line < knownLines ? ofTop.get(line, 0) : 0;
    }

    private int hash(int key, int lot, long mark) {
        return SlotTable.hash(new Digest(mark, key, lot, 0), salt);
    }
}
