package gavel.protocol.bid;

import gavel.wire.Digest;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Millions of rows of a few longs each, in pages that leave the heap when it is full. For one thread at a time. */
public final class PagedRows {
    /** Counts what tables take of the heap, and has room for the pages that do not fit. For any thread. */
    public interface Overflow {
        Overflow NONE = new Overflow() {};

        /** So many more bytes of the heap are in use, or fewer. */
        default void count(long bytes) {}

        /** How many pages leave the heap for each that is added. */
        default int pagesToMove() {
            return 0;
        }

        /** Whether even new {@link Cells} must go there. They are read at random, so they are the last to. */
        default boolean takesCells() {
            return false;
        }

        /** So many zeros. */
        default LongBuffer allocate(int words) {
            return LongBuffer.allocate(words);
        }
    }

    private static final int PAGE_BITS = 10;

    private final int columns;
    private final Overflow overflow;
    private final Slabs slabs;
    private LongBuffer[] pages = {};
    private int pageCount;

    /** The pages before this one are in the overflow. */
    private int firstOnHeap;

    public PagedRows(int columns, Overflow overflow) {
        this.columns = columns;
        this.overflow = overflow;
        this.slabs = new Slabs(overflow);
    }

    /** Adds rows of zeros until it has this one.  */
    public void growTo(int row) {
        while (row >> PAGE_BITS >= pageCount) {
            addPage();
        }
    }

    public long get(int row, int column) {
        return pages[row >> PAGE_BITS].get(offset(row) + column);
    }

    public void set(int row, int column, long value) {
        pages[row >> PAGE_BITS].put(offset(row) + column, value);
    }

    /** A row's first four columns. */
    Digest digest(int row) {
        LongBuffer page = pages[row >> PAGE_BITS];
        int at = offset(row);
        return new Digest(page.get(at), page.get(at + 1), page.get(at + 2), page.get(at + 3));
    }

    @SuppressWarnings("ReferenceEquality") // It is the same slab or another.
    private void addPage() {
        pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount + 1);
        int toMove = overflow.pagesToMove();
        if (toMove > 0 && firstOnHeap == pageCount) {
            pages[pageCount++] = overflow.allocate(columns << PAGE_BITS);
            firstOnHeap++;
            return;
        }
        pages[pageCount++] = slabs.take(columns << PAGE_BITS);
        for (int moved = 0; moved < toMove && firstOnHeap < pageCount; moved++) {
            LongBuffer page = pages[firstOnHeap];
            pages[firstOnHeap++] = overflow.allocate(page.capacity()).put(page);
            if (firstOnHeap == pageCount || pages[firstOnHeap].array() != page.array()) {
                slabs.free(page.array());
            }
        }
    }

    private int offset(int row) {
        return (row & ((1 << PAGE_BITS) - 1)) * columns;
    }
}
