package gavel.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A buffer that grows. It only notes where a large array belongs, so that one is copied once, at the end. */
final class Output {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int LARGE_BYTES = 1 << 10;

    /** A thread keeps no buffer that has grown past this. */
    private static final int MOST_KEPT_BYTES = 64 << 10;

    private static final byte[] TAKEN = new byte[0];

    /** Each thread's last buffer, which is large enough and still in the cache. An encoding within another gets none. */
    private static final ThreadLocal<byte[][]> SPARE = ThreadLocal.withInitial(() -> new byte[][] {TAKEN});

    private record Insert(int at, byte[] bytes, @Nullable Insert before) {}

    private final byte[][] spare = SPARE.get();
    private final LongConsumer room;
    private byte[] buffer = spare[0];
    private int size;
    private @Nullable Insert lastInsert;
    private int insertedBytes;

    Output() {
        this(_ -> {});
    }

    /** @param room is told before each allocation how many bytes the encoding will then hold, and may throw */
    Output(LongConsumer room) {
        this.room = room;
        spare[0] = TAKEN;
    }

    void putByte(int value) {
        int at = claim(1);
        buffer[at] = (byte) value;
    }

    void putInt(int value) {
        int at = claim(Integer.BYTES);
        INTS.set(buffer, at, value);
    }

    void putLong(long value) {
        int at = claim(Long.BYTES);
        LONGS.set(buffer, at, value);
    }

    /** The array must not change until {@link #toBytes}. */
    void put(byte[] bytes) {
        if (bytes.length < LARGE_BYTES) {
            int at = claim(bytes.length);
            System.arraycopy(bytes, 0, buffer, at, bytes.length);
        } else {
            lastInsert = new Insert(size, bytes, lastInsert);
            insertedBytes = Math.addExact(insertedBytes, bytes.length);
        }
    }

    /** Ends its use. */
    byte[] toBytes() {
        room.accept((long) size + insertedBytes + (buffer.length > MOST_KEPT_BYTES ? buffer.length : 0));
        byte[] all = new byte[Math.addExact(size, insertedBytes)];
        int left = size;
        int end = all.length;
        for (Insert insert = lastInsert; insert != null; insert = insert.before()) {
            end -= left - insert.at();
            System.arraycopy(buffer, insert.at(), all, end, left - insert.at());
            left = insert.at();
            end -= insert.bytes().length;
            System.arraycopy(insert.bytes(), 0, all, end, insert.bytes().length);
        }
        System.arraycopy(buffer, 0, all, 0, left);
        spare[0] = buffer.length <= MOST_KEPT_BYTES ? buffer : TAKEN;
        return all;
    }

    /** Returns where that many more bytes go. It may replace the buffer. */
    private int claim(int bytes) {
        int at = size;
        size = Math.addExact(at, bytes);
        if (size > buffer.length) {
            int length = Math.max(2 * buffer.length, size + LARGE_BYTES);
            room.accept((long) buffer.length + length);
            buffer = Arrays.copyOf(buffer, length);
        }
        return at;
    }
}
