package gavel.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A buffer that grows. */
final class Output {
    private ByteBuffer buffer = ByteBuffer.allocate(256);

    /** The buffer, with room for {@code bytes} more. */
    ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            int capacity = Math.max(2 * buffer.capacity(), Math.addExact(buffer.position(), bytes) + 256);
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        return buffer;
    }

    byte[] toBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }
}
