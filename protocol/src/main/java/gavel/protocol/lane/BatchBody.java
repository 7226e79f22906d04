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
    private Shelf.@Nullable Copy shelved;
private @Nullable Supplier<Entries> disk;

    /** What was read stays until the next collection, so a loop over a batch's entries reads them once. */
    private volatile @Nullable WeakReference<Contents> lastRead;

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

    /** One of the entries. From a shelf that costs far less than all. */
public synchronized Entries only(int index) {
Objects.checkIndex(index, header.count());
return shelved == null ? entries().only(index) : new Entries(shelved.read(index * Entries.SIZE, Entries.SIZE));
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

    /** Moves what it has in memory to the end of the shelf, where the collector will not copy it. */
public synchronized void moveTo(Shelf shelf) {
if (disk == null && header.count() > 0 && !entries().isOld()) {
Contents contents = contents();
lastRead = new WeakReference<>(contents);
keepOnly(shelf.put(contents.entries.bytes(), slots()));
}
}

/** Frees the memory. From now on {@code disk} gives the entries, on any thread. */
public synchronized void leaveOn(Supplier<Entries> disk) {
this.disk = disk;
keepOnly(null);
}

/** Undoes that, and returns where the entries had been left. */
public synchronized Optional<Supplier<Entries>> bringBack() {
Optional<Supplier<Entries>> source = Optional.ofNullable(disk);
if (source.isPresent()) { inMemory = contents(); disk = null; }
return source;
}

private void keepOnly(Shelf.@Nullable Copy copy) { if (shelved != null) { shelved.release(); } shelved = copy; inMemory = null; }

private Contents contents() {
Contents contents = atHand();
return contents == null ? read() : contents;
}

private @Nullable Contents atHand() {
Contents contents = inMemory;
WeakReference<Contents> last = lastRead;
return contents != null || last == null ? contents : last.get();
}

private synchronized Contents read() {
Contents contents = atHand();
if (contents == null) {
if (shelved == null) {
contents = new Contents(Objects.requireNonNull(disk).get());
} else {
int bytes = header.count() * Entries.SIZE;
contents = new Contents(new Entries(shelved.read(0, bytes)));
contents.slots = shelved.read(bytes, header.count() * Digest.SIZE);
}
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
