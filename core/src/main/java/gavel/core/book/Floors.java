package gavel.core.book;

import static gavel.protocol.table.EntryTable.NONE;
import static gavel.protocol.table.EntryTable.NO_LOT;

import gavel.core.book.PendingWalks.Walk;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The latest sweep of each key, and of each of its lots.
 *
 * <p>All the sweeps that come while a key has {@link PendingWalks} share one further walk, so they cannot pile up work.
 */
final class Floors {
    private final EntryTable table;
    private final LineTops lines;
    private final PendingWalks walks;
    private final IntConsumer review;

    /** By key, the row of its latest book's commit. */
    private final PagedRows books;

    /** By key and lot, the row of the latest sweep. */
    private final SlotTable ofLots;

    private final BitSet sweepers = new BitSet();
    private final BitSet sweepersOfLots = new BitSet();

    /** The keys whose shared walk has yet to begin. */
    private final Set<Integer> due = new HashSet<>();

    /** @param review frees what has been swept of a line */
    Floors(EntryTable table, LineTops lines, PendingWalks walks, IntConsumer review, PagedRows.Overflow overflow) {
        this.table = table;
        this.lines = lines;
        this.walks = walks;
        this.review = review;
        this.books = new PagedRows(1, overflow);
        this.ofLots = new SlotTable(1, table.salt(), overflow);
    }

    /** Keeps the sweep and has the lines under it reviewed, now or later, or returns false if it has one as late. */
    boolean lift(int sweep) {
        int key = table.key(sweep);
        int lot = table.lot(sweep);
        int known = latest(key, lot);
        if (known != NONE && !isLater(sweep, table.revision(known), table.tag(known))) {
            return false;
        }
        sweepers.set(key);
        if (lot == NO_LOT) {
            books.setNumber(key, 0, sweep);
        } else {
            sweepersOfLots.set(key);
            ofLots.set(ofLots.add(name(key, lot)), 0, sweep);
        }
        if (!walks.has(key)) {
            walks.begin(key, new Walk(() -> inReach(key, lot), review));
        } else if (due.add(key)) {
            walks.add(key, new Walk(() -> beginShared(key), review));
        }
        return true;
    }

    /** Whether the entry has been swept. {@code NONE} has not. */
    boolean end(int row) {
        return row != NONE && end(table.key(row), table.lot(row), table.revision(row), table.tag(row));
    }

    /** The same for an entry that may have no row. A plain bid has no date, and is spared. */
    boolean end(int key, int lot, long revision, long tag) {
        return key != NONE
                && sweepers.get(key)
                && revision > 0
                && (isLater(latest(key, NO_LOT), revision, tag) || isLater(latest(key, lot), revision, tag));
    }

    private int latest(int key, int lot) {
        if (lot == NO_LOT) {
            return books.number(key, 0);
        }
        int number = sweepersOfLots.get(key) ? ofLots.find(name(key, lot)) : NONE;
        return number == NONE ? NONE : (int) ofLots.get(number, 0);
    }

    private boolean isLater(int sweep, long revision, long tag) {
        return sweep != NONE && Precedence.isLater(table.revision(sweep), table.tag(sweep), revision, tag);
    }

    /** Among others. A liar can put a new key in every sweep, so a key with few lines must leave no walk behind. */
    private IntStream inReach(int key, int lot) {
        return lot == NO_LOT || lines.ofKey(key).limit(PendingWalks.TURN).count() < PendingWalks.TURN
                ? lines.ofKey(key)
                : lines.near(key, lot);
    }

    private IntStream beginShared(int key) {
        due.remove(key);
        return lines.ofKey(key);
    }

    private static Digest name(int key, int lot) {
        return new Digest(key, lot, 0, 0);
    }
}
