package gavel.protocol.bid;

import gavel.wire.Digest;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Millions of rows of a few longs each, in pages that leave the heap when it is full. One thread at a time may write, grow or {@link #moveOut move} them. Any other may meanwhile read what was written before it was told of it. */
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

    /**
     * @param slab null once it is in the overflow. An array is several times as quick as a buffer
     * @param start where it begins there
     */
    private record Page(long @Nullable [] slab, int start, LongBuffer words) {}

    private static final int PAGE_BITS = 10;

    private final int columns;
    private final Overflow overflow;
    private final Slabs slabs;
    private volatile Page[] pages = {};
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
        Page page = pages[row >> PAGE_BITS];
        int at = page.start + offset(row) + column;
        return page.slab == null ? page.words.get(at) : page.slab[at];
    }

    /** 0 for any row that it does not have. Only for the thread that writes. */
    public long getOrZero(int row, int column) {
        return row >>> PAGE_BITS < pageCount ? get(row, column) : 0;
    }

    public void set(int row, int column, long value) {
        Page page = pages[row >> PAGE_BITS];
        int at = page.start + offset(row) + column;
        if (page.slab == null) {
            page.words.put(at, value);
        } else {
            page.slab[at] = value;
        }
    }

    /** Takes a column as two numbers, so column c has the halves 2c and 2c + 1. One that was never set is -1, in any row. */
    public int number(int row, int half) {
        return (int) (getOrZero(row, half >> 1) >>> ((half & 1) * Integer.SIZE)) - 1;
    }

    /** It grows as far as it has to. */
    public void setNumber(int row, int half, int number) {
        growTo(row);
        int shift = (half & 1) * Integer.SIZE;
        set(row, half >> 1, (get(row, half >> 1) & ~(0xFFFF_FFFFL << shift)) | (number + 1L) << shift);
    }

    /** Moves up to so many of the oldest pages off the heap, and returns how many it did. */
    @SuppressWarnings("ReferenceEquality") // It is the same slab or another.
    public int moveOut(int most) {
        int moved = 0;
        for (; moved < most && firstOnHeap < pageCount; moved++) {
            LongBuffer words = pages[firstOnHeap].words;
            pages[firstOnHeap++] =
                    new Page(null, 0, overflow.allocate(words.capacity()).put(words));
            if (firstOnHeap == pageCount || pages[firstOnHeap].slab != words.array()) {
                slabs.free(words.array());
            }
        }
        return moved;
    }

    /** A row's first four columns. */
    Digest digest(int row) {
        Page page = pages[row >> PAGE_BITS];
        int at = page.start + offset(row);
        return page.slab == null
                ? new Digest(get(row, 0), get(row, 1), get(row, 2), get(row, 3))
                : new Digest(page.slab[at], page.slab[at + 1], page.slab[at + 2], page.slab[at + 3]);
    }

    private void addPage() {
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount + 1);
        }
        int toMove = overflow.pagesToMove();
        if (toMove > 0 && firstOnHeap == pageCount) {
            pages[pageCount++] = new Page(null, 0, overflow.allocate(columns << PAGE_BITS));
            firstOnHeap++;
            return;
        }
        LongBuffer words = slabs.take(columns << PAGE_BITS);
        pages[pageCount++] = new Page(words.array(), words.arrayOffset(), words);
        moveOut(toMove);
    }

    private int offset(int row) {
        return (row & ((1 << PAGE_BITS) - 1)) * columns;
    }
}
