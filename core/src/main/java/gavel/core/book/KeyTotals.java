package gavel.core.book;

import gavel.protocol.bid.PagedRows;

/** A few sums for each of the table's keys. A liar can put a new key in every entry, so it has no objects. */
final class KeyTotals {
    /** Each is a part of one column. */
    enum Sum {
        HELD_CENTS(0, 0, Long.SIZE),
        BIDS(1, 0, Integer.SIZE),
        CHANGES(1, Integer.SIZE, Integer.SIZE),
        DOUBTS(2, 0, Integer.SIZE),

        /** Plus one. It is here to share their cache line. */
        LAST_LINE(2, Integer.SIZE, Integer.SIZE),

        /** A sweep with a higher revision than this ends all the key's bids. */
        LATEST(3, 0, Long.SIZE);

        private final int column;
        private final int shift;
        private final long mask;

        Sum(int column, int shift, int bits) {
            this.column = column;
            this.shift = shift;
            this.mask = -1L >>> (Long.SIZE - bits);
        }
    }

    private final PagedRows rows;

    KeyTotals(PagedRows.Overflow overflow) {
        this.rows = new PagedRows(Sum.LATEST.column + 1, overflow);
    }

    /** 0 for a key that has no number, too. */
    long get(int key, Sum sum) {
        return (rows.getOrZero(key, sum.column) >>> sum.shift) & sum.mask;
    }

    /** No sum may go below 0. */
    void add(int key, Sum sum, long more) {
        rows.growTo(key);
        rows.set(key, sum.column, rows.get(key, sum.column) + (more << sum.shift));
    }
}
