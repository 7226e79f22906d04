package gavel.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The write-ahead log: one file that is written round and round. A sync then overwrites blocks that exist, so the file
 * system has nothing of its own to commit. A record can only be read from the {@link Position} that the one before it
 * gave, so what is read back has no hole. For one thread at a time.
 *
 * <p>{@link Records} has a record's form, and a record with many batches goes to the {@link Segments} instead.
 * journal/write-ahead-log.md has the alternatives.
 */
final class WriteLog implements Closeable {
    static final String FILE = "writes.ring";

    /**
     * Holds the number of records that were last known to be synced. It is never synced itself, so a power cut can leave
     * it too low, and never too high.
     */
    static final String SYNCED_FILE = "writes.synced";

    /** Six seconds of the rush, which is how far the tables may fall behind before a write waits for them. */
    static final long STANDARD_BYTES = 128 << 20;

    private static final int BLOCK_BYTES = DirectWrites.BLOCK_BYTES;

    /** The file grows by this much at a time, so that few syncs pay for growth and none waits long for it. */
    private static final int GROWTH_BYTES = 1 << 20;

    /**
     * Where a record goes.
     *
     * @param salt secret, and new at each start. It keeps out what an earlier start left beyond a torn record, and bytes
     *     from an earlier lap that a peer has made to look like a record
     * @param number how many records came before
     */
    public record Position(long salt, long number, long lap, long offset) {
        /** After a record that went to the segments. */
        Position skipped() {
            return new Position(salt, number + 1, lap, offset);
        }

        Position withSalt(long newSalt) {
            return new Position(newSalt, number, lap, offset);
        }
    }

    private final long lapBytes;
    private final FileChannel ring;
    private final FileChannel writing;
    private final MappedByteBuffer synced;
    private final boolean wasMissing;
    private final Records records = new Records();
    private long fileBytes;
    private boolean isSynced;

    /** @param lapBytes a record that ends past this is the last of its lap, so a record of any size fits */
    WriteLog(Path folder, long lapBytes) throws IOException {
        this.lapBytes = lapBytes;
        this.wasMissing = !Presence.exists(folder.resolve(FILE));
        try (FileChannel file = FileChannel.open(folder.resolve(SYNCED_FILE), CREATE, READ, WRITE)) {
            if (file.size() < Long.BYTES) {
                // On a full disk this fails with its cause, where the first write to the mapping would not.
                file.write(ByteBuffer.allocate(Long.BYTES), 0);
            }
            this.synced = file.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
        }
        this.ring = FileChannel.open(folder.resolve(FILE), CREATE, READ, WRITE);
        this.writing = DirectWrites.workIn(folder)
                ? FileChannel.open(folder.resolve(FILE), WRITE, DirectWrites.option())
                : ring;
        this.fileBytes = ring.size();
        DurableFiles.syncFolder(folder);
    }

    /** Whether a log that ends here is known to have lost synced records. Ask before the first write. */
    boolean hasLostRecords(Position end) {
        return synced.getLong(0) > end.number() || (wasMissing && end.number() > 0);
    }

    /** The position that follows a record with so long a body. */
    Position after(Position at, int bodyBytes) {
        long end = at.offset() + Records.bytesFor(bodyBytes);
        return end < lapBytes
                ? new Position(at.salt(), at.number() + 1, at.lap(), end)
                : new Position(at.salt(), at.number() + 1, at.lap() + 1, 0);
    }

    /** Whether such a record would overwrite one that is still needed, which are those from {@code needed} on. */
    boolean wouldOverwrite(Position at, int bodyBytes, Position needed) {
        return at.lap() > needed.lap() && at.offset() + Records.bytesFor(bodyBytes) > needed.offset();
    }

    /** Whether the two are in different quarters of a lap. */
    boolean passesQuarter(Position from, Position to) {
        return from.lap() != to.lap() || 4 * from.offset() / lapBytes != 4 * to.offset() / lapBytes;
    }

    /** The record is durable once {@link #sync} has returned. */
    void write(Position at, byte[] body) throws IOException {
        int growth = at.offset() + Records.bytesFor(body.length) > fileBytes ? GROWTH_BYTES : 0;
        fileBytes = Math.max(fileBytes, records.write(writing, at.offset(), at, List.of(body), growth));
        isSynced = false;
    }

    void sync() throws IOException {
        if (!isSynced) {
            writing.force(false);
            isSynced = true;
        }
    }

    /** Notes that all before this position is synced. It may wait for the disk, so it is not part of the sync. */
    void noteSynced(Position end) {
        synced.putLong(0, end.number());
    }

    /** Grows the file by one step, so that no later sync has to. Returns false if it holds a whole lap already. */
    boolean grow() throws IOException {
        if (fileBytes >= lapBytes) {
            return false;
        }
        fileBytes = records.writeZeros(writing, Math.ceilDiv(fileBytes, BLOCK_BYTES) * BLOCK_BYTES, GROWTH_BYTES);
        writing.force(false);
        return true;
    }

    /** The body of the record at this position, unless the log ends there. */
    Optional<byte[]> read(Position at) throws IOException {
        return Records.read(ring, at.offset(), at);
    }

    @Override
    public void close() throws IOException {
        try (ring) {
            writing.close();
        }
    }
}
