package gavel.protocol.tally;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The encoded name for each key, in one array and at even steps. Rows look them up at random, and the strings lie all over the heap. */
final class AccountNames {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** Longer names are few, and would spread all the others out. */
    private static final int BYTES = 16;

    /** For each key, a byte with its name's length, and as much of the name as fits. */
    private final byte[] starts;

    /** For each key with a longer name, the rest. */
    private final byte[][] rests;

    AccountNames(Standings standings) {
        this.rests = new byte[standings.register().keyCount()][];
        this.starts = new byte[rests.length * BYTES];
        for (int key = 0; key < rests.length; key++) {
            byte[] name = standings.name(key).getBytes(StandardCharsets.US_ASCII);
            starts[key * BYTES] = (byte) name.length;
            System.arraycopy(name, 0, starts, key * BYTES + 1, Math.min(name.length, BYTES - 1));
            if (name.length >= BYTES) {
                rests[key] = Arrays.copyOfRange(name, BYTES - 1, name.length);
            }
        }
    }

    int length(int key) {
        return Byte.toUnsignedInt(starts[key * BYTES]);
    }

    /** Returns the position after the name. It may spoil the 16 bytes from there. */
    int write(int key, byte[] to, int at) {
        int length = length(key);
        int from = at + Integer.BYTES;
        INTS.set(to, at, length);
        LONGS.set(to, from, (long) LONGS.get(starts, key * BYTES + 1));
        LONGS.set(to, from + Long.BYTES, (long) LONGS.get(starts, key * BYTES + Long.BYTES) << Byte.SIZE);
        if (length >= BYTES) {
            System.arraycopy(rests[key], 0, to, from + BYTES - 1, rests[key].length);
        }
        return from + length;
    }
}
