package gavel.crypto.field;

/**
 * How every {@link Field} stores a number: as five signed longs, where limb i is worth 2^51i. At size 1 a limb's
 * magnitude is at most 2^50, give or take a millionth. Everything here takes constant time.
 */
public final class Limbs {
    public static final int COUNT = 5;

    static final long MASK = (1L << 51) - 1;
    static final long HALF = 1L << 50;

    private Limbs() {}

    /** Stores the low 255 bits of four little-endian words. */
    public static void fromWords(long[] w, long[] to, int offset) {
        carry(
                w[0] & MASK,
                (w[0] >>> 51 | w[1] << 13) & MASK,
                (w[1] >>> 38 | w[2] << 26) & MASK,
                (w[2] >>> 25 | w[3] << 39) & MASK,
                w[3] >>> 12 & MASK,
                to,
                offset);
    }

    /** The least non-negative residue of a stored number, as four little-endian words. */
    public static void toWords(long[] from, int offset, long[] words) {
        long l0 = from[offset];
        long l1 = from[offset + 1];
        long l2 = from[offset + 2];
        long l3 = from[offset + 3];
        long l4 = from[offset + 4];

        // Bring the number between about p/2 and 3p/2, so that at most one p remains to take off.
        long excess = (l4 - HALF) >> 51;
        l4 -= excess << 51;
        l0 += 19 * excess;

        long atLeastP = (l4 + ((l3 + ((l2 + ((l1 + ((l0 + 19) >> 51)) >> 51)) >> 51)) >> 51)) >> 51;
        l0 += 19 * atLeastP;
        l1 += l0 >> 51;
        l2 += l1 >> 51;
        l3 += l2 >> 51;
        l4 += l3 >> 51;

        words[0] = (l0 & MASK) | l1 << 51;
        words[1] = (l1 & MASK) >>> 13 | l2 << 38;
        words[2] = (l2 & MASK) >>> 26 | l3 << 25;
        words[3] = (l3 & MASK) >>> 39 | (l4 & MASK) << 12;
    }

    /** Stores longer limbs at size 1, by carrying each one's rounded top into the next. The last wraps round, times 19. */
    static void carry(long t0, long t1, long t2, long t3, long t4, long[] to, int offset) {
        to[offset] = (t0 << 13 >> 13) + 19 * ((t4 + HALF) >> 51);
        to[offset + 1] = (t1 << 13 >> 13) + ((t0 + HALF) >> 51);
        to[offset + 2] = (t2 << 13 >> 13) + ((t1 + HALF) >> 51);
        to[offset + 3] = (t3 << 13 >> 13) + ((t2 + HALF) >> 51);
        to[offset + 4] = (t4 << 13 >> 13) + ((t3 + HALF) >> 51);
    }
}
