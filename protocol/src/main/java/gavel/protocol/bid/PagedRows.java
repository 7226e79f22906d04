package gavel.protocol.bid;

import gavel.wire.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Millions of rows of a few longs each, in pages that leave the heap when it is full. For one thread at a time, though any other may {@link #moveOut} pages meanwhile. */
public final class PagedRows {
    /** Counts what tables take of the heap, and has room for the pages that do not fit. For any thread. */
    public interface Overflow {
        Overflow NONE = new Overflow() {};

        /** So many more bytes of the heap are in use, or fewer. */
        default void count(long bytes) {}

        /** Takes note of a new table, whose pages may have to leave while it does not grow. */
        default void track(PagedRows rows) {}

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
    private static final VarHandle PAGE = MethodHandles.arrayElementVarHandle(LongBuffer[].class);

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
        overflow.track(this);
    }

    /** Adds rows of zeros until it has this one.  */
    public void growTo(int row) {
        while (row >> PAGE_BITS >= pageCount) {
            addPage();
        }
    }

    public long get(int row, int column) {
        return pageOf(row).get(offset(row) + column);
    }

    /** The lock keeps a write from going to a page that has just been copied. A read of such a page is still right. */
    public synchronized void set(int row, int column, long value) {
        pageOf(row).put(offset(row) + column, value);
    }

    /** Moves up to so many of the oldest pages off the heap, and returns how many it did. */
    @SuppressWarnings("ReferenceEquality") // It is the same slab or another.
    public synchronized int moveOut(int most) {
        int moved = 0;
        for (; moved < most && firstOnHeap < pageCount; moved++) {
            LongBuffer page = pages[firstOnHeap];
            PAGE.setRelease(
                    pages, firstOnHeap++, overflow.allocate(page.capacity()).put(page));
            if (firstOnHeap == pageCount || pages[firstOnHeap].array() != page.array()) {
                slabs.free(page.array());
            }
        }
        return moved;
    }

    /** A row's first four columns. */
    Digest digest(int row) {
        LongBuffer page = pageOf(row);
        int at = offset(row);
        return new Digest(page.get(at), page.get(at + 1), page.get(at + 2), page.get(at + 3));
    }

    private synchronized void addPage() {
        pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount + 1);
        int toMove = overflow.pagesToMove();
        if (toMove > 0 && firstOnHeap == pageCount) {
            pages[pageCount++] = overflow.allocate(columns << PAGE_BITS);
            firstOnHeap++;
            return;
        }
        pages[pageCount++] = slabs.take(columns << PAGE_BITS);
        moveOut(toMove);
    }

    private LongBuffer pageOf(int row) {
        return (LongBuffer) PAGE.getAcquire(pages, row >> PAGE_BITS);
    }

    private int offset(int row) {
        return (row & ((1 << PAGE_BITS) - 1)) * columns;
    }
}
