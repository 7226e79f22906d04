package gavel.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Passes over one encoded value, and says at most how many bytes of heap it would take once decoded. It allocates nothing.
 * The sizes are for a heap with references of 4 bytes, and include the reference to the value.
 */
@FunctionalInterface
interface Scale {
    /** A header, and a reference or the padding. */
    int OBJECT = 16;

    int ARRAY = OBJECT + 8;

    /** Its view, the list and the shortest array under it. */
    int LIST = 96;

    /** What a list's array has to spare for each value. */
    int LIST_SLOT = 4;

    long weigh(ByteBuffer in);

    /** For a value that always has so many bytes. */
    static Scale fixed(int bytes, int heapBytes) {
        return in -> {
            skip(in, bytes);
            return heapBytes;
        };
    }

    static Scale record(List<Scale> components) {
        Scale[] scales = components.toArray(Scale[]::new);
        return in -> {
            long bytes = OBJECT;
            for (Scale scale : scales) {
                bytes += scale.weigh(in);
            }
            return bytes;
        };
    }

    /** Returns how many it has passed. */
    static long skip(ByteBuffer in, int bytes) {
        if (bytes > in.remaining()) {
            throw new BufferUnderflowException();
        }
        in.position(in.position() + bytes);
        return bytes;
    }
}
