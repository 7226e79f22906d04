package gavel.crypto.field;

import static gavel.crypto.field.WideField.LANES;
import static gavel.crypto.field.WideField.SPECIES;
import static jdk.incubator.vector.LongVector.broadcast;
import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.XOR;

/**
 * Sums of {@link Limbs}, one vector of lanes at a time. A look-up reads every entry, and masks off all but one. The
 * routines are written out in full for the reasons in {@link Warmer}.
 */
final class WideSums {
    private WideSums() {}

    static void plusMinus(long[] sum, long[] difference, long[] c, long k, long[] a, int lane) {
        var factor = broadcast(SPECIES, k);
        var a0 = fromArray(SPECIES, a, lane).mul(factor);
        var a1 = fromArray(SPECIES, a, lane + LANES).mul(factor);
        var a2 = fromArray(SPECIES, a, lane + 2 * LANES).mul(factor);
        var a3 = fromArray(SPECIES, a, lane + 3 * LANES).mul(factor);
        var a4 = fromArray(SPECIES, a, lane + 4 * LANES).mul(factor);
        var c0 = fromArray(SPECIES, c, lane);
        var c1 = fromArray(SPECIES, c, lane + LANES);
        var c2 = fromArray(SPECIES, c, lane + 2 * LANES);
        var c3 = fromArray(SPECIES, c, lane + 3 * LANES);
        var c4 = fromArray(SPECIES, c, lane + 4 * LANES);
        c0.add(a0).intoArray(sum, lane);
        c1.add(a1).intoArray(sum, lane + LANES);
        c2.add(a2).intoArray(sum, lane + 2 * LANES);
        c3.add(a3).intoArray(sum, lane + 3 * LANES);
        c4.add(a4).intoArray(sum, lane + 4 * LANES);
        c0.sub(a0).intoArray(difference, lane);
        c1.sub(a1).intoArray(difference, lane + LANES);
        c2.sub(a2).intoArray(difference, lane + 2 * LANES);
        c3.sub(a3).intoArray(difference, lane + 3 * LANES);
        c4.sub(a4).intoArray(difference, lane + 4 * LANES);
    }

    static void lookUp(long[] result, long[][] table, long[] digits, long parity, int lane) {
        var digit = fromArray(SPECIES, digits, lane);
        var magnitude = digit.abs();
        var negate = digit.lanewise(ASHR, 63).and(parity >> 1);
        var m0 = magnitude.lanewise(XOR, 0).sub(1).lanewise(ASHR, 63);
        var m1 = magnitude.lanewise(XOR, 1).sub(1).lanewise(ASHR, 63);
        var m2 = magnitude.lanewise(XOR, 2).sub(1).lanewise(ASHR, 63);
        var m3 = magnitude.lanewise(XOR, 3).sub(1).lanewise(ASHR, 63);
        var m4 = magnitude.lanewise(XOR, 4).sub(1).lanewise(ASHR, 63);
        var m5 = magnitude.lanewise(XOR, 5).sub(1).lanewise(ASHR, 63);
        var m6 = magnitude.lanewise(XOR, 6).sub(1).lanewise(ASHR, 63);
        var m7 = magnitude.lanewise(XOR, 7).sub(1).lanewise(ASHR, 63);
        var m8 = magnitude.lanewise(XOR, 8).sub(1).lanewise(ASHR, 63);
        for (int limb = 0; limb < Limbs.COUNT; limb++) {
            int at = lane + limb * LANES;
            var sum = fromArray(SPECIES, table[0], at).and(m0);
            sum = sum.or(fromArray(SPECIES, table[1], at).and(m1));
            sum = sum.or(fromArray(SPECIES, table[2], at).and(m2));
            sum = sum.or(fromArray(SPECIES, table[3], at).and(m3));
            sum = sum.or(fromArray(SPECIES, table[4], at).and(m4));
            sum = sum.or(fromArray(SPECIES, table[5], at).and(m5));
            sum = sum.or(fromArray(SPECIES, table[6], at).and(m6));
            sum = sum.or(fromArray(SPECIES, table[7], at).and(m7));
            sum = sum.or(fromArray(SPECIES, table[8], at).and(m8));
            sum.lanewise(XOR, negate).sub(negate).intoArray(result, lane + limb * LANES);
        }
    }

    static void lookUpStored(long[] result, long[] table, int offset, long[] digits, long parity, int lane) {
        var digit = fromArray(SPECIES, digits, lane);
        var magnitude = digit.abs();
        var negate = digit.lanewise(ASHR, 63).and(parity >> 1);
        var m0 = magnitude.lanewise(XOR, 0).sub(1).lanewise(ASHR, 63);
        var m1 = magnitude.lanewise(XOR, 1).sub(1).lanewise(ASHR, 63);
        var m2 = magnitude.lanewise(XOR, 2).sub(1).lanewise(ASHR, 63);
        var m3 = magnitude.lanewise(XOR, 3).sub(1).lanewise(ASHR, 63);
        var m4 = magnitude.lanewise(XOR, 4).sub(1).lanewise(ASHR, 63);
        var m5 = magnitude.lanewise(XOR, 5).sub(1).lanewise(ASHR, 63);
        var m6 = magnitude.lanewise(XOR, 6).sub(1).lanewise(ASHR, 63);
        var m7 = magnitude.lanewise(XOR, 7).sub(1).lanewise(ASHR, 63);
        var m8 = magnitude.lanewise(XOR, 8).sub(1).lanewise(ASHR, 63);
        for (int limb = 0; limb < Limbs.COUNT; limb++) {
            int at = offset + limb;
            var sum = broadcast(SPECIES, table[at]).and(m0);
            sum = sum.or(broadcast(SPECIES, table[at + Limbs.COUNT]).and(m1));
            sum = sum.or(broadcast(SPECIES, table[at + 2 * Limbs.COUNT]).and(m2));
            sum = sum.or(broadcast(SPECIES, table[at + 3 * Limbs.COUNT]).and(m3));
            sum = sum.or(broadcast(SPECIES, table[at + 4 * Limbs.COUNT]).and(m4));
            sum = sum.or(broadcast(SPECIES, table[at + 5 * Limbs.COUNT]).and(m5));
            sum = sum.or(broadcast(SPECIES, table[at + 6 * Limbs.COUNT]).and(m6));
            sum = sum.or(broadcast(SPECIES, table[at + 7 * Limbs.COUNT]).and(m7));
            sum = sum.or(broadcast(SPECIES, table[at + 8 * Limbs.COUNT]).and(m8));
            sum.lanewise(XOR, negate).sub(negate).intoArray(result, lane + limb * LANES);
        }
    }
}
