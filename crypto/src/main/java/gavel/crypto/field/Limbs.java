package gavel.crypto.field;

/**
 * How every {@link Field} stores a number: as the sum of six doubles, where limb i is a signed multiple of 2^e[i] for
 * e = 0, 43, 85, 128, 170, 213, 255. At size 1 its magnitude is at most half of 2^e[i+1], give or take a millionth.
 * Conversions take constant time.
 */
public final class Limbs {
    public static final int COUNT = 6;

    private Limbs() {}

    /** Stores the low 255 bits of four little-endian words. */
    public static void fromWords(long[] w, double[] to, int offset) {
        write(
                low(w[0], 43),
                low(w[0] >>> 43 | w[1] << 21, 42),
                w[1] >>> 21,
                low(w[2], 42),
                low(w[2] >>> 42 | w[3] << 22, 43),
                low(w[3] >>> 21, 42),
                to,
                offset);
    }

    /** The least non-negative residue of a stored number, as four little-endian words. */
    public static void toWords(double[] from, int offset, long[] words) {
        long l0 = (long) from[offset];
        long l1 = (long) (from[offset + 1] * 0x1p-43);
        long l2 = (long) (from[offset + 2] * 0x1p-85);
        long l3 = (long) (from[offset + 3] * 0x1p-128);
        long l4 = (long) (from[offset + 4] * 0x1p-170);
        long l5 = (long) (from[offset + 5] * 0x1p-213);
        // Bring the number between about p/2 and 3p/2, so that at most one p remains to take off.
        long excess = (l5 - (1L << 41)) >> 42;
        l5 -= excess << 42;
        l0 += 19 * excess;
        long atLeastP = (l5 + ((l4 + ((l3 + ((l2 + ((l1 + ((l0 + 19) >> 43)) >> 42)) >> 43)) >> 42)) >> 43)) >> 42;
        l0 += 19 * atLeastP;
        l1 += l0 >> 43;
        l2 += l1 >> 42;
        l3 += l2 >> 43;
        l4 += l3 >> 42;
        l5 += l4 >> 43;
        words[0] = low(l0, 43) | l1 << 43;
        words[1] = low(l1, 42) >>> 21 | l2 << 21;
        words[2] = low(l3, 42) | l4 << 42;
        words[3] = low(l4, 43) >>> 22 | low(l5, 42) << 21;
    }

    /** Stores unscaled limbs at size 1, by carrying each one's rounded top into the next. */
    static void write(long l0, long l1, long l2, long l3, long l4, long l5, double[] to, int offset) {
        long c0 = (l0 + (1L << 42)) >> 43;
        long c1 = (l1 + (1L << 41)) >> 42;
        long c2 = (l2 + (1L << 42)) >> 43;
        long c3 = (l3 + (1L << 41)) >> 42;
        long c4 = (l4 + (1L << 42)) >> 43;
        long c5 = (l5 + (1L << 41)) >> 42;
        to[offset] = (double) (l0 - (c0 << 43) + 19 * c5);
        to[offset + 1] = (double) (l1 - (c1 << 42) + c0) * 0x1p43;
        to[offset + 2] = (double) (l2 - (c2 << 43) + c1) * 0x1p85;
        to[offset + 3] = (double) (l3 - (c3 << 42) + c2) * 0x1p128;
        to[offset + 4] = (double) (l4 - (c4 << 43) + c3) * 0x1p170;
        to[offset + 5] = (double) (l5 - (c5 << 42) + c4) * 0x1p213;
    }

    static long low(long value, int bits) {
        return value & ((1L << bits) - 1);
    }
}
