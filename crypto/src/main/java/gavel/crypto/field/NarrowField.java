package gavel.crypto.field;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Up to 16 lanes on 256-bit vectors, laid out [limb][lane]. Those cannot multiply longs, so a register has six doubles a
 * lane, where limb i is a signed multiple of 2^e[i] for e = 0, 43, 85, 128, 170, 213, 255. At size 1 its magnitude is at
 * most half of 2^e[i+1], give or take a millionth. Loading and storing convert, and bring a number to size 1. An instance is for one thread.
 */
final class NarrowField implements Field<double[]> {
    static final int LANES = 16;
    static final int LIMBS = 6;
    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_256;

    private static final int WIDTH = SPECIES.length();

    private final int lanes;
    private final double[] entries = new double[TABLE_ENTRIES * LIMBS];
    private final double[] digitScratch = new double[LANES];

    /** The narrowest field that takes this many numbers at once, or else the widest. */
    NarrowField(int count) {
        lanes = Math.ceilDiv(Math.clamp(count, 1, LANES), WIDTH) * WIDTH;
    }

    @Override
    public int lanes() {
        return lanes;
    }

    @Override
    public double[] register() {
        return new double[LIMBS * LANES];
    }

    @Override
    public double[][] registers(int count) {
        return new double[count][LIMBS * LANES];
    }

    @Override
    public void multiply(double[] product, double[] a, double[] b) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            NarrowProducts.multiply(product, null, null, 1, a, b, lane);
        }
    }

    @Override
    public void square(double[] square, double[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            NarrowProducts.square(square, null, null, 1, a, lane);
        }
    }

    @Override
    public void plusMinus(double[] sum, double[] difference, double[] c, int k, double[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            NarrowSums.plusMinus(sum, difference, c, k, a, lane);
        }
    }

    @Override
    public void plusMinusProduct(
            double[] sum, double @Nullable [] difference, double[] c, int k, double[] a, double[] b) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            NarrowProducts.multiply(sum, difference, c, k, a, b, lane);
        }
    }

    @Override
    public void plusMinusSquare(double[] sum, double @Nullable [] difference, double[] c, int k, double[] a) {
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            NarrowProducts.square(sum, difference, c, k, a, lane);
        }
    }

    @Override
    public void gather(double[] result, long[] from, int[] offsets, int shift) {
        for (int lane = 0; lane < lanes; lane++) {
            load(result, lane, from, offsets[lane] + shift, 1);
        }
    }

    @Override
    public void load(double[] result, int lane, long[] from, int offset, long sign) {
        convert(from, offset, sign, result, lane, LANES);
    }

    @Override
    public void store(double[] a, int lane, long[] to, int offset) {
        long l1 = (long) (a[lane + LANES] * 0x1p-43);
        long l2 = (long) (a[lane + 2 * LANES] * 0x1p-85);
        long l3 = (long) (a[lane + 3 * LANES] * 0x1p-128);
        long l4 = (long) (a[lane + 4 * LANES] * 0x1p-170);
        long l5 = (long) (a[lane + 5 * LANES] * 0x1p-213);
        Limbs.carry(
                (long) a[lane] + (low(l1, 8) << 43),
                (l1 >> 8) + (low(l2, 17) << 34),
                (l2 >> 17) + (low(l3, 25) << 26),
                (l3 >> 25) + (low(l4, 34) << 17),
                (l4 >> 34) + (l5 << 9),
                to,
                offset);
    }

    @Override
    public int spillSize() {
        return LIMBS;
    }

    @Override
    public void spill(double[] a, int lane, long[] to, int offset) {
        for (int limb = 0; limb < LIMBS; limb++) {
            to[offset + limb] = Double.doubleToRawLongBits(a[lane + limb * LANES]);
        }
    }

    @Override
    public void gatherSpilled(double[] result, long[] from, int[] offsets, int shift) {
        for (int lane = 0; lane < lanes; lane++) {
            int at = offsets[lane] + shift;
            for (int limb = 0; limb < LIMBS; limb++) {
                result[lane + limb * LANES] = Double.longBitsToDouble(from[at + limb]);
            }
        }
    }

    @Override
    public void lookUp(double[] result, double[][] table, long[] digits, Parity parity) {
        double[] converted = convert(digits);
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            NarrowSums.lookUp(result, table, converted, parity.factor, lane);
        }
    }

    @Override
    public void lookUpStored(double[] result, long[] table, int offset, long[] digits, Parity parity) {
        for (int entry = 0; entry < TABLE_ENTRIES; entry++) {
            convert(table, offset + entry * Limbs.COUNT, 1, entries, entry * LIMBS, 1);
        }
        double[] converted = convert(digits);
        for (int lane = 0; lane < lanes; lane += WIDTH) {
            NarrowSums.lookUpStored(result, entries, converted, parity.factor, lane);
        }
    }

    private double[] convert(long[] digits) {
        for (int lane = 0; lane < lanes; lane++) {
            digitScratch[lane] = (double) digits[lane];
        }
        return digitScratch;
    }

    /** Cuts a stored number at the other boundaries, and carries each part's rounded top into the next. */
    private static void convert(long[] from, int offset, long sign, double[] to, int at, int stride) {
        long l0 = low(from[offset], 43);
        long l1 = (from[offset] >> 43) + (low(from[offset + 1], 34) << 8);
        long l2 = (from[offset + 1] >> 34) + (low(from[offset + 2], 26) << 17);
        long l3 = (from[offset + 2] >> 26) + (low(from[offset + 3], 17) << 25);
        long l4 = (from[offset + 3] >> 17) + (low(from[offset + 4], 9) << 34);
        long l5 = from[offset + 4] >> 9;
        long c0 = (l0 + (1L << 42)) >> 43;
        long c1 = (l1 + (1L << 41)) >> 42;
        long c2 = (l2 + (1L << 42)) >> 43;
        long c3 = (l3 + (1L << 41)) >> 42;
        long c4 = (l4 + (1L << 42)) >> 43;
        long c5 = (l5 + (1L << 41)) >> 42;
        to[at] = (double) (sign * (l0 - (c0 << 43) + 19 * c5));
        to[at + stride] = (double) (sign * (l1 - (c1 << 42) + c0)) * 0x1p43;
        to[at + 2 * stride] = (double) (sign * (l2 - (c2 << 43) + c1)) * 0x1p85;
        to[at + 3 * stride] = (double) (sign * (l3 - (c3 << 42) + c2)) * 0x1p128;
        to[at + 4 * stride] = (double) (sign * (l4 - (c4 << 43) + c3)) * 0x1p170;
        to[at + 5 * stride] = (double) (sign * (l5 - (c5 << 42) + c4)) * 0x1p213;
    }

    private static long low(long value, int bits) {
        return value & ((1L << bits) - 1);
    }
}
