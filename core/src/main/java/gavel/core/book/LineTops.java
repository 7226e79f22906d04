package gavel.core.book;

import static gavel.protocol.table.EntryTable.NONE;

import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.stream.IntStream;

/** What the {@link Book} knows of each line, by the table's numbers. Any line that it has not been given is empty. */
final class LineTops {
    /** The entries that a line keeps, each as its row. */
    enum Part {
        /** The greatest that is sure to count. */
        TOP,

        /** The greatest member that would override the top once its set is whole. */
        STAGED,

        /** Of the doubts that would override the top, the greatest. */
        DOUBT,

        /** And the bid among them with the largest deposit. */
        DEAREST_DOUBT
    }

    private static final int PREVIOUS_OF_KEY = 4;
    private static final int PREVIOUS_OF_BUCKET = 5;

    /** A whole column. */
    private static final int HELD_CENTS = 3;

    /** A key's lines on one lot share a bucket with some others, which costs less than a row for each key and lot. */
    private static final int BUCKETS = 1 << 14;

    private final PagedRows rows;
    private final long salt;
    private final BitSet known = new BitSet();
    private final BitSet aBidWaits = new BitSet();

    /** Plus one. */
    private final int[] lastOfBucket = new int[BUCKETS];

    private final KeyTotals keys;

    LineTops(KeyTotals keys, long salt, PagedRows.Overflow overflow) {
        this.rows = new PagedRows(HELD_CENTS + 1, overflow);
        this.salt = salt;
        this.keys = keys;
    }

    /** Says whether it is new. */
    boolean add(int line, int key, int lot) {
        if (known.get(line)) {
            return false;
        }
        known.set(line);
        int bucket = bucket(key, lot);
        rows.setNumber(line, PREVIOUS_OF_KEY, lastOfKey(key));
        rows.setNumber(line, PREVIOUS_OF_BUCKET, lastOfBucket[bucket] - 1);
        keys.add(key, KeyTotals.Sum.LAST_LINE, (long) line - lastOfKey(key));
        lastOfBucket[bucket] = line + 1;
        return true;
    }

    IntStream all() {
        return known.stream();
    }

    IntStream ofKey(int key) {
        return chain(lastOfKey(key), PREVIOUS_OF_KEY);
    }

    /** The key's lines on the lot, among others. */
    IntStream near(int key, int lot) {
        return chain(lastOfBucket[bucket(key, lot)] - 1, PREVIOUS_OF_BUCKET);
    }

    int get(int line, Part part) {
        return rows.number(line, part.ordinal());
    }

    void set(int line, Part part, int row) {
        rows.setNumber(line, part.ordinal(), row);
    }

    long heldCents(int line) {
        return rows.getOrZero(line, HELD_CENTS);
    }

    void setHeldCents(int line, long cents) {
        rows.set(line, HELD_CENTS, cents);
    }

    /** Whether any of the members that wait on the line is a bid. */
    boolean aBidWaits(int line) {
        return get(line, Part.STAGED) != NONE && aBidWaits.get(line);
    }

    void setABidWaits(int line, boolean waits) {
        if (waits != aBidWaits.get(line)) {
            aBidWaits.flip(line);
        }
    }

    private int lastOfKey(int key) {
        return (int) keys.get(key, KeyTotals.Sum.LAST_LINE) - 1;
    }

    private IntStream chain(int last, int previous) {
        return IntStream.iterate(last, line -> line != NONE, line -> rows.number(line, previous));
    }

    private int bucket(int key, int lot) {
        return SlotTable.hash(new Digest(key, lot, 0, 0), salt) & (BUCKETS - 1);
    }
}
