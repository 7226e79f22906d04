package gavel.crypto.group;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian longs in byte arrays, without allocating a buffer for each. */
final class LittleEndian {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    static long get(byte[] from, int offset) {
        return (long) LONGS.get(from, offset);
    }

    static void put(byte[] to, int offset, long word) {
        LONGS.set(to, offset, word);
    }
}
