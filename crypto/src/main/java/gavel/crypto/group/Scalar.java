package gavel.crypto.group;

import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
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
    /** -1/L modulo 2^52. */
    private static final long L_FACTOR = 0x51da312547e1bL;
    /** The Montgomery radix R = 2^260, then R^2 and 2^256 R, all modulo L. */
    private static final Scalar R =
            new Scalar(0xf48bd6721e6edL, 0x3bab5ac67e45aL, 0xfffffeb35e51bL, 0xfffffffffffffL, 0xfffffffffffL);

    private static final Scalar R_SQUARED =
            new Scalar(0x9d265e952d13bL, 0xd63c715bea69fL, 0x5be65cb687604L, 0x3dceec73d217fL, 0x9411b7c309aL);
    private static final Scalar R_SHIFTED =
            new Scalar(0x9f4e532df7449L, 0xda9f725df7382L, 0xf5be65cc244ccL, 0xa3dceec73d217L, 0x99411b7c309L);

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
        byte[] wide = Arrays.copyOf(number, 2 * SIZE);
        return montgomery(unreduced(wide, 0), R).add(montgomery(unreduced(wide, SIZE), R_SHIFTED));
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
        return montgomery(montgomery(this, b), R_SQUARED);
    }

    /** The inverse, as the power L - 2. It costs about 160 multiplications. Zero gives zero. */
    public Scalar invert() {
        Scalar exponent = of(-2);
        Scalar base = montgomery(this, R_SQUARED);
        Scalar power = R;
        for (int bit = 252; bit >= 0; bit--) {
            power = montgomery(power, power);
            if ((exponent.word(bit / 64) >>> (bit % 64) & 1) == 1) {
                power = montgomery(power, base);
            }
        }
        return montgomery(power, ONE);
    }

    public boolean isZero() {
        return equals(ZERO);
    }

    /** Bits 64i to 64i + 63, for i from 0 to 3. */
    public long word(int i) {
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
        Scalar centred = new Scalar(t0 & MASK, t1 & MASK, t2 & MASK, t3 & MASK, t4);
        for (int i = 0; i < 4; i++) {
            to[offset + i] = centred.word(i);
        }
    }

    public void write(byte[] to, int offset) {
        ByteBuffer out = ByteBuffer.wrap(to).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < 4; i++) {
            out.putLong(offset + 8 * i, word(i));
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
        ByteBuffer in = ByteBuffer.wrap(from).order(ByteOrder.LITTLE_ENDIAN);
        return fromWords(in.getLong(offset), in.getLong(offset + 8), in.getLong(offset + 16), in.getLong(offset + 24));
    }

    private static Scalar fromWords(long w0, long w1, long w2, long w3) {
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

    /** ab/R modulo L, for any a below 2^256 and b below L. */
    private static Scalar montgomery(Scalar a, Scalar b) {
        long t0 = 0;
        long t1 = 0;
        long t2 = 0;
        long t3 = 0;
        long t4 = 0;
        for (int i = 0; i < 5; i++) {
            long x = a.limb(i);
            long first = t0 + low(x, b.v0);
            long m = low(first, L_FACTOR);
            t0 = t1 + ((first + low(m, L0)) >> 52) + high(x, b.v0) + high(m, L0) + low(x, b.v1) + low(m, L1);
            t1 = t2 + high(x, b.v1) + high(m, L1) + low(x, b.v2) + low(m, L2);
            t2 = t3 + high(x, b.v2) + high(m, L2) + low(x, b.v3);
            t3 = t4 + high(x, b.v3) + low(x, b.v4) + low(m, L4);
            t4 = high(x, b.v4) + (m >>> 8);
        }
        return wrapped(t0 - L0, t1 - L1, t2 - L2, t3, t4 - L4);
    }

    private long limb(int i) {
        return switch (i) {
            case 0 -> v0;
            case 1 -> v1;
            case 2 -> v2;
            case 3 -> v3;
            default -> v4;
        };
    }

    private static long low(long a, long b) {
        return a * b & MASK;
    }

    private static long high(long a, long b) {
        return Math.multiplyHigh(a << 6, b << 6);
    }
}
