package gavel.wire;

import java.util.Arrays;

/** Numbers in groups of 7 bits with the lowest first, where a byte's top bit says that another follows. */
public final class Varints {
    public static final int MAX_BYTES = 10;

    private Varints() {}

    public static byte[] pack(long... numbers) {
        byte[] packed = new byte[numbers.length * MAX_BYTES];
        int at = 0;
        for (long number : numbers) {
            long left = number;
            for (; left >>> 7 != 0; left >>>= 7) {
                packed[at++] = (byte) (left | 0x80);
            }
            packed[at++] = (byte) left;
        }
        return Arrays.copyOf(packed, at);
    }

    /** Bytes that {@link #pack} did not make give nonsense, and no error. */
    public static long[] unpack(byte[] packed) {
        long[] numbers = new long[packed.length];
        int count = 0;
        long number = 0;
        int shift = 0;
        for (byte group : packed) {
            number |= (group & 0x7fL) << shift;
            shift += 7;
            if (group >= 0) {
                numbers[count++] = number;
                number = 0;
                shift = 0;
            }
        }
        return Arrays.copyOf(numbers, count);
    }
}
