package gavel.protocol.bid;

import java.nio.LongBuffer;

/**
 * Cuts pages out of arrays that each fill one region of the collector. G1 never copies such an array. It copies a smaller one
 * four times before it counts as old, and every thread waits meanwhile. journal/slabs.md has the figures.
 */
public final class Slabs {
    /** G1 divides a heap into at most 2,048 regions, whose size is a power of two from 1 to 32 MiB. */
    private static final int REGION_BYTES =
            Math.clamp(2 * Long.highestOneBit(Runtime.getRuntime().maxMemory() / 2_048 - 1), 1 << 20, 32 << 20);

    private static final int HEADER_BYTES = 64;

    /** An array that fills a region begins with it, and has 16 bytes before its first word. */
    private static final int TO_A_CACHE_LINE = 6;

    private final PagedRows.Overflow counter;
    private LongBuffer unused = LongBuffer.allocate(0);
    private long takenBytes;

    Slabs(PagedRows.Overflow counter) {
        this.counter = counter;
    }

    /** The size of the next slab, after so many bytes of them. They double up to a region, so a small auction takes little. */
    public static int nextBytes(long takenBytes, int leastBytes) {
        return Math.max(leastBytes, (int) Math.min(takenBytes, REGION_BYTES - HEADER_BYTES));
    }

    /** So many zeros. For one thread at a time. */
    LongBuffer take(int words) {
        if (unused.remaining() < words) {
            int bytes = nextBytes(takenBytes, words * Long.BYTES);
            unused = LongBuffer.allocate(bytes / Long.BYTES + TO_A_CACHE_LINE).position(TO_A_CACHE_LINE);
            takenBytes += bytes;
            counter.count(heapBytes(unused.array()));
        }
        int from = unused.position();
        return unused.position(from + words).slice(from, words);
    }

    /** No page of this slab is in use any more. */
    @SuppressWarnings("ReferenceEquality") // It is the same slab or another.
    void free(long[] slab) {
        counter.count(-heapBytes(slab));
        if (unused.array() == slab) {
            unused = LongBuffer.allocate(0);
        }
    }

    /** Nothing else goes in a region that one array half fills. */
    private static long heapBytes(long[] slab) {
        long bytes = (long) slab.length * Long.BYTES;
        return bytes < REGION_BYTES / 2 ? bytes : Math.max(bytes, REGION_BYTES);
    }
}
