package gavel.protocol.bid;

import gavel.wire.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Millions of rows of a few longs each, in pages that leave the heap when it is full. Reads may run beside each other and beside {@link #moveOut}, but nothing beside a write. */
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

    /** By page, while it is on the heap: its slab, and where it begins there. An array is several times as quick as a buffer. */
    private long[][] slabOf = {};

    private int[] startOf = {};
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
        long[] slab = slabOf[row >> PAGE_BITS];
        return slab == null ? pageOf(row).get(offset(row) + column) : slab[start(row) + column];
    }

    public void set(int row, int column, long value) {
        long[] slab = slabOf[row >> PAGE_BITS];
        if (slab == null) {
            pageOf(row).put(offset(row) + column, value);
        } else {
            slab[start(row) + column] = value;
        }
    }

    /** Moves up to so many of the oldest pages off the heap, and returns how many it did. */
    @SuppressWarnings("ReferenceEquality") // It is the same slab or another.
    public int moveOut(int most) {
        int moved = 0;
        for (; moved < most && firstOnHeap < pageCount; moved++) {
            LongBuffer page = pages[firstOnHeap];
            slabOf[firstOnHeap] = null;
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
        return new Digest(get(row, 0), get(row, 1), get(row, 2), get(row, 3));
    }

    private void addPage() {
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount + 1);
            slabOf = Arrays.copyOf(slabOf, pages.length);
            startOf = Arrays.copyOf(startOf, pages.length);
        }
        int toMove = overflow.pagesToMove();
        if (toMove > 0 && firstOnHeap == pageCount) {
            pages[pageCount++] = overflow.allocate(columns << PAGE_BITS);
            firstOnHeap++;
            return;
        }
        LongBuffer page = slabs.take(columns << PAGE_BITS);
        slabOf[pageCount] = page.array();
        startOf[pageCount] = page.arrayOffset();
        pages[pageCount++] = page;
        moveOut(toMove);
    }

    private LongBuffer pageOf(int row) {
        return (LongBuffer) PAGE.getAcquire(pages, row >> PAGE_BITS);
    }

    private int start(int row) {
        return startOf[row >> PAGE_BITS] + offset(row);
    }

    private int offset(int row) {
        return (row & ((1 << PAGE_BITS) - 1)) * columns;
    }
}
