package gavel.protocol.table;

import static gavel.protocol.table.EntryTable.NONE;
import static gavel.protocol.table.EntryTable.NO_LOT;

import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The sweeps that count: withdrawals of whole lots, and the commits of books. What they do to an entry depends on its own date alone,
 * so each row is judged by itself, by whichever thread comes to it. Immutable.
 */
public final class Sweeps {
    private final EntryTable table;
    private final BitSet keys = new BitSet();
    private final BitSet sweepersOfLots = new BitSet();

    /** By set. */
    private final BitSet books = new BitSet();

    /** By the set of a book, the commit of its key's previous one. */
    private final int[] bookBefore;

    /** By key, lot and date. There may be millions, so each is only its row. */
    private final int[] rows;

    /** Each key and lot once, in order, and where its sweeps end in the rows. */
    private final long[] reaches;

    private final int[] ends;

    /** It keeps the array. */
    public Sweeps(EntryTable table, int[] rows) {
        this.table = table;
        this.rows = rows;
        IntSort.sort(
                rows,
                2 + Precedence.DIGITS,
                this::digit,
                (one, other) -> reach(one) != reach(other) ? reach(one) < reach(other) : table.overrides(other, one));
        this.ends = IntStream.rangeClosed(1, rows.length)
                .filter(at -> at == rows.length || reach(rows[at]) != reach(rows[at - 1]))
                .toArray();
        this.reaches =
                Arrays.stream(ends).mapToLong(end -> reach(rows[end - 1])).toArray();
        for (long reach : reaches) {
            int key = (int) (reach >>> Integer.SIZE);
            keys.set(key);
            if ((int) reach != NO_LOT) {
                sweepersOfLots.set(key);
            }
        }
        Arrays.stream(rows).filter(table::isCommit).map(table::set).forEach(books::set);
        this.bookBefore = new int[books.length()];
        Arrays.stream(rows)
                .filter(table::isCommit)
                .forEach(book -> bookBefore[table.set(book)] = lastBefore(table.key(book), NO_LOT, table.date(book)));
    }

    public boolean isEmpty() {
        return rows.length == 0;
    }

    /** Whether a later sweep reaches the row. A plain bid has no date, and is spared. */
    public boolean ends(int row) {
        return keys.get(table.key(row))
                && table.revision(row) > 0
                && (isAbove(latest(reach(table.key(row), NO_LOT)), row) || isAbove(latest(reach(row)), row));
    }

    /** Whether a sweep came between these two entries of one line, so that the upper replaces nothing. */
    public boolean parts(int upper, int lower) {
        if (isInABook(upper) && !sweepersOfLots.get(table.key(upper))) {
            // Nearly always the lower is in the book before, and then no date need be read.
            int before = bookBefore[table.set(upper)];
            return before != NONE && table.set(before) != table.set(lower) && isAbove(before, lower);
        }
        int key = table.key(upper);
        return keys.get(key)
                && (isAbove(lastBefore(key, NO_LOT, table.date(upper)), lower)
                        || isAbove(lastBefore(key, table.lot(upper), table.date(upper)), lower));
    }

    public boolean isInABook(int row) {
        return table.isMember(row) && books.get(table.set(row));
    }

    /** The row of the key's latest sweep below this date that names just this lot, or {@link EntryTable#NO_LOT}. It may be {@link EntryTable#NONE}. */
    public int lastBefore(int key, int lot, Precedence date) {
        return lastBefore(reach(key, lot), date.revision(), date.tag());
    }

    /** Whether it is a tied change, and a sweep has come between it and its bid. */
    public boolean overtakes(int row) {
        return table.scope(row) instanceof Scope.Tied(long seen)
                && IntStream.of(NO_LOT, table.lot(row))
                        .map(lot -> lastBefore(table.key(row), lot, table.date(row)))
                        .anyMatch(sweep -> sweep != NONE && table.revision(sweep) > seen);
    }

    /** Those that are in sets, and so make books. */
    public Sweeps books() {
        return new Sweeps(
                table, Arrays.stream(rows).filter(row -> table.set(row) != NONE).toArray());
    }

    /** The date of the key's latest sweep that reaches the lot, up to and with this date. */
    public Optional<Precedence> lastUpTo(int key, int lot, Precedence date) {
        // A lower tag is later, and after 0 comes the highest of the next revision.
        long revision = date.revision() + (date.tag() == 0 ? 1 : 0);
        return IntStream.of(NO_LOT, lot)
                .map(reached -> lastBefore(reach(key, reached), revision, date.tag() - 1))
                .filter(sweep -> sweep != NONE)
                .mapToObj(table::date)
                .max(Precedence::compareTo);
    }

    private boolean isAbove(int sweep, int row) {
        return sweep != NONE
                && Precedence.isLater(table.revision(sweep), table.tag(sweep), table.revision(row), table.tag(row));
    }

    private int latest(long reach) {
        int at = Arrays.binarySearch(reaches, reach);
        return at < 0 ? NONE : rows[ends[at] - 1];
    }

    private int lastBefore(long reach, long revision, long tag) {
        int at = Arrays.binarySearch(reaches, reach);
        if (at < 0) {
            return NONE;
        }
        int first = at == 0 ? 0 : ends[at - 1];
        int low = first;
        for (int high = ends[at]; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Precedence.isLater(revision, tag, table.revision(rows[middle]), table.tag(rows[middle]))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low > first ? rows[low - 1] : NONE;
    }

    private int digit(int row, int place) {
        return switch (place) {
            case 0 -> table.key(row);
            case 1 -> table.lot(row);
            default -> table.precedence(row).digit(place - 2);
        };
    }

    private long reach(int row) {
        return reach(table.key(row), table.lot(row));
    }

    private static long reach(int key, int lot) {
        return (long) key << Integer.SIZE | lot;
    }
}
