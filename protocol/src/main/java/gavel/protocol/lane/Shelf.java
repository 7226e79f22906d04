package gavel.protocol.lane;

import gavel.protocol.bid.Slabs;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Keeps copies of {@link BatchBody batches' bodies} side by side in {@link Slabs slabs}. Safe for any thread. */
public final class Shelf {
    private static final byte[] NOTHING = {};

    /** It lets go of its array with its last copy. G1 then frees that at once, though this object is old. */
    private static final class Slab {
        volatile byte[] bytes;
        int used;

        /** The shelf counts as one for as long as it fills this slab. */
        private int users = 1;

        Slab(int size) {
            this.bytes = new byte[size];
        }

        synchronized void addUsers(int more) {
            users += more;
            if (users == 0) {
                bytes = NOTHING;
            }
        }
    }

    /** Some bytes on the shelf. Read nothing once it is released. */
    static final class Copy {
        private final Slab slab;
        private final int offset;

        private Copy(Slab slab, int offset) {
            this.slab = slab;
            this.offset = offset;
        }

        byte[] read(int from, int length) {
            return Arrays.copyOfRange(slab.bytes, offset + from, offset + from + length);
        }

        void release() {
            slab.addUsers(-1);
        }
    }

    private Slab filling = new Slab(0);
    private long takenBytes;

    /** A copy of these, one after the other. */
    Copy put(byte[] first, byte[] second) {
        Copy copy = reserve(first.length + second.length);
        ByteBuffer.wrap(copy.slab.bytes).position(copy.offset).put(first).put(second);
        return copy;
    }

    private synchronized Copy reserve(int length) {
        if (filling.used + length > filling.bytes.length) {
            filling.addUsers(-1);
            filling = new Slab(Slabs.nextBytes(takenBytes, length));
            takenBytes += filling.bytes.length;
        }
        filling.addUsers(1);
        filling.used += length;
        return new Copy(filling, filling.used - length);
    }
}
