package gavel.crypto.field;

import static gavel.crypto.field.NarrowField.LANES;
import static gavel.crypto.field.NarrowField.LIMBS;
import static gavel.crypto.field.NarrowField.SPECIES;
import static jdk.incubator.vector.DoubleVector.broadcast;
import static jdk.incubator.vector.DoubleVector.fromArray;

/**
 * Sums of {@link NarrowField}'s limbs, one vector of lanes at a time. A look-up is a sum too: of every entry, times 0, 1 or -1. The
 * routines are written out in full for the reasons in {@link Warmer}.
 */
final class NarrowSums {
    private NarrowSums() {}

    static void plusMinus(double[] sum, double[] difference, double[] c, double k, double[] a, int lane) {
        var factor = broadcast(SPECIES, k);
        var a0 = fromArray(SPECIES, a, lane).mul(factor);
        var a1 = fromArray(SPECIES, a, lane + LANES).mul(factor);
        var a2 = fromArray(SPECIES, a, lane + 2 * LANES).mul(factor);
        var a3 = fromArray(SPECIES, a, lane + 3 * LANES).mul(factor);
        var a4 = fromArray(SPECIES, a, lane + 4 * LANES).mul(factor);
        var a5 = fromArray(SPECIES, a, lane + 5 * LANES).mul(factor);
        var c0 = fromArray(SPECIES, c, lane);
        var c1 = fromArray(SPECIES, c, lane + LANES);
        var c2 = fromArray(SPECIES, c, lane + 2 * LANES);
        var c3 = fromArray(SPECIES, c, lane + 3 * LANES);
        var c4 = fromArray(SPECIES, c, lane + 4 * LANES);
        var c5 = fromArray(SPECIES, c, lane + 5 * LANES);
        c0.add(a0).intoArray(sum, lane);
        c1.add(a1).intoArray(sum, lane + LANES);
        c2.add(a2).intoArray(sum, lane + 2 * LANES);
        c3.add(a3).intoArray(sum, lane + 3 * LANES);
        c4.add(a4).intoArray(sum, lane + 4 * LANES);
        c5.add(a5).intoArray(sum, lane + 5 * LANES);
        c0.sub(a0).intoArray(difference, lane);
        c1.sub(a1).intoArray(difference, lane + LANES);
        c2.sub(a2).intoArray(difference, lane + 2 * LANES);
        c3.sub(a3).intoArray(difference, lane + 3 * LANES);
        c4.sub(a4).intoArray(difference, lane + 4 * LANES);
        c5.sub(a5).intoArray(difference, lane + 5 * LANES);
    }

    static void lookUp(double[] result, double[][] table, double[] digits, double parity, int lane) {
        var digit = fromArray(SPECIES, digits, lane);
        var magnitude = digit.abs();
        var zero = broadcast(SPECIES, 0.0);
        var sign = broadcast(SPECIES, 1.0).blend(parity, digit.lt(zero));
        var w0 = zero.blend(sign, magnitude.eq(0.0));
        var w1 = zero.blend(sign, magnitude.eq(1.0));
        var w2 = zero.blend(sign, magnitude.eq(2.0));
        var w3 = zero.blend(sign, magnitude.eq(3.0));
        var w4 = zero.blend(sign, magnitude.eq(4.0));
        var w5 = zero.blend(sign, magnitude.eq(5.0));
        var w6 = zero.blend(sign, magnitude.eq(6.0));
        var w7 = zero.blend(sign, magnitude.eq(7.0));
        var w8 = zero.blend(sign, magnitude.eq(8.0));
        for (int limb = 0; limb < LIMBS; limb++) {
            int at = lane + limb * LANES;
            var sum = fromArray(SPECIES, table[0], at).mul(w0);
            sum = fromArray(SPECIES, table[1], at).fma(w1, sum);
            sum = fromArray(SPECIES, table[2], at).fma(w2, sum);
            sum = fromArray(SPECIES, table[3], at).fma(w3, sum);
            sum = fromArray(SPECIES, table[4], at).fma(w4, sum);
            sum = fromArray(SPECIES, table[5], at).fma(w5, sum);
            sum = fromArray(SPECIES, table[6], at).fma(w6, sum);
            sum = fromArray(SPECIES, table[7], at).fma(w7, sum);
            sum = fromArray(SPECIES, table[8], at).fma(w8, sum);
            sum.intoArray(result, at);
        }
    }

    static void lookUpStored(double[] result, double[] table, double[] digits, double parity, int lane) {
        var digit = fromArray(SPECIES, digits, lane);
        var magnitude = digit.abs();
        var zero = broadcast(SPECIES, 0.0);
        var sign = broadcast(SPECIES, 1.0).blend(parity, digit.lt(zero));
        var w0 = zero.blend(sign, magnitude.eq(0.0));
        var w1 = zero.blend(sign, magnitude.eq(1.0));
        var w2 = zero.blend(sign, magnitude.eq(2.0));
        var w3 = zero.blend(sign, magnitude.eq(3.0));
        var w4 = zero.blend(sign, magnitude.eq(4.0));
        var w5 = zero.blend(sign, magnitude.eq(5.0));
        var w6 = zero.blend(sign, magnitude.eq(6.0));
        var w7 = zero.blend(sign, magnitude.eq(7.0));
        var w8 = zero.blend(sign, magnitude.eq(8.0));
        for (int limb = 0; limb < LIMBS; limb++) {
            var sum = broadcast(SPECIES, table[limb]).mul(w0);
            sum = broadcast(SPECIES, table[limb + LIMBS]).fma(w1, sum);
            sum = broadcast(SPECIES, table[limb + 2 * LIMBS]).fma(w2, sum);
            sum = broadcast(SPECIES, table[limb + 3 * LIMBS]).fma(w3, sum);
            sum = broadcast(SPECIES, table[limb + 4 * LIMBS]).fma(w4, sum);
            sum = broadcast(SPECIES, table[limb + 5 * LIMBS]).fma(w5, sum);
            sum = broadcast(SPECIES, table[limb + 6 * LIMBS]).fma(w6, sum);
            sum = broadcast(SPECIES, table[limb + 7 * LIMBS]).fma(w7, sum);
            sum = broadcast(SPECIES, table[limb + 8 * LIMBS]).fma(w8, sum);
            sum.intoArray(result, lane + limb * LANES);
        }
    }
}
