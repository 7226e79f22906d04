package gavel.core.book;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;

/** Numbers keys as they are first seen, and keeps a few sums for each. A liar can put a new key in every entry, so it has no objects. */
final class KeyTotals {
    /** Each is a part of one column. */
    enum Sum {
        HELD_CENTS(0, 0, Long.SIZE),
        BIDS(1, 0, Integer.SIZE),
        CHANGES(1, Integer.SIZE, Integer.SIZE),
        DOUBTS(2, 0, Integer.SIZE),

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

    private final SlotTable table;

    /** @param salt secret from bidders */
    KeyTotals(long salt, PagedRows.Overflow overflow) {
        this.table = new SlotTable(Sum.LATEST.column + 1, salt, overflow);
    }

    /** The key's number, which it gets now if it has none. */
    int add(VerifyingKey key) {
        return table.add(SlotTable.words(key));
    }

    /** The key's number, or {@link SlotTable#ABSENT}, whose sums are all 0. */
    int find(VerifyingKey key) {
        return table.find(SlotTable.words(key));
    }

    void prefetch(Entries entries, int from, int to) {
        table.prefetchKeys(entries, from, to);
    }

    long get(int key, Sum sum) {
        return key == SlotTable.ABSENT ? 0 : (table.get(key, sum.column) >>> sum.shift) & sum.mask;
    }

    /** No sum may go below 0. */
    void add(int key, Sum sum, long more) {
        table.set(key, sum.column, table.get(key, sum.column) + (more << sum.shift));
    }
}
