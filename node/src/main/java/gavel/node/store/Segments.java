package gavel.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import gavel.node.store.WriteLog.Position;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The part of the write-ahead log that is kept. A commit with many batches is appended here and not to the ring, and RocksDB
 * gets only pointers to them, so they are written once. journal/flat-storage.md says why smaller commits are not.
 *
 * <p>A record's body is the values, then RocksDB's batch, and then that batch's length. Only {@link #resolve} is for any thread.
 */
final class Segments implements Closeable {
    static final String SUFFIX = ".segment";

    private static final int POINTER_BYTES = 3 * Long.BYTES + 3 * Integer.BYTES;

    /** A segment is missing, short or changed. */
    static final class DamageException extends IOException {
        private static final long serialVersionUID = 1;

        DamageException(String message) {
            super(message);
        }
    }

    /** What every pointer begins with. It is random and secret, so no value that a peer chooses passes for one. */
    public record Mark(long high, long low) {}

    /** The files from {@code first} to {@code last} are in use, and the next record goes to this offset in the last. */
    public record End(Mark mark, int first, int last, long offset) {
        End withoutFirst() {
            return first < last ? new End(mark, first + 1, last, offset) : new End(mark, last + 1, last + 1, 0);
        }

        boolean isEmpty() {
            return first == last && offset == 0;
        }
    }

    private final Path folder;
    private final long fileBytes;
    private final boolean direct;
    private final Records records = new Records();
    private @Nullable FileChannel writing;

    /** @param fileBytes a record that ends past this is the last of its file */
    Segments(Path folder, long fileBytes) {
        this.folder = folder;
        this.fileBytes = fileBytes;
        this.direct = DirectWrites.workIn(folder);
    }

    /** What stands for each of these values, once they have been appended at this end. */
    static List<byte[]> pointers(End end, List<byte[]> values) {
        List<byte[]> pointers = new ArrayList<>();
        long offset = end.offset() + Records.HEADER_BYTES;
        for (byte[] value : values) {
            ByteBuffer pointer = ByteBuffer.allocate(POINTER_BYTES);
            pointer.putLong(end.mark().high()).putLong(end.mark().low());
            pointer.putInt(end.last()).putLong(offset).putInt(value.length);
            pointers.add(pointer.putInt(Records.checksum(List.of(value))).array());
            offset += value.length;
        }
        return pointers;
    }

    static boolean isPointer(Mark mark, byte[] stored) {
        ByteBuffer words = ByteBuffer.wrap(stored);
        return stored.length == POINTER_BYTES && words.getLong() == mark.high() && words.getLong() == mark.low();
    }

    static int segmentOf(byte[] pointer) {
        return ByteBuffer.wrap(pointer).getInt(2 * Long.BYTES);
    }

    byte[] resolve(byte[] pointer) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(pointer).position(2 * Long.BYTES);
        Path path = path(fields.getInt());
        long offset = fields.getLong();
        int length = fields.getInt();
        try (FileChannel file = FileChannel.open(path)) {
            byte[] value = Records.read(file, offset, length);
            if (value.length < length || Records.checksum(List.of(value)) != fields.getInt()) {
                throw new DamageException(path + " is cut or has a bad checksum at " + offset);
            }
            return value;
        } catch (NoSuchFileException _) {
            throw new DamageException(path + " is gone");
        }
    }

    End after(End end, List<byte[]> values, int batchBytes) {
        long offset = end.offset() + Records.bytesFor((long) Records.lengthOf(values) + batchBytes + Integer.BYTES);
        return offset < fileBytes
                ? new End(end.mark(), end.first(), end.last(), offset)
                : new End(end.mark(), end.first(), end.last() + 1, 0);
    }

    /** It always syncs, since RocksDB may store the pointers at any time. */
    void append(End end, Position at, List<byte[]> values, byte[] batch) throws IOException {
        if (writing == null || end.offset() == 0) {
            close();
            writing = openAt(end);
        }
        List<byte[]> body = new ArrayList<>(values);
        body.add(batch);
        body.add(ByteBuffer.allocate(Integer.BYTES).putInt(batch.length).array());
        records.write(writing, end.offset(), at, body, 0);
        writing.force(false);
    }

    /** RocksDB's batch in the record at this end, if the log goes on there. */
    Optional<byte[]> read(End end, Position at) throws IOException {
        if (!Presence.exists(path(end.last()))) {
            return Optional.empty();
        }
        try (FileChannel file = FileChannel.open(path(end.last()))) {
            Optional<byte[]> found = Records.read(file, end.offset(), at);
            if (found.isPresent()) {
                // The process may have died before its sync.
                file.force(false);
            }
            return found.map(body -> {
                int to = body.length - Integer.BYTES;
                return Arrays.copyOfRange(body, to - ByteBuffer.wrap(body).getInt(to), to);
            });
        }
    }

    /** Throws unless each file in use is there and long enough. */
    void requireWhole(End end) throws IOException {
        for (int number = end.first(); number <= end.last(); number++) {
            long least = number < end.last() ? fileBytes : end.offset();
            if (least > 0 && (!Presence.exists(path(number)) || Files.size(path(number)) < least)) {
                throw new DamageException(path(number) + " is gone or cut short");
            }
        }
    }

    void deleteUnused(End end) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*" + SUFFIX)) {
            for (Path file : files) {
                String name = String.valueOf(file.getFileName()).replace(SUFFIX, "");
                if (name.matches("[0-9]{1,9}")
                        && (Integer.parseInt(name) < end.first() || Integer.parseInt(name) > end.last())) {
                    Files.delete(file);
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (writing != null) {
            writing.close();
        }
    }

    /** Cuts off what a crash left beyond the end, which a reader's cache could otherwise keep. */
    private FileChannel openAt(End end) throws IOException {
        Path path = path(end.last());
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            file.truncate(end.offset());
        }
        DurableFiles.syncFolder(folder);
        return direct ? FileChannel.open(path, WRITE, DirectWrites.option()) : FileChannel.open(path, WRITE);
    }

    private Path path(int number) {
        return folder.resolve(number + SUFFIX);
    }
}
