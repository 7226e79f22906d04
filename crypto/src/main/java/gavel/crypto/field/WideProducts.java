package gavel.crypto.field;

import static gavel.crypto.field.Limbs.HALF;
import static gavel.crypto.field.Limbs.MASK;
import static gavel.crypto.field.WideField.LANES;
import static gavel.crypto.field.WideField.SPECIES;
import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.L2D;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;

/**
 * Exact products of {@link Limbs}, one vector of lanes at a time. The routines are written out in full for the reasons
 * in {@link Warmer}.
 *
 * <p>Column k sums the products of limbs i and j with i + j = k modulo 5, and those that wrap round count 19 times. It
 * has up to 110 bits, and is worked out twice. In doubles, starting from ROUND, it comes out as a multiple of 2^60 that
 * is off by less than 2^62. In longs it overflows, but is right modulo 2^64. So the long less that multiple is exactly
 * the rest. The multiples then move up a column, and one round of carries brings the result to size 1.
 *
 * <p>Given a c, a routine writes c plus k times the product instead, and given a difference also c less that. The
 * branches come last, because C2 allocates any vector that is still needed where two of them meet.
 */
final class WideProducts {
    /** Its last bit is worth 2^60, so the bits of a sum with it count those. */
    private static final double ROUND = 0x1.8p112;

    // These take ROUND's own bits off the multiple from the column below, and add a half so that the carry rounds.
    private static final long START = HALF - (Double.doubleToLongBits(ROUND) << 9);
    private static final long START_0 = HALF - 19 * (Double.doubleToLongBits(ROUND) << 9);

    private WideProducts() {}

    static void multiply(
            long[] result, long @Nullable [] difference, long @Nullable [] c, long k, long[] a, long[] b, int lane) {
        var a0 = fromArray(SPECIES, a, lane);
        var a1 = fromArray(SPECIES, a, lane + LANES);
        var a2 = fromArray(SPECIES, a, lane + 2 * LANES);
        var a3 = fromArray(SPECIES, a, lane + 3 * LANES);
        var a4 = fromArray(SPECIES, a, lane + 4 * LANES);
        var b0 = fromArray(SPECIES, b, lane);
        var b1 = fromArray(SPECIES, b, lane + LANES);
        var b2 = fromArray(SPECIES, b, lane + 2 * LANES);
        var b3 = fromArray(SPECIES, b, lane + 3 * LANES);
        var b4 = fromArray(SPECIES, b, lane + 4 * LANES);

        var a0d = (DoubleVector) a0.convert(L2D, 0);
        var a1d = (DoubleVector) a1.convert(L2D, 0);
        var a2d = (DoubleVector) a2.convert(L2D, 0);
        var a3d = (DoubleVector) a3.convert(L2D, 0);
        var a4d = (DoubleVector) a4.convert(L2D, 0);
        var b0d = (DoubleVector) b0.convert(L2D, 0);
        var b1d = (DoubleVector) b1.convert(L2D, 0);
        var b2d = (DoubleVector) b2.convert(L2D, 0);
        var b3d = (DoubleVector) b3.convert(L2D, 0);
        var b4d = (DoubleVector) b4.convert(L2D, 0);

        var w1 = b1.mul(19);
        var w2 = b2.mul(19);
        var w3 = b3.mul(19);
        var w4 = b4.mul(19);
        var w1d = b1d.mul(19);
        var w2d = b2d.mul(19);
        var w3d = b3d.mul(19);
        var w4d = b4d.mul(19);

        var round = DoubleVector.broadcast(DoubleVector.SPECIES_512, ROUND);
        var high0 = a4d.fma(w1d, a3d.fma(w2d, a2d.fma(w3d, a1d.fma(w4d, a0d.fma(b0d, round)))))
                .reinterpretAsLongs();
        var high1 = a4d.fma(w2d, a3d.fma(w3d, a2d.fma(w4d, a1d.fma(b0d, a0d.fma(b1d, round)))))
                .reinterpretAsLongs();
        var high2 = a4d.fma(w3d, a3d.fma(w4d, a2d.fma(b0d, a1d.fma(b1d, a0d.fma(b2d, round)))))
                .reinterpretAsLongs();
        var high3 = a4d.fma(w4d, a3d.fma(b0d, a2d.fma(b1d, a1d.fma(b2d, a0d.fma(b3d, round)))))
                .reinterpretAsLongs();
        var high4 = a4d.fma(b0d, a3d.fma(b1d, a2d.fma(b2d, a1d.fma(b3d, a0d.fma(b4d, round)))))
                .reinterpretAsLongs();

        var t0 = a0.mul(b0).add(a1.mul(w4)).add(a2.mul(w3)).add(a3.mul(w2)).add(a4.mul(w1));
        var t1 = a0.mul(b1).add(a1.mul(b0)).add(a2.mul(w4)).add(a3.mul(w3)).add(a4.mul(w2));
        var t2 = a0.mul(b2).add(a1.mul(b1)).add(a2.mul(b0)).add(a3.mul(w4)).add(a4.mul(w3));
        var t3 = a0.mul(b3).add(a1.mul(b2)).add(a2.mul(b1)).add(a3.mul(b0)).add(a4.mul(w4));
        var t4 = a0.mul(b4).add(a1.mul(b3)).add(a2.mul(b2)).add(a3.mul(b1)).add(a4.mul(b0));

        t0 = t0.add(START_0).sub(high0.lanewise(LSHL, 60)).add(high4.mul(19 << 9));
        t1 = t1.add(START).sub(high1.lanewise(LSHL, 60)).add(high0.lanewise(LSHL, 9));
        t2 = t2.add(START).sub(high2.lanewise(LSHL, 60)).add(high1.lanewise(LSHL, 9));
        t3 = t3.add(START).sub(high3.lanewise(LSHL, 60)).add(high2.lanewise(LSHL, 9));
        t4 = t4.add(START).sub(high4.lanewise(LSHL, 60)).add(high3.lanewise(LSHL, 9));

        var r0 = t0.and(MASK).sub(HALF).add(t4.lanewise(ASHR, 51).mul(19));
        var r1 = t1.and(MASK).sub(HALF).add(t0.lanewise(ASHR, 51));
        var r2 = t2.and(MASK).sub(HALF).add(t1.lanewise(ASHR, 51));
        var r3 = t3.and(MASK).sub(HALF).add(t2.lanewise(ASHR, 51));
        var r4 = t4.and(MASK).sub(HALF).add(t3.lanewise(ASHR, 51));

        if (c != null) {
            var c0 = fromArray(SPECIES, c, lane);
            var c1 = fromArray(SPECIES, c, lane + LANES);
            var c2 = fromArray(SPECIES, c, lane + 2 * LANES);
            var c3 = fromArray(SPECIES, c, lane + 3 * LANES);
            var c4 = fromArray(SPECIES, c, lane + 4 * LANES);
            var k0 = r0.mul(k);
            var k1 = r1.mul(k);
            var k2 = r2.mul(k);
            var k3 = r3.mul(k);
            var k4 = r4.mul(k);
            c0.add(k0).intoArray(result, lane);
            c1.add(k1).intoArray(result, lane + LANES);
            c2.add(k2).intoArray(result, lane + 2 * LANES);
            c3.add(k3).intoArray(result, lane + 3 * LANES);
            c4.add(k4).intoArray(result, lane + 4 * LANES);
            if (difference != null) {
                c0.sub(k0).intoArray(difference, lane);
                c1.sub(k1).intoArray(difference, lane + LANES);
                c2.sub(k2).intoArray(difference, lane + 2 * LANES);
                c3.sub(k3).intoArray(difference, lane + 3 * LANES);
                c4.sub(k4).intoArray(difference, lane + 4 * LANES);
            }
        } else {
            r0.intoArray(result, lane);
            r1.intoArray(result, lane + LANES);
            r2.intoArray(result, lane + 2 * LANES);
            r3.intoArray(result, lane + 3 * LANES);
            r4.intoArray(result, lane + 4 * LANES);
        }
    }

    static void square(long[] result, long @Nullable [] difference, long @Nullable [] c, long k, long[] a, int lane) {
        var a0 = fromArray(SPECIES, a, lane);
        var a1 = fromArray(SPECIES, a, lane + LANES);
        var a2 = fromArray(SPECIES, a, lane + 2 * LANES);
        var a3 = fromArray(SPECIES, a, lane + 3 * LANES);
        var a4 = fromArray(SPECIES, a, lane + 4 * LANES);

        var a0d = (DoubleVector) a0.convert(L2D, 0);
        var a1d = (DoubleVector) a1.convert(L2D, 0);
        var a2d = (DoubleVector) a2.convert(L2D, 0);
        var a3d = (DoubleVector) a3.convert(L2D, 0);
        var a4d = (DoubleVector) a4.convert(L2D, 0);

        var x0 = a0.add(a0);
        var x1 = a1.add(a1);
        var x2 = a2.add(a2);
        var x3 = a3.add(a3);
        var w3 = a3.mul(19);
        var w4 = a4.mul(19);
        var x0d = a0d.add(a0d);
        var x1d = a1d.add(a1d);
        var x2d = a2d.add(a2d);
        var x3d = a3d.add(a3d);
        var w3d = a3d.mul(19);
        var w4d = a4d.mul(19);

        var round = DoubleVector.broadcast(DoubleVector.SPECIES_512, ROUND);
        var high0 = x2d.fma(w3d, x1d.fma(w4d, a0d.fma(a0d, round))).reinterpretAsLongs();
        var high1 = a3d.fma(w3d, x2d.fma(w4d, x0d.fma(a1d, round))).reinterpretAsLongs();
        var high2 = x3d.fma(w4d, a1d.fma(a1d, x0d.fma(a2d, round))).reinterpretAsLongs();
        var high3 = a4d.fma(w4d, x1d.fma(a2d, x0d.fma(a3d, round))).reinterpretAsLongs();
        var high4 = a2d.fma(a2d, x1d.fma(a3d, x0d.fma(a4d, round))).reinterpretAsLongs();

        var t0 = a0.mul(a0).add(x1.mul(w4)).add(x2.mul(w3));
        var t1 = x0.mul(a1).add(x2.mul(w4)).add(a3.mul(w3));
        var t2 = x0.mul(a2).add(a1.mul(a1)).add(x3.mul(w4));
        var t3 = x0.mul(a3).add(x1.mul(a2)).add(a4.mul(w4));
        var t4 = x0.mul(a4).add(x1.mul(a3)).add(a2.mul(a2));

        t0 = t0.add(START_0).sub(high0.lanewise(LSHL, 60)).add(high4.mul(19 << 9));
        t1 = t1.add(START).sub(high1.lanewise(LSHL, 60)).add(high0.lanewise(LSHL, 9));
        t2 = t2.add(START).sub(high2.lanewise(LSHL, 60)).add(high1.lanewise(LSHL, 9));
        t3 = t3.add(START).sub(high3.lanewise(LSHL, 60)).add(high2.lanewise(LSHL, 9));
        t4 = t4.add(START).sub(high4.lanewise(LSHL, 60)).add(high3.lanewise(LSHL, 9));

        var r0 = t0.and(MASK).sub(HALF).add(t4.lanewise(ASHR, 51).mul(19));
        var r1 = t1.and(MASK).sub(HALF).add(t0.lanewise(ASHR, 51));
        var r2 = t2.and(MASK).sub(HALF).add(t1.lanewise(ASHR, 51));
        var r3 = t3.and(MASK).sub(HALF).add(t2.lanewise(ASHR, 51));
        var r4 = t4.and(MASK).sub(HALF).add(t3.lanewise(ASHR, 51));

        if (c != null) {
            var c0 = fromArray(SPECIES, c, lane);
            var c1 = fromArray(SPECIES, c, lane + LANES);
            var c2 = fromArray(SPECIES, c, lane + 2 * LANES);
            var c3 = fromArray(SPECIES, c, lane + 3 * LANES);
            var c4 = fromArray(SPECIES, c, lane + 4 * LANES);
            var k0 = r0.mul(k);
            var k1 = r1.mul(k);
            var k2 = r2.mul(k);
            var k3 = r3.mul(k);
            var k4 = r4.mul(k);
            c0.add(k0).intoArray(result, lane);
            c1.add(k1).intoArray(result, lane + LANES);
            c2.add(k2).intoArray(result, lane + 2 * LANES);
            c3.add(k3).intoArray(result, lane + 3 * LANES);
            c4.add(k4).intoArray(result, lane + 4 * LANES);
            if (difference != null) {
                c0.sub(k0).intoArray(difference, lane);
                c1.sub(k1).intoArray(difference, lane + LANES);
                c2.sub(k2).intoArray(difference, lane + 2 * LANES);
                c3.sub(k3).intoArray(difference, lane + 3 * LANES);
                c4.sub(k4).intoArray(difference, lane + 4 * LANES);
            }
        } else {
            r0.intoArray(result, lane);
            r1.intoArray(result, lane + LANES);
            r2.intoArray(result, lane + 2 * LANES);
            r3.intoArray(result, lane + 3 * LANES);
            r4.intoArray(result, lane + 4 * LANES);
        }
    }
}
