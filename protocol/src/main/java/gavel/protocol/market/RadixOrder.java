package gavel.protocol.market;

/** Sorts by counting, a byte at a time. The JDK sorts no positions by their keys, and comparing prices mispredicts every other branch. */
public final class RadixOrder {
    private static final int VALUES = 1 << Byte.SIZE;

    private RadixOrder() {}

    /** The positions of these keys, none of which is negative: the lowest first, and equal ones in their own order. */
    public static int[] rising(long[] keys) {
        int[] order = new int[keys.length];
        long varying = 0;
        for (int at = 0; at < keys.length; at++) {
            order[at] = at;
            varying |= keys[at] ^ keys[0];
        }
        while (varying != 0) {
            int shift = Long.numberOfTrailingZeros(varying);
            order = byByte(keys, shift, order);
            varying &= ~((VALUES - 1L) << shift);
        }
        return order;
    }

    private static int[] byByte(long[] keys, int shift, int[] order) {
        int[] next = new int[VALUES];
        for (long key : keys) {
            next[(int) (key >>> shift) & (VALUES - 1)]++;
        }
        for (int value = 0, before = 0; value < VALUES; value++) {
            int count = next[value];
            next[value] = before;
            before += count;
        }
        int[] sorted = new int[order.length];
        for (int at : order) {
            sorted[next[(int) (keys[at] >>> shift) & (VALUES - 1)]++] = at;
        }
        return sorted;
    }
}
