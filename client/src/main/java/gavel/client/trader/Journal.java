package gavel.client.trader;

import gavel.protocol.file.DurableFiles;
import gavel.wire.MalformedException;
import gavel.wire.Wire;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A file of facts that grows at its end, and that several processes may share. Each write is one frame: a marker, the version, the
 * length twice, the facts and a checksum. A reader passes over whatever is not a whole frame, so a crash leaves nothing to
 * repair. Thread-safe.
 */
final class Journal {
    private static final long MARKER = 0x676176656c2d6a21L;
    private static final int VERSION = 1;
    private static final int LENGTH_AT = Long.BYTES + Integer.BYTES;
    private static final int HEAD = LENGTH_AT + 2 * Integer.BYTES;
    private static final int CHECKSUM = Integer.BYTES;
    private static final int NEVER_SHRINKS = 64 << 10;

    /** Every look asks for what is unread, and this tells without opening the file that there is nothing. */
    private record State(long length, long modifiedMs) {
        static State of(BasicFileAttributes attributes) {
            return new State(attributes.size(), attributes.lastModifiedTime().toMillis());
        }
    }

    private final Path path;
    private final Queue<Fact> kept = new ConcurrentLinkedQueue<>();
    private final List<Fact> unwritten = new ArrayList<>();

    /** The end of the last frame that was read, and its checksum, which shows if another file has taken this one's place. */
    private long end;

    private byte[] checksum = new byte[0];
    private State lastRead = new State(0, 0);
    private long shrinksAbove = NEVER_SHRINKS;
    private volatile boolean damaged;
    private volatile Optional<String> unreadable = Optional.empty();

    Journal(Path path) {
        this.path = path;
    }

    Path path() {
        return path;
    }

    /** Whether a part that was once written whole could not be read. */
    boolean isDamaged() {
        return damaged;
    }

    /** Why the last try to read it failed, if it did. */
    Optional<String> unreadable() {
        return unreadable;
    }

    synchronized Fact.Position position() {
        return new Fact.Position(end, checksum);
    }

    boolean has(Fact.Position at) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            return has(file, at);
        } catch (IOException _) {
            return false;
        }
    }

    synchronized void skipTo(Fact.Position at) {
        end = at.end();
        checksum = at.checksum();
    }

    /** Puts a file with just these facts in its place. */
    static void replace(Path path, List<Fact> facts) {
        DurableFiles.writeSecret(path, frame(facts));
    }

    /**
     * Puts the gist in the file's place, if the file is over twice as long. That may lose what another process is writing, so it is
     * only for what can be read from the cluster again.
     */
    synchronized void shrink(Supplier<List<Fact>> gist) {
        try {
            if (Files.size(path) > shrinksAbove) {
                byte[] frame = frame(gist.get());
                shrinksAbove = 2L * frame.length + NEVER_SHRINKS;
                if (Files.size(path) > shrinksAbove) {
                    DurableFiles.writeSecret(path, frame);
                }
            }
        } catch (IOException | UncheckedIOException _) {
            // The long file says the same.
        }
    }

    /** What others have written since the last call. Of a file that has been replaced it gives everything. */
    List<Fact> unread() {
        return unread(() -> {});
    }

    /** @param onReplaced is run if the file no longer has what was last read from it */
    synchronized List<Fact> unread(Runnable onReplaced) {
        unreadable = Optional.empty();
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            State now = State.of(attributes);
            if (now.equals(lastRead) || !attributes.isRegularFile()) {
                return List.of();
            }
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                if (!has(file, position())) {
                    onReplaced.run();
                    end = 0;
                    checksum = new byte[0];
                }
                byte[] bytes = read(file, end, file.length());
                lastRead = now;
                return frames(bytes);
            }
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            unreadable = Optional.of(
                    e instanceof AccessDeniedException ? "permission denied" : String.valueOf(e.getMessage()));
            return List.of();
        }
    }

    /** All of the file, read or not. */
    List<Fact> reread() {
        Journal whole = new Journal(path);
        List<Fact> facts = whole.unread();
        if (whole.damaged || whole.unreadable.isPresent()) {
            damaged = true;
        }
        return facts;
    }

    /** Returns once they are on disk. If it throws, no later reader finds them. The caller must keep other writers out. */
    synchronized void store(List<? extends Fact> facts) {
        try {
            append(facts, true, true);
        } catch (UncheckedIOException e) {
            throw nothingSent(path, e);
        }
    }

    static UncheckedIOException nothingSent(Path file, UncheckedIOException e) {
        return new UncheckedIOException(
                new IOException("nothing was sent, and the bids are as they were, since " + unwritten(file, e), e));
    }

    /** For what can be read from the cluster again. The next {@link #flush} writes it. */
    void keep(Fact fact) {
        kept.add(fact);
    }

    boolean hasKept() {
        return !kept.isEmpty();
    }

    /** Writes what every thread has kept, and says why if it could not. It then tries again at the next call. */
    Optional<String> flush() {
        return flush(true);
    }

    synchronized Optional<String> flush(boolean syncs) {
        Stream.generate(kept::poll).takeWhile(Objects::nonNull).forEach(unwritten::add);
        try {
            if (!unwritten.isEmpty()) {
                append(unwritten, false, syncs);
                unwritten.clear();
            }
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(unwritten(path, e));
        }
    }

    private static String unwritten(Path path, UncheckedIOException e) {
        return "the file %s could not be written (%s)"
                .formatted(path, Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }

    private void append(List<? extends Fact> facts, boolean alone, boolean syncs) {
        byte[] frame = frame(facts);
        create();
        try (FileOutputStream out = new FileOutputStream(path.toFile(), true)) {
            long before = Files.size(path);
            try {
                out.write(frame);
                if (syncs) {
                    out.getFD().sync();
                }
            } catch (IOException e) {
                if (alone) {
                    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                        // Another process may have written while this one was paused.
                        byte[] tail = read(file, before, file.length());
                        if (Arrays.equals(tail, Arrays.copyOf(frame, tail.length))) {
                            file.setLength(before);
                        }
                    }
                }
                throw e;
            }
            State after = State.of(Files.readAttributes(path, BasicFileAttributes.class));
            if (before == end && after.length() == before + frame.length) {
                lastRead = after;
                end += frame.length;
                checksum = Arrays.copyOfRange(frame, frame.length - CHECKSUM, frame.length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void create() {
        try {
            if (Files.notExists(path)) {
                DurableFiles.createSecret(path, new byte[0]);
            }
        } catch (UncheckedIOException e) {
            if (!(e.getCause() instanceof FileAlreadyExistsException)) {
                throw e;
            }
        }
    }

    private static byte[] frame(List<? extends Fact> facts) {
        byte[] content = Wire.encode(new Fact.Batch(List.copyOf(facts)));
        ByteBuffer out = ByteBuffer.allocate(HEAD + content.length + CHECKSUM);
        out.putLong(MARKER)
                .putInt(VERSION)
                .putInt(content.length)
                .putInt(~content.length)
                .put(content);
        return out.putInt(checksum(out.array(), 0, out.position())).array();
    }

    private List<Fact> frames(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        List<Fact> facts = new ArrayList<>();
        int read = 0;
        for (int at = next(bytes, 0); at < in.limit(); at = next(bytes, read)) {
            damaged |= !isCutShort(in, read, at);
            read = (int) claimedEnd(in, at);
            int version = in.getInt(at + Long.BYTES);
            if (version != VERSION) {
                throw new MalformedException(
                        "%s has format version %d, and this release reads %d".formatted(path, version, VERSION));
            }
            ByteBuffer content = in.slice(at + HEAD, read - CHECKSUM - at - HEAD);
            facts.addAll(Wire.decode(Fact.Batch.class, content).facts());
            checksum = Arrays.copyOfRange(bytes, read - CHECKSUM, read);
        }
        damaged |= !isCutShort(in, read, in.limit());
        end += read;
        return facts;
    }

    /** Where the next whole frame begins, or else the limit. */
    private static int next(byte[] bytes, int from) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        for (int at = from; at + HEAD <= in.limit(); at++) {
            if (isHead(in, at) && claimedEnd(in, at) <= in.limit()) {
                int sum = (int) claimedEnd(in, at) - CHECKSUM;
                if (checksum(bytes, at, sum) == in.getInt(sum)) {
                    return at;
                }
            }
        }
        return in.limit();
    }

    /** Whether these bytes are none, or the start of a write that never finished and so was never acted on. */
    private static boolean isCutShort(ByteBuffer in, int from, int to) {
        return to - from < HEAD || (isHead(in, from) && claimedEnd(in, from) > to);
    }

    /** A changed length must not pass for a write that was cut short. */
    private static boolean isHead(ByteBuffer in, int at) {
        return in.getLong(at) == MARKER && in.getInt(at + LENGTH_AT) == ~in.getInt(at + LENGTH_AT + Integer.BYTES);
    }

    private static long claimedEnd(ByteBuffer in, int at) {
        return Integer.toUnsignedLong(in.getInt(at + LENGTH_AT)) + at + HEAD + CHECKSUM;
    }

    private static boolean has(RandomAccessFile file, Fact.Position at) throws IOException {
        return at.end() <= file.length()
                && Arrays.equals(at.checksum(), read(file, at.end() - at.checksum().length, at.end()));
    }

    private static byte[] read(RandomAccessFile file, long from, long to) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(to - from)];
        file.seek(from);
        file.readFully(bytes);
        return bytes;
    }

    private static int checksum(byte[] bytes, int from, int to) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue();
    }
}
