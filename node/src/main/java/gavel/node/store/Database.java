package gavel.node.store;

import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import gavel.wire.Tag;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksMemEnv;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** One RocksDB database with its write-ahead log. Every method blocks, and suits any thread. */
public final class Database implements StoreAccess {
    /** Left in a folder when a read meets damage, so that the next start sets the folder aside. */
    static final String DAMAGE_MARK = "DAMAGED";

    /** Other errors name the lock file too, such as those of a disk that has become read-only. */
    private static final Pattern HELD = Pattern.compile("^(While lock file|lock hold by current process)");

    /** A sync that extends a file costs more than one in the ring, which a second copy of less than this does not. */
    private static final int WORTH_A_SEGMENT_BYTES = 128 << 10;

    public sealed interface Change {}

    @Tag(1)
    public record Put(byte[] key, byte[] value) implements Change {}

    /** A put whose value may be left in the {@link Segments}, where only {@link #compact} frees its room. */
    @Tag(2)
    public record Append(byte[] key, byte[] value) implements Change {}

    @Tag(3)
    public record Delete(byte[] prefix) implements Change {}

    private interface Use<T> {
        T run() throws RocksDBException, IOException;
    }

    interface Visitor {
        void accept(byte[] key, byte[] stored) throws IOException;
    }

    private final Path folder;
    private final @Nullable Env memory;
    private final Options options;
    private final RocksDB rocks;
    /** Native code would crash the process if it were called after the close. */
    private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

    // A database in memory has none of these.
    private @Nullable WriteLog log;
    private @Nullable Segments segments;
    private @Nullable LoggedWriter writer;

    private volatile boolean closing;
    private boolean closed;

    /** Opens the database in {@code folder}, or makes one. Only one process can have it open. */
    public Database(Path folder) {
        this(folder, WriteLog.STANDARD_BYTES, _ -> {});
    }

    /** @param check sees what is in the tables before the log is touched, and throws to refuse the database */
    Database(Path folder, long logBytes, Consumer<Database> check) {
        this(folder, null);
        try {
            check.accept(this);
            WriteLog opened = use("open", () -> new WriteLog(folder, logBytes));
            this.log = opened;
            Segments kept = new Segments(folder, logBytes / 2);
            this.segments = kept;
            this.writer = use("open", () -> new LoggedWriter(rocks, opened, kept));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private Database(Path folder, @Nullable Env memory) {
        this.folder = folder;
        this.memory = memory;
        this.options = RocksSetup.options();
        try {
            if (memory == null) {
                DurableFiles.createFolder(folder);
                options.setUseDirectIoForFlushAndCompaction(DirectWrites.workIn(folder));
            } else {
                options.setEnv(memory);
            }
            this.rocks = RocksDB.open(options, folder.toString());
        } catch (RocksDBException | IOException e) {
            options.close();
            throw failure("open", e);
        }
    }

    /** An empty database that touches no disk, and is gone once it is closed. */
    public static Database inMemory() {
        RocksSetup.loadLibrary();
        return new Database(Path.of("/memory"), new RocksMemEnv(Env.getDefault()));
    }

    public Path folder() {
        return folder;
    }

    /** Whether writes that had been synced were gone at the opening. What is here is still a prefix of the writes. */
    boolean lostWrites() {
        return writer != null && writer.lostWrites();
    }

    /** It tells who has bid. A command may have made it under any umask, and some files are never made again. */
    void shutOthersOut() {
        use("protect", () -> Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------")));
    }

    /** Waits until every write is in the tables. */
    void flush() {
        use("write to", () -> {
            if (writer != null) {
                writer.flush();
            }
            return true;
        });
    }

    /** Opening looks at 16 tables and no blob file, so it would miss the loss of any other until a read needed it. */
    void requireEveryFile() {
        use("open", () -> {
            // A compaction could otherwise delete a file between the listing and the look.
            rocks.disableFileDeletions();
            try {
                for (String file : rocks.getLiveFiles(false).files) {
                    if ((file.endsWith(".sst") || file.endsWith(".blob")) && !Presence.exists(Path.of(folder + file))) {
                        throw new RocksDBException(file + " is gone", new Status(Status.Code.Corruption, null, null));
                    }
                }
            } finally {
                rocks.enableFileDeletions();
            }
            return true;
        });
    }

    /**
     * RocksDB keeps for good a blob file that a crash or a full disk cut short, and a compaction's may take all the
     * room there was. Each opening starts a MANIFEST, so a file that is being written now has a higher number.
     */
    void deleteStrayBlobs() {
        List<String> live = use("open", () -> rocks.getLiveFiles(false).files);
        Set<Long> numbers = live.stream()
                .filter(name -> name.endsWith(".blob"))
                .map(Database::number)
                .collect(Collectors.toSet());
        long manifest = live.stream()
                .filter(name -> name.contains("MANIFEST"))
                .mapToLong(Database::number)
                .min()
                .orElse(0);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "[0-9]*.blob")) {
            for (Path file : files) {
                long number = number(String.valueOf(file.getFileName()));
                if (number < manifest && !numbers.contains(number)) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (IOException e) {
            throw failure("open", e);
        }
    }

    @Override
    public void write(List<? extends Change> changes, boolean sync) {
        write(changes, sync ? () -> {} : null);
    }

    /** Grows the write-ahead log by one step towards its full size. Returns false if it is there. */
    boolean growLog() {
        return use("write to", () -> writer != null && writer.growLog());
    }

    /** @param onDurable null if no sync is wanted. It runs straight after the sync, and reads see the changes by then */
    void write(List<? extends Change> changes, @Nullable Runnable onDurable) {
        use("write to", () -> {
            List<byte[]> appended = new ArrayList<>();
            for (Change change : changes) {
                if (change instanceof Append append) {
                    appended.add(append.value());
                }
            }
            if (writer != null && Records.lengthOf(appended) >= WORTH_A_SEGMENT_BYTES) {
                writer.append(appended, (batch, pointers) -> fill(batch, changes, pointers.iterator()), onDurable);
                return true;
            }
            try (WriteBatch batch = new WriteBatch()) {
                fill(batch, changes, appended.iterator());
                if (writer == null) {
                    LoggedWriter.apply(rocks, batch);
                    Optional.ofNullable(onDurable).ifPresent(Runnable::run);
                } else {
                    writer.write(batch, onDurable);
                }
            }
            return true;
        });
    }

    /** @param appended what RocksDB gets for each {@link Append} */
    private static void fill(WriteBatch batch, List<? extends Change> changes, Iterator<byte[]> appended)
            throws RocksDBException {
        for (Change change : changes) {
            switch (change) {
                case Put(byte[] key, byte[] value) -> batch.put(key, value);
                case Append(byte[] key, byte[] _) -> batch.put(key, appended.next());
                case Delete(byte[] prefix) -> batch.deleteRange(prefix, end(prefix));
            }
        }
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return read(() -> {
            byte[] stored = rocks.get(key);
            return stored == null ? Optional.empty() : valueOf(key, stored);
        });
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        scan(prefix, end(prefix), visitor);
    }

    void scan(byte[] from, byte[] to, BiConsumer<byte[], byte[]> visitor) {
        scanStored(from, to, (key, stored) -> valueOf(key, stored).ifPresent(value -> visitor.accept(key, value)));
    }

    private Optional<byte[]> valueOf(byte[] key, byte[] stored) throws IOException {
        if (writer == null) {
            return Optional.of(stored);
        }
        try {
            return Optional.of(writer.valueOf(stored));
        } catch (Segments.DamageException e) {
            if (isStoredAs(key, stored)) {
                throw e;
            }
            // A compaction has emptied the segment since the pointer was read.
            return get(key);
        }
    }

    private boolean isStoredAs(byte[] key, byte[] stored) {
        return read(() -> Arrays.equals(rocks.get(key), stored));
    }

    void scanStored(byte[] from, byte[] to, Visitor visitor) {
        read(() -> {
            try (Slice end = new Slice(to);
                    ReadOptions how = new ReadOptions().setIterateUpperBound(end);
                    RocksIterator rows = rocks.newIterator(how)) {
                for (rows.seek(from); rows.isValid(); rows.next()) {
                    visitor.accept(rows.key(), rows.value());
                }
                rows.status();
            }
            return true;
        });
    }

    @Override
    public Optional<byte[]> firstKey(byte[] from) {
        return firstKey(from, end(new byte[0]));
    }

    Optional<byte[]> firstKey(byte[] from, byte[] to) {
        return read(() -> {
            try (Slice end = new Slice(to);
                    ReadOptions how = new ReadOptions().setIterateUpperBound(end);
                    RocksIterator rows = rocks.newIterator(how)) {
                rows.seek(from);
                rows.status();
                return rows.isValid() ? Optional.of(rows.key()) : Optional.empty();
            }
        });
    }

    @Override
    public void compact() {
        compactUntil(() -> false);
    }

    /** Returns false if it had to stop. What it has freed stays free. */
    boolean compactUntil(BooleanSupplier mustStop) {
        return use(
                "compact",
                () -> writer == null
                        || new Compaction(this, rocks, writer, () -> closing || mustStop.getAsBoolean()).run());
    }

    @Override
    public void close() {
        closing = true;
        lifetime.writeLock().lock();
        try {
            closed = true;
            rocks.close();
            options.close();
            if (memory != null) {
                memory.close();
            }
            if (segments != null) {
                segments.close();
            }
            if (log != null) {
                log.close();
            }
        } catch (IOException e) {
            throw failure("close", e);
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    /** The number in the name of one of RocksDB's files. They count up across all kinds. */
    private static long number(String name) {
        return Long.parseLong(name.replaceAll("[^0-9]", ""));
    }

    private <T> T read(Use<T> reading) {
        return use("read", () -> {
            if (writer != null) {
                writer.applySynced();
            }
            return reading.run();
        });
    }

    private <T> T use(String verb, Use<T> use) {
        lifetime.readLock().lock();
        try {
            if (closed) {
                throw new IllegalStateException("the store in " + folder + " is closed");
            }
            return use.run();
        } catch (RocksDBException | IOException e) {
            StoreException failure = failure(verb, e);
            if (failure.damage() && memory == null) {
                DurableFiles.write(folder.resolve(DAMAGE_MARK), (e + "\n").getBytes(StandardCharsets.UTF_8));
            }
            throw failure;
        } finally {
            lifetime.readLock().unlock();
        }
    }

    private StoreException failure(String verb, Exception cause) {
        boolean held = HELD.matcher(String.valueOf(cause.getMessage())).find();
        boolean damage = cause instanceof Segments.DamageException
                || (cause instanceof RocksDBException e
                        && e.getStatus() != null
                        && (e.getStatus().getCode() == Status.Code.Corruption || (!held && isManifestGone())));
        String why = held
                ? "another process has it open"
                : cause instanceof RocksDBException ? cause.getMessage() : cause.toString();
        return new StoreException("cannot " + verb + " the store in " + folder + ": " + why, damage, cause);
    }

    /** RocksDB says so only in the system's words, which follow the host's language. */
    private boolean isManifestGone() {
        try {
            return Files.notExists(
                    folder.resolve(Files.readString(folder.resolve("CURRENT")).strip()));
        } catch (IOException | InvalidPathException _) {
            return false;
        }
    }

    /** The first key after this one. */
    static byte[] after(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** The first key after all that start with {@code prefix}. No key starts with the byte 0xff. */
    static byte[] end(byte[] prefix) {
        int length = prefix.length;
        while (length > 0 && prefix[length - 1] == -1) {
            length--;
        }
        if (length == 0) {
            return new byte[] {-1};
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }
}
