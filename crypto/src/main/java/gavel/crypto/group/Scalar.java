package gavel.crypto.group;

import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * An integer modulo the group order L = 2^252 + 27742317777372353535851937790883648493, encoded as 32 little-endian
 * bytes. It may be a secret: no arithmetic branches on its value or indexes by it, and it never prints.
 */
public final class Scalar implements Fixed {
    public static final int SIZE = 32;
    public static final Scalar ZERO = new Scalar(0, 0, 0, 0, 0);
    public static final Scalar ONE = new Scalar(1, 0, 0, 0, 0);

    private static final long MASK = (1L << 52) - 1;
    private static final long L0 = 0x2631a5cf5d3edL;
    private static final long L1 = 0xdea2f79cd6581L;
    private static final long L2 = 0x14def9L;
    private static final long L4 = 1L << 44;

    // 2^260 is minus this number, modulo L.
    private static final long WRAP0 = 0x31a5cf5d3ed00L;
    private static final long WRAP1 = 0xa2f79cd658126L;
    private static final long WRAP2 = 0x14def9deL;

    /** (L + 1) / 2. */
    private static final Scalar HALF = new Scalar(0x9318d2e7ae9f7L, 0xef517bce6b2c0L, 0xa6f7cL, 0x0L, 0x80000000000L);

    // Five limbs of 52 bits, so that sums of partial products need no carries.
    private final long v0;
    private final long v1;
    private final long v2;
    private final long v3;
    private final long v4;

    private Scalar(long v0, long v1, long v2, long v3, long v4) {
        this.v0 = v0;
        this.v1 = v1;
        this.v2 = v2;
        this.v3 = v3;
        this.v4 = v4;
    }

    /** A negative value stands for L less its magnitude. */
    public static Scalar of(long value) {
        return of128(value, value >> 63);
    }

    /** The signed 128-bit number with these halves. As a weight it costs half as much as a full scalar. */
    public static Scalar of128(long low, long high) {
        return wrapped(low & MASK, (low >>> 52 | high << 12) & MASK, high >> 40, 0, 0);
    }

    public static Scalar random(RandomGenerator random) {
        byte[] wide = new byte[2 * SIZE];
        random.nextBytes(wide);
        return reduce(wide);
    }

    /** A little-endian number of up to 64 bytes, modulo L. Uniform if it is 64 uniform bytes. */
    public static Scalar reduce(byte[] number) {
        if (number.length > 2 * SIZE) {
            throw new IllegalArgumentException("at most 64 bytes can be reduced, not " + number.length);
        }
        byte[] wide = Arrays.copyOf(number, 2 * SIZE + Long.BYTES);
        return reduced(
                limb(wide, 0),
                limb(wide, 1),
                limb(wide, 2),
                limb(wide, 3),
                limb(wide, 4),
                limb(wide, 5),
                limb(wide, 6),
                limb(wide, 7),
                limb(wide, 8),
                limb(wide, 9));
    }

    public static Scalar fromBytes(byte[] bytes) {
        if (bytes.length != SIZE) {
            throw new MalformedException("a scalar is 32 bytes, not " + bytes.length);
        }
        return read(bytes, 0);
    }

    /** Refuses a number that is not below L; ask {@link #isCanonical} first where that is no error. */
    public static Scalar read(byte[] from, int offset) {
        Scalar value = unreduced(from, offset);
        if (!value.isBelowOrder()) {
            throw new MalformedException("a scalar must be below the group order");
        }
        return value;
    }

    public static boolean isCanonical(byte[] from, int offset) {
        return unreduced(from, offset).isBelowOrder();
    }

    public Scalar add(Scalar b) {
        return wrapped(v0 + b.v0 - L0, v1 + b.v1 - L1, v2 + b.v2 - L2, v3 + b.v3, v4 + b.v4 - L4);
    }

    public Scalar subtract(Scalar b) {
        return wrapped(v0 - b.v0, v1 - b.v1, v2 - b.v2, v3 - b.v3, v4 - b.v4);
    }

    public Scalar negate() {
        return ZERO.subtract(this);
    }

    public Scalar multiply(Scalar b) {
        long high0 = high(v0, b.v0);
        long high1 = high(v0, b.v1) + high(v1, b.v0);
        long high2 = high(v0, b.v2) + high(v1, b.v1) + high(v2, b.v0);
        long high3 = high(v0, b.v3) + high(v1, b.v2) + high(v2, b.v1) + high(v3, b.v0);
        long high4 = high(v0, b.v4) + high(v1, b.v3) + high(v2, b.v2) + high(v3, b.v1) + high(v4, b.v0);
        long high5 = high(v1, b.v4) + high(v2, b.v3) + high(v3, b.v2) + high(v4, b.v1);
        long high6 = high(v2, b.v4) + high(v3, b.v3) + high(v4, b.v2);
        long high7 = high(v3, b.v4) + high(v4, b.v3);
        long high8 = high(v4, b.v4);
        // A column's sum overflows, but what is left after taking off its high part does not.
        return reduced(
                v0 * b.v0 - (high0 << 52),
                v0 * b.v1 + v1 * b.v0 - (high1 << 52) + high0,
                v0 * b.v2 + v1 * b.v1 + v2 * b.v0 - (high2 << 52) + high1,
                v0 * b.v3 + v1 * b.v2 + v2 * b.v1 + v3 * b.v0 - (high3 << 52) + high2,
                v0 * b.v4 + v1 * b.v3 + v2 * b.v2 + v3 * b.v1 + v4 * b.v0 - (high4 << 52) + high3,
                v1 * b.v4 + v2 * b.v3 + v3 * b.v2 + v4 * b.v1 - (high5 << 52) + high4,
                v2 * b.v4 + v3 * b.v3 + v4 * b.v2 - (high6 << 52) + high5,
                v3 * b.v4 + v4 * b.v3 - (high7 << 52) + high6,
                v4 * b.v4 - (high8 << 52) + high7,
                high8);
    }

    public Scalar half() {
        return multiply(HALF);
    }

    /** The inverse, as the power L - 2. It costs about 320 multiplications. Zero gives zero. */
    public Scalar invert() {
        Scalar exponent = of(-2);
        Scalar power = ONE;
        for (int bit = 252; bit >= 0; bit--) {
            power = power.multiply(power);
            if ((exponent.word(bit / 64) >>> (bit % 64) & 1) == 1) {
                power = power.multiply(this);
            }
        }
        return power;
    }

    /** Two signed 128-bit numbers: this is the first plus 2^128 times the second. Not for secrets. */
    List<Scalar> halves() {
        long low = word(2) + (word(1) >>> 63);
        return List.of(of128(word(0), word(1)), of128(low, word(3) + (Long.compareUnsigned(low, word(2)) < 0 ? 1 : 0)));
    }

    public boolean isZero() {
        return equals(ZERO);
    }

    /** Bits 64i to 64i + 63, for i from 0 to 3. */
    public long word(int i) {
        return word(i, v0, v1, v2, v3, v4);
    }

    private static long word(int i, long v0, long v1, long v2, long v3, long v4) {
        return switch (i) {
            case 0 -> v0 | v1 << 52;
            case 1 -> v1 >>> 12 | v2 << 40;
            case 2 -> v2 >>> 24 | v3 << 28;
            case 3 -> v3 >>> 36 | v4 << 16;
            default -> throw new IndexOutOfBoundsException(i);
        };
    }

    /** Writes, as four words of two's complement, the residue near zero: less L if this is 2^251 or more. */
    void writeCentred(long[] to, int offset) {
        long large = -(v4 >>> 43) >> 63;
        long t0 = v0 - (L0 & large);
        long t1 = v1 - (L1 & large) + (t0 >> 52);
        long t2 = v2 - (L2 & large) + (t1 >> 52);
        long t3 = v3 + (t2 >> 52);
        long t4 = v4 - (L4 & large) + (t3 >> 52);
        for (int i = 0; i < 4; i++) {
            to[offset + i] = word(i, t0 & MASK, t1 & MASK, t2 & MASK, t3 & MASK, t4);
        }
    }

    public void write(byte[] to, int offset) {
        for (int i = 0; i < 4; i++) {
            LittleEndian.put(to, offset + 8 * i, word(i));
        }
    }

    @Override
    public byte[] bytes() {
        byte[] bytes = new byte[SIZE];
        write(bytes, 0);
        return bytes;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Scalar b && ((v0 ^ b.v0) | (v1 ^ b.v1) | (v2 ^ b.v2) | (v3 ^ b.v3) | (v4 ^ b.v4)) == 0;
    }

    @Override
    public int hashCode() {
        // Eight bits, because a hash code can end up in a log.
        return (int) v0 & 0xff;
    }

    @Override
    public String toString() {
        return "Scalar[hidden]";
    }

    private static Scalar unreduced(byte[] from, int offset) {
        long w0 = LittleEndian.get(from, offset);
        long w1 = LittleEndian.get(from, offset + 8);
        long w2 = LittleEndian.get(from, offset + 16);
        long w3 = LittleEndian.get(from, offset + 24);
        return new Scalar(
                w0 & MASK,
                (w0 >>> 52 | w1 << 12) & MASK,
                (w1 >>> 40 | w2 << 24) & MASK,
                (w2 >>> 28 | w3 << 36) & MASK,
                w3 >>> 16);
    }

    private boolean isBelowOrder() {
        return isNegative(v0 - L0, v1 - L1, v2 - L2, v3, v4 - L4) != 0;
    }

    /** All ones if the signed limbs sum to a negative number, else zero. */
    private static long isNegative(long t0, long t1, long t2, long t3, long t4) {
        return (t4 + ((t3 + ((t2 + ((t1 + (t0 >> 52)) >> 52)) >> 52)) >> 52)) >> 63;
    }

    /** The scalar for signed limbs that sum to a number in [-L, L). */
    private static Scalar wrapped(long t0, long t1, long t2, long t3, long t4) {
        long negative = isNegative(t0, t1, t2, t3, t4);
        t0 += L0 & negative;
        t1 += (L1 & negative) + (t0 >> 52);
        t2 += (L2 & negative) + (t1 >> 52);
        t3 += t2 >> 52;
        t4 += (L4 & negative) + (t3 >> 52);
        return new Scalar(t0 & MASK, t1 & MASK, t2 & MASK, t3 & MASK, t4);
    }

    /**
     * The scalar for ten limbs, each below 2^56 and the last below 2^45. Twice, the limbs past the fifth wrap round to
     * the bottom. That leaves fewer than 2^15 times L, and the nearest multiple is taken off.
     */
    private static Scalar reduced(
            long c0, long c1, long c2, long c3, long c4, long c5, long c6, long c7, long c8, long c9) {
        long d5 = -wrapColumn(0, c9, c8, c7);
        long d6 = -wrapColumn(0, 0, c9, c8);
        long d7 = -high(c9, WRAP2);
        long t0 = c0 - wrapColumn(c5, 0, 0, 0) - wrapColumn(d5, 0, 0, 0);
        long t1 = c1 - wrapColumn(c6, c5, 0, 0) - wrapColumn(d6, d5, 0, 0);
        long t2 = c2 - wrapColumn(c7, c6, c5, 0) - wrapColumn(d7, d6, d5, 0);
        long t3 = c3 - wrapColumn(c8, c7, c6, c5) - wrapColumn(0, d7, d6, d5);
        long t4 = c4 - wrapColumn(c9, c8, c7, c6) - wrapColumn(0, 0, d7, d6) - (high(d7, WRAP2) << 52);
        long q = (t4 + (L4 >> 1)) >> 44;
        return wrapped(t0 - low(q, L0), t1 - high(q, L0) - low(q, L1), t2 - high(q, L1) - q * L2, t3, t4 - q * L4);
    }

    /** One column of a number times WRAP, given the number's limb in that column and the three below it. */
    private static long wrapColumn(long a, long b, long c, long d) {
        return low(a, WRAP0) + high(b, WRAP0) + low(b, WRAP1) + high(c, WRAP1) + low(c, WRAP2) + high(d, WRAP2);
    }

    private static long limb(byte[] number, int i) {
        return LittleEndian.get(number, 52 * i / 8) >>> (52 * i % 8) & MASK;
    }

    private static long low(long a, long b) {
        return a * b & MASK;
    }

    private static long high(long a, long b) {
        return Math.multiplyHigh(a << 6, b << 6);
    }
}
