package gavel.protocol.table;

import static gavel.protocol.table.EntryTable.NONE;
import static gavel.protocol.table.EntryTable.NO_LOT;

import gavel.protocol.bid.Precedence;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The sweeps that count: withdrawals of whole lots, and the commits of books. What they do to an entry depends on its own date alone,
 * so each row is judged by itself, by whichever thread comes to it. Immutable.
 */
public final class Sweeps {
    private final EntryTable table;
    private final BitSet keys = new BitSet();

    /** By set. */
    private final BitSet books = new BitSet();

    /** By key, lot and date. There may be millions, so the other arrays spare a search their rows. */
    private final int[] rows;

    private final long[] reaches;
    private final long[] revisions;
    private final long[] tags;

    /** It keeps the array. */
    public Sweeps(EntryTable table, int[] rows) {
        this.table = table;
        this.rows = rows;
        IntSort.sort(
                rows,
                2 + Precedence.DIGITS,
                this::digit,
                (one, other) -> reach(one) != reach(other) ? reach(one) < reach(other) : table.overrides(other, one));
        this.reaches = Arrays.stream(rows).mapToLong(this::reach).toArray();
        this.revisions = Arrays.stream(rows).mapToLong(table::revision).toArray();
        this.tags = Arrays.stream(rows).mapToLong(table::tag).toArray();
        Arrays.stream(rows).map(table::key).forEach(keys::set);
        Arrays.stream(rows).filter(table::isCommit).map(table::set).forEach(books::set);
    }

    public boolean isEmpty() {
        return rows.length == 0;
    }

    /** Whether a later sweep reaches the row. A plain bid has no date, and is spared. */
    public boolean ends(int row) {
        return keys.get(table.key(row)) && table.revision(row) > 0 && anyBetween(row, Long.MAX_VALUE, 0);
    }

    /** Whether a sweep came between these two entries of one line, so that the upper replaces nothing. */
    public boolean parts(int upper, int lower) {
        return keys.get(table.key(upper)) && anyBetween(lower, table.revision(upper), table.tag(upper));
    }

    public boolean isInABook(int row) {
        return table.isMember(row) && books.get(table.set(row));
    }

    /** The row of the key's latest sweep below this date that names just this lot, or {@link EntryTable#NO_LOT}. It may be {@link EntryTable#NONE}. */
    public int lastBefore(int key, int lot, Precedence date) {
        int at = lastBefore(reach(key, lot), date.revision(), date.tag());
        return at == NONE ? NONE : rows[at];
    }

    private boolean anyBetween(int row, long revision, long tag) {
        return isAbove(lastBefore(reach(table.key(row), NO_LOT), revision, tag), row)
                || isAbove(lastBefore(reach(row), revision, tag), row);
    }

    private boolean isAbove(int at, int row) {
        return at != NONE && Precedence.isLater(revisions[at], tags[at], table.revision(row), table.tag(row));
    }

    private int lastBefore(long reach, long revision, long tag) {
        int low = 0;
        for (int high = rows.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (reaches[middle] != reach
                    ? reaches[middle] < reach
                    : Precedence.isLater(revision, tag, revisions[middle], tags[middle])) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low > 0 && reaches[low - 1] == reach ? low - 1 : NONE;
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
