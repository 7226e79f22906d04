package gavel.protocol.lane;

import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.Optional;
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

    private final BatchHeader header;
    private volatile @Nullable Contents inMemory;
    private @Nullable Supplier<Entries> disk;

    /** What was read stays until the next collection, so a loop over a batch's entries reads them once. */
    private @Nullable WeakReference<Contents> lastRead;

    public BatchBody(BatchHeader header, Entries entries) {
        this.header = header;
        this.inMemory = new Contents(entries);
    }

    /** For a caller that has the slots already, 32 bytes for each entry. */
    public BatchBody(BatchHeader header, Entries entries, byte[] slots) {
        this(header, entries);
        contents().slots = slots;
    }

    public static BatchBody onDisk(BatchHeader header, Supplier<Entries> disk) {
        BatchBody body = new BatchBody(header, Entries.NONE);
        if (header.count() > 0) {
            body.leaveOn(disk);
        }
        return body;
    }

    public BatchHeader header() {
        return header;
    }

    public Entries entries() {
        return contents().entries;
    }

    /** 32 bytes for each entry. They are hashed when they are first asked for. */
    public byte[] slots() {
        Contents known = contents();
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
    public synchronized void leaveOn(Supplier<Entries> disk) {
        this.disk = disk;
        inMemory = null;
    }

    /** Undoes that, and returns where the entries had been left. */
    public synchronized Optional<Supplier<Entries>> bringBack() {
        inMemory = contents();
        Optional<Supplier<Entries>> source = Optional.ofNullable(disk);
        disk = null;
        lastRead = null;
        return source;
    }

    private Contents contents() {
        Contents contents = inMemory;
        return contents == null ? read() : contents;
    }

    private synchronized Contents read() {
        if (disk == null) {
            return Objects.requireNonNull(inMemory);
        }
        Contents contents = lastRead == null ? null : lastRead.get();
        if (contents == null) {
            contents = new Contents(disk.get());
            lastRead = new WeakReference<>(contents);
        }
        return contents;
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
