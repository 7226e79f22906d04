package gavel.crypto.field;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One lane of five signed 51-bit limbs. It needs no warming and no special hardware.
 *
 * <p>{@link #high} needs 19 times a limb below 2^58 and twice a limb below 2^55, which holds up to size 13. A column's high
 * parts, times 19 for the top one, stay below 2^63 while the sizes multiply to 160 or less.
 */
final class LongField implements Field<long[]> {
    static final LongField INSTANCE = new LongField();

    private LongField() {}

    @Override
    public int lanes() {
        return 1;
    }

    @Override
    public long[] register() {
        return new long[Limbs.COUNT];
    }

    @Override
    public long[][] registers(int count) {
        return new long[count][Limbs.COUNT];
    }

    @Override
    public void multiply(long[] product, long[] a, long[] b) {
        long a0 = a[0];
        long a1 = a[1];
        long a2 = a[2];
        long a3 = a[3];
        long a4 = a[4];
        long b0 = b[0];
        long b1 = b[1];
        long b2 = b[2];
        long b3 = b[3];
        long b4 = b[4];
        // Products past the top limb wrap round, times 19.
        long w1 = 19 * b1;
        long w2 = 19 * b2;
        long w3 = 19 * b3;
        long w4 = 19 * b4;
        // A column's sum overflows, but what is left after taking off its high part does not.
        long high0 = high(a0, b0) + high(a1, w4) + high(a2, w3) + high(a3, w2) + high(a4, w1);
        long low0 = a0 * b0 + a1 * w4 + a2 * w3 + a3 * w2 + a4 * w1 - (high0 << 51);
        long high1 = high(a0, b1) + high(a1, b0) + high(a2, w4) + high(a3, w3) + high(a4, w2);
        long low1 = a0 * b1 + a1 * b0 + a2 * w4 + a3 * w3 + a4 * w2 - (high1 << 51);
        long high2 = high(a0, b2) + high(a1, b1) + high(a2, b0) + high(a3, w4) + high(a4, w3);
        long low2 = a0 * b2 + a1 * b1 + a2 * b0 + a3 * w4 + a4 * w3 - (high2 << 51);
        long high3 = high(a0, b3) + high(a1, b2) + high(a2, b1) + high(a3, b0) + high(a4, w4);
        long low3 = a0 * b3 + a1 * b2 + a2 * b1 + a3 * b0 + a4 * w4 - (high3 << 51);
        long high4 = high(a0, b4) + high(a1, b3) + high(a2, b2) + high(a3, b1) + high(a4, b0);
        long low4 = a0 * b4 + a1 * b3 + a2 * b2 + a3 * b1 + a4 * b0 - (high4 << 51);
        Limbs.carry(low0 + 19 * high4, low1 + high0, low2 + high1, low3 + high2, low4 + high3, product, 0);
    }

    @Override
    public void square(long[] square, long[] a) {
        long a0 = a[0];
        long a1 = a[1];
        long a2 = a[2];
        long a3 = a[3];
        long a4 = a[4];
        long twice0 = 2 * a0;
        long twice1 = 2 * a1;
        long twice2 = 2 * a2;
        long twice3 = 2 * a3;
        long w3 = 19 * a3;
        long w4 = 19 * a4;
        long high0 = high(a0, a0) + high(twice1, w4) + high(twice2, w3);
        long low0 = a0 * a0 + twice1 * w4 + twice2 * w3 - (high0 << 51);
        long high1 = high(twice0, a1) + high(twice2, w4) + high(a3, w3);
        long low1 = twice0 * a1 + twice2 * w4 + a3 * w3 - (high1 << 51);
        long high2 = high(twice0, a2) + high(a1, a1) + high(twice3, w4);
        long low2 = twice0 * a2 + a1 * a1 + twice3 * w4 - (high2 << 51);
        long high3 = high(twice0, a3) + high(twice1, a2) + high(a4, w4);
        long low3 = twice0 * a3 + twice1 * a2 + a4 * w4 - (high3 << 51);
        long high4 = high(twice0, a4) + high(twice1, a3) + high(a2, a2);
        long low4 = twice0 * a4 + twice1 * a3 + a2 * a2 - (high4 << 51);
        Limbs.carry(low0 + 19 * high4, low1 + high0, low2 + high1, low3 + high2, low4 + high3, square, 0);
    }

    @Override
    public void plusMinus(long[] sum, long[] difference, long[] c, int k, long[] a) {
        for (int i = 0; i < Limbs.COUNT; i++) {
            long left = c[i];
            long right = k * a[i];
            difference[i] = left - right;
            sum[i] = left + right;
        }
    }

    @Override
    public void plusMinusProduct(long[] sum, long @Nullable [] difference, long[] c, int k, long[] a, long[] b) {
        multiply(sum, a, b);
        plusMinus(sum, difference == null ? sum : difference, c, k, sum);
    }

    @Override
    public void plusMinusSquare(long[] sum, long @Nullable [] difference, long[] c, int k, long[] a) {
        square(sum, a);
        plusMinus(sum, difference == null ? sum : difference, c, k, sum);
    }

    @Override
    public void gather(long[] result, long[] from, int[] offsets, int shift) {
        load(result, 0, from, offsets[0] + shift, 1);
    }

    @Override
    public void load(long[] result, int lane, long[] from, int at, long sign) {
        for (int i = 0; i < Limbs.COUNT; i++) {
            result[i] = sign * from[at + i];
        }
    }

    @Override
    public void store(long[] a, int lane, long[] to, int offset) {
        for (int i = 0; i < Limbs.COUNT; i++) {
            to[offset + i] = a[i];
        }
    }

    @Override
    public void lookUp(long[] result, long[][] table, long[] digits, Parity parity) {
        int digit = (int) digits[0];
        long r0 = 0;
        long r1 = 0;
        long r2 = 0;
        long r3 = 0;
        long r4 = 0;
        for (int entry = 0; entry < TABLE_ENTRIES; entry++) {
            long weight = weight(digit, entry, parity);
            long[] limbs = table[entry];
            r0 += weight * limbs[0];
            r1 += weight * limbs[1];
            r2 += weight * limbs[2];
            r3 += weight * limbs[3];
            r4 += weight * limbs[4];
        }
        result[0] = r0;
        result[1] = r1;
        result[2] = r2;
        result[3] = r3;
        result[4] = r4;
    }

    @Override
    public void lookUpStored(long[] result, long[] table, int offset, long[] digits, Parity parity) {
        int digit = (int) digits[0];
        Arrays.fill(result, 0);
        for (int entry = 0; entry < TABLE_ENTRIES; entry++) {
            addTimes(result, weight(digit, entry, parity), table, offset + entry * Limbs.COUNT);
        }
    }

    /** 0 unless the digit selects this entry, and then 1 or -1. It has no comparison, which could become a branch. */
    private static int weight(int digit, int entry, Parity parity) {
        int negative = digit >> 31;
        int magnitude = (digit ^ negative) - negative;
        int selected = ((magnitude ^ entry) - 1) >> 31;
        return selected & (1 | (negative & parity.factor));
    }

    private static void addTimes(long[] sum, long weight, long[] from, int at) {
        for (int i = 0; i < Limbs.COUNT; i++) {
            sum[i] += weight * from[at + i];
        }
    }

    /** The floor of ab / 2^51. */
    private static long high(long a, long b) {
        return Math.multiplyHigh(a << 8, b << 5);
    }
}
