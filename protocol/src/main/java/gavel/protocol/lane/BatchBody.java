package gavel.protocol.lane;

import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A batch's entries and their slots. A large day's do not fit the heap, so a validator may leave them on its disk, and any
 * method here may then read them back. Keep this object, and never what it returns. Safe for any thread.
 */
public final class BatchBody {
    private static final class Contents {
        final Entries entries;
        volatile byte @Nullable [] slots;

        Contents(Entries entries) {
            this.entries = entries;
        }
    }

    /** What it reads stays until the next collection, so a loop over a batch's entries reads them once. */
    private static final class OnDisk implements Supplier<Contents> {
        private final Supplier<Entries> disk;
        private @Nullable WeakReference<Contents> lastRead;

        OnDisk(Supplier<Entries> disk) {
            this.disk = disk;
        }

        @Override
        public synchronized Contents get() {
            Contents contents = lastRead == null ? null : lastRead.get();
            if (contents == null) {
                contents = new Contents(disk.get());
                lastRead = new WeakReference<>(contents);
            }
            return contents;
        }
    }

    private final BatchHeader header;
    private volatile Supplier<Contents> contents;

    public BatchBody(BatchHeader header, Entries entries) {
        Contents inMemory = new Contents(entries);
        this.header = header;
        this.contents = () -> inMemory;
    }

    /** For a caller that has the slots already, 32 bytes for each entry. */
    public BatchBody(BatchHeader header, Entries entries, byte[] slots) {
        this(header, entries);
        contents.get().slots = slots;
    }

    public BatchHeader header() {
        return header;
    }

    public Entries entries() {
        return contents.get().entries;
    }

    /** 32 bytes for each entry. They are hashed when they are first asked for. */
    public byte[] slots() {
        Contents known = contents.get();
        byte[] slots = known.slots;
        if (slots == null) {
            slots = new byte[known.entries.count() * Digest.SIZE];
            for (int i = 0; i < known.entries.count(); i++) {
                known.entries.slot(header.auction(), header.shard(), i).write(slots, i * Digest.SIZE);
            }
            known.slots = slots;
        }
        return slots;
    }

    /** Frees the memory. From now on {@code disk} gives the entries, on any thread. */
    public void leaveOn(Supplier<Entries> disk) {
        contents = new OnDisk(disk);
    }

    /** A header has the root of its entries. */
    @Override
    public boolean equals(Object other) {
        return other instanceof BatchBody body && header.equals(body.header);
    }

    @Override
    public int hashCode() {
        return header.hashCode();
    }
}
