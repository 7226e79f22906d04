package gavel.node.store;

import gavel.node.store.WriteLog.Position;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Writes and reads the log's records, in the ring and in the segments. For one thread at a time.
 *
 * <p>A record is its position's salt and number, its body's length, a CRC-32C of the body, the body, and zeros to the
 * end of a block, so that a torn write cannot harm the record before it.
 */
final class Records {
    static final int HEADER_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final int BLOCK_BYTES = DirectWrites.BLOCK_BYTES;
    private static final int BUFFER_GROWTH_BYTES = 1 << 20;

    private ByteBuffer buffer = ByteBuffer.allocateDirect(0);

    static long bytesFor(long bodyBytes) {
        return Math.ceilDiv(HEADER_BYTES + bodyBytes, BLOCK_BYTES) * BLOCK_BYTES;
    }

    static int lengthOf(List<byte[]> parts) {
        return Math.toIntExact(parts.stream().mapToLong(part -> part.length).sum());
    }

    /** Writes a record whose body is these parts, and then so many zeros. Returns where those end. */
    long write(FileChannel file, long offset, Position at, List<byte[]> body, int zeros) throws IOException {
        int length = lengthOf(body);
        ByteBuffer record = buffer(bytesFor(length) + zeros);
        record.putLong(at.salt()).putLong(at.number()).putInt(length).putInt(checksum(body));
        body.forEach(record::put);
        return writePadded(file, offset, record);
    }

    /** Returns where they end. */
    long writeZeros(FileChannel file, long offset, int zeros) throws IOException {
        return writePadded(file, offset, buffer(zeros));
    }

    /** The body of the record with this position's salt and number, if it is there and whole. */
    static Optional<byte[]> read(FileChannel file, long offset, Position at) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(read(file, offset, HEADER_BYTES));
        if (header.limit() < HEADER_BYTES || header.getLong() != at.salt() || header.getLong() != at.number()) {
            return Optional.empty();
        }
        int length = header.getInt();
        if (length <= 0 || offset + HEADER_BYTES + length > file.size()) {
            return Optional.empty();
        }
        byte[] body = read(file, offset + HEADER_BYTES, length);
        return checksum(List.of(body)) == header.getInt() ? Optional.of(body) : Optional.empty();
    }

    /** It has fewer bytes if the file ends first. */
    static byte[] read(FileChannel file, long offset, int bytes) throws IOException {
        byte[] all = new byte[bytes];
        ByteBuffer content = ByteBuffer.wrap(all);
        int got = 0;
        while (content.hasRemaining() && got >= 0) {
            got = file.read(content, offset + content.position());
        }
        return content.hasRemaining() ? Arrays.copyOf(all, content.position()) : all;
    }

    static int checksum(List<byte[]> parts) {
        CRC32C crc = new CRC32C();
        parts.forEach(crc::update);
        return (int) crc.getValue();
    }

    private ByteBuffer buffer(long bytes) {
        if (buffer.capacity() < bytes) {
            buffer = ByteBuffer.allocateDirect(Math.toIntExact(bytes + BUFFER_GROWTH_BYTES))
                    .alignedSlice(BLOCK_BYTES);
        }
        return buffer.clear().limit((int) bytes);
    }

    /** Fills what remains of {@code blocks} with zeros, and writes them all. */
    private static long writePadded(FileChannel file, long offset, ByteBuffer blocks) throws IOException {
        MemorySegment.ofBuffer(blocks).fill((byte) 0);
        blocks.rewind();
        while (blocks.hasRemaining()) {
            file.write(blocks, offset + blocks.position());
        }
        return offset + blocks.limit();
    }
}
