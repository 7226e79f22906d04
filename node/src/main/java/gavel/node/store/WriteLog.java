package gavel.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The write-ahead log: one file that is written round and round. A sync then overwrites blocks that exist, so the file
 * system has nothing of its own to commit. A record can only be read from the {@link Position} that the one before it
 * gave, so what is read back has no hole. For one thread at a time.
 *
 * <p>A record is its position's salt and number, its body's length, a CRC-32C of the body, the body, and zeros to the
 * end of a block, so that a torn write cannot harm the record before it. journal/write-ahead-log.md has the alternatives.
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
    private static final int HEADER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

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
        Position withSalt(long newSalt) {
            return new Position(newSalt, number, lap, offset);
        }
    }

    private final long lapBytes;
    private final FileChannel ring;
    private final FileChannel writing;
    private final MappedByteBuffer synced;
    private final boolean wasMissing;
    private ByteBuffer buffer = ByteBuffer.allocateDirect(0);
    private long fileBytes;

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
        long end = at.offset() + recordBytes(bodyBytes);
        return end < lapBytes
                ? new Position(at.salt(), at.number() + 1, at.lap(), end)
                : new Position(at.salt(), at.number() + 1, at.lap() + 1, 0);
    }

    /** Whether such a record would overwrite one that is still needed, which are those from {@code needed} on. */
    boolean wouldOverwrite(Position at, int bodyBytes, Position needed) {
        return at.lap() > needed.lap() && at.offset() + recordBytes(bodyBytes) > needed.offset();
    }

    /** Whether the two are in different quarters of a lap. */
    boolean passesQuarter(Position from, Position to) {
        return from.lap() != to.lap() || 4 * from.offset() / lapBytes != 4 * to.offset() / lapBytes;
    }

    /** The record is durable once {@link #sync} has returned. */
    void write(Position at, byte[] body) throws IOException {
        long end = at.offset() + recordBytes(body.length);
        ByteBuffer record = buffer(end - at.offset() + (end > fileBytes ? GROWTH_BYTES : 0));
        record.putLong(at.salt()).putLong(at.number());
        record.putInt(body.length).putInt(checksum(body)).put(body);
        writePadded(record, at.offset());
    }

    void sync() throws IOException {
        writing.force(false);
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
        writePadded(buffer(GROWTH_BYTES), Math.ceilDiv(fileBytes, BLOCK_BYTES) * BLOCK_BYTES);
        sync();
        return true;
    }

    /** The body of the record at this position, unless the log ends there. */
    Optional<byte[]> read(Position at) throws IOException {
        ByteBuffer header = read(at.offset(), HEADER_BYTES);
        if (header.limit() < HEADER_BYTES || header.getLong() != at.salt() || header.getLong() != at.number()) {
            return Optional.empty();
        }
        int length = header.getInt();
        if (length <= 0 || at.offset() + HEADER_BYTES + length > fileBytes) {
            return Optional.empty();
        }
        byte[] body = read(at.offset() + HEADER_BYTES, length).array();
        return checksum(body) == header.getInt() ? Optional.of(body) : Optional.empty();
    }

    @Override
    public void close() throws IOException {
        try (ring) {
            writing.close();
        }
    }

    private ByteBuffer buffer(long bytes) {
        if (buffer.capacity() < bytes) {
            buffer = ByteBuffer.allocateDirect(Math.toIntExact(bytes + GROWTH_BYTES))
                    .alignedSlice(BLOCK_BYTES);
        }
        return buffer.clear().limit((int) bytes);
    }

    /** Fills what remains of {@code blocks} with zeros, and writes them all. */
    private void writePadded(ByteBuffer blocks, long offset) throws IOException {
        MemorySegment.ofBuffer(blocks).fill((byte) 0);
        blocks.rewind();
        while (blocks.hasRemaining()) {
            writing.write(blocks, offset + blocks.position());
        }
        fileBytes = Math.max(fileBytes, offset + blocks.limit());
    }

    private ByteBuffer read(long offset, int bytes) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(bytes);
        int got = 0;
        while (content.hasRemaining() && got >= 0) {
            got = ring.read(content, offset + content.position());
        }
        return content.flip();
    }

    private static long recordBytes(int bodyBytes) {
        return Math.ceilDiv((long) HEADER_BYTES + bodyBytes, BLOCK_BYTES) * BLOCK_BYTES;
    }

    private static int checksum(byte[] body) {
        CRC32C crc = new CRC32C();
        crc.update(body);
        return (int) crc.getValue();
    }
}
