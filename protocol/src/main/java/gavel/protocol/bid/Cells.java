package gavel.protocol.bid;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a number by the hash of whatever it stands for, which the caller keeps. It is an extendible hash table: a full page is
 * split where it lies, so growing makes no garbage and stalls no thread. Searches may run side by side, but not beside a change.
 */
public final class Cells {
    public static final int ABSENT = -1;

    /** So many searches can be {@linkplain #prefetch prefetched} together, and still be in the nearest caches when they come. */
    public static final int AT_ONCE = 64;

    private static final int PAGE_BITS = 11;
    private static final int PAGE_CELLS = 1 << PAGE_BITS;

    /** Few searches go further. */
    private static final int USUAL_REACH = 3;

    private static final int MOST_USED = PAGE_CELLS / 4 * 3;

    private static final long[] FREE_PAGE = new long[PAGE_CELLS];

    /** Open addressing. A cell is a hash over its number plus one, or 0 if it is free. */
    private static final class Page {
        final LongBuffer cells;

        /** Unless it is in the overflow. An array is several times as quick as a buffer. */
        private final long @Nullable [] slab;

        private final int start;
        int used;

        /** How many bits above the lowest {@link #PAGE_BITS} its hashes have in common. */
        int depth;

        Page(LongBuffer cells, int depth) {
            this.cells = cells;
            this.slab = cells.hasArray() ? cells.array() : null;
            this.start = cells.hasArray() ? cells.arrayOffset() : 0;
            this.depth = depth;
        }

        long get(int place) {
            int at = place & (PAGE_CELLS - 1);
            return slab == null ? cells.get(at) : slab[start + at];
        }

        /** Overwrites the first cell on the new one's way that has this content. */
        void swap(long earlier, long cell) {
            int place = hashIn(cell);
            while (get(place) != earlier) {
                place++;
            }
            cells.put(place & (PAGE_CELLS - 1), cell);
        }

        void add(long cell) {
            swap(0, cell);
            used++;
        }
    }

    private final PagedRows.Overflow overflow;
    private final Slabs slabs;

    /** By the bits above a hash's lowest. A page is in as many places as the bits beyond its depth allow. */
    private Page[] pages = {};

    @SuppressWarnings("UnusedVariable") // The compiler would drop reads whose values go nowhere.
    private long prefetched;

    public Cells(PagedRows.Overflow overflow) {
        this.overflow = overflow;
        this.slabs = new Slabs(overflow);
    }

    /** The number with this hash that passes the test, or {@link #ABSENT}. */
    public int find(int hash, IntPredicate isIt) {
        if (pages.length == 0) {
            return ABSENT;
        }
        Page page = pageOf(hash);
        for (int place = hash; ; place++) {
            long cell = page.get(place);
            if (cell == 0 || (hashIn(cell) == hash && isIt.test((int) cell - 1))) {
                return (int) cell - 1;
            }
        }
    }

    /** Takes the number of something that has none here. Senders must not be able to choose the hashes. */
    public void add(int hash, int number) {
        if (pages.length == 0) {
            pages = new Page[] {newPage(0)};
        }
        while (pageOf(hash).used >= MOST_USED) {
            split(hash);
        }
        pageOf(hash).add(cell(hash, number));
    }

    /** Puts a number in the place of what {@link #find} gave for this hash, be that {@link #ABSENT} or not. */
    public void replace(int hash, int found, int number) {
        if (found == ABSENT) {
            add(hash, number);
        } else {
            pageOf(hash).swap(cell(hash, found), cell(hash, number));
        }
    }

    /** Brings the cells of searches that are about to come into the cache. In this loop their waits for memory overlap. */
    public void prefetch(int[] hashes) {
        if (pages.length > 0) {
            long sum = 0;
            for (int hash : hashes) {
                Page page = pageOf(hash);
                sum += page.get(hash) + page.get(hash + USUAL_REACH);
            }
            prefetched = sum;
        }
    }

    private void split(int hash) {
        Page low = pageOf(hash);
        int bit = 1 << low.depth++;
        if (bit == pages.length) {
            pages = Arrays.copyOf(pages, 2 * bit);
            System.arraycopy(pages, 0, pages, bit, bit);
        }
        Page high = newPage(low.depth);
        for (int place = ((hash >>> PAGE_BITS) & (bit - 1)) | bit; place < pages.length; place += 2 * bit) {
            pages[place] = high;
        }
        long[] cells = new long[PAGE_CELLS];
        low.cells.get(0, cells).put(0, FREE_PAGE);
        low.used = 0;
        for (long cell : cells) {
            if (cell != 0) {
                pageOf(hashIn(cell)).add(cell);
            }
        }
    }

    private Page newPage(int depth) {
        return new Page(overflow.takesCells() ? overflow.allocate(PAGE_CELLS) : slabs.take(PAGE_CELLS), depth);
    }

    private Page pageOf(int hash) {
        return pages[(hash >>> PAGE_BITS) & (pages.length - 1)];
    }

    private static long cell(int hash, int number) {
        return (long) hash << Integer.SIZE | (number + 1);
    }

    private static int hashIn(long cell) {
        return (int) (cell >>> Integer.SIZE);
    }
}
