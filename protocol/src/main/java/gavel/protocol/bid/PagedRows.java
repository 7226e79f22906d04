package gavel.protocol.bid;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/** Millions of rows of a few longs each, in pages that leave the heap when it is full. For one thread at a time. */
public final class PagedRows {
    /** Where pages go when the heap has no room for them. For any thread. */
    public interface Overflow {
        Overflow NONE = new Overflow() {};

        

        /** How many pages leave the heap for each that is added. */
        default int pagesToMove() {
            return 0;
        }

        /** So many zeros. */
        default LongBuffer allocate(int words) {
            return LongBuffer.allocate(words);
        }
    }

    private static final int PAGE_BITS = 10;

    private final int columns;
    private final Overflow overflow;
    private final Slabs slabs = new Slabs();
private final List<LongBuffer> pages = new ArrayList<>();

    /** The pages before this one are in the overflow. */
    private int firstOnHeap;

    public PagedRows(int columns, Overflow overflow) {
        this.columns = columns;
        this.overflow = overflow;
    }

    /** Adds rows of zeros until it has this one.  */
    public void growTo(int row) {
        while (row >> PAGE_BITS >= pages.size()) {
            pages.add(slabs.take(columns << PAGE_BITS));
            for (int moved = 0; moved < overflow.pagesToMove() && firstOnHeap < pages.size(); moved++) {
                LongBuffer page = pages.get(firstOnHeap);
                pages.set(firstOnHeap++, overflow.allocate(page.capacity()).put(page));
            }
        }
    }

    public long get(int row, int column) {
        return pages.get(row >> PAGE_BITS).get(offset(row) + column);
    }

    public void set(int row, int column, long value) {
        pages.get(row >> PAGE_BITS).put(offset(row) + column, value);
    }

    private int offset(int row) {
        return (row & ((1 << PAGE_BITS) - 1)) * columns;
    }
}
