package gavel.node.store;

import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksMemEnv;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;

/** One RocksDB database, tuned for large values that are written once. Every method blocks, and suits any thread. */
public final class Database implements AutoCloseable {
    /** Left in a folder when a read meets damage, so that the next start sets the folder aside. */
    static final String DAMAGE_MARK = "DAMAGED";

    /** Other errors name the lock file too, such as those of a disk that has become read-only. */
    private static final Pattern HELD = Pattern.compile("^(While lock file|lock hold by current process)");

    public sealed interface Change {}

    public record Put(byte[] key, byte[] value) implements Change {}

    public record Delete(byte[] prefix) implements Change {}

    private interface Use<T> {
        T run() throws RocksDBException, IOException;
    }

    private static boolean loaded;

    private final Path folder;
    private final @Nullable Env memory;
    private final Options options;
    private final RocksDB rocks;
    /** Native code would crash the process if it were called after the close. */
    private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

    // A database in memory has neither.
    private @Nullable WriteLog log;
    private @Nullable LoggedWriter writer;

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
            this.writer = use("open", () -> new LoggedWriter(rocks, opened));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private Database(Path folder, @Nullable Env memory) {
        this.folder = folder;
        this.memory = memory;
        this.options = options();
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
        loadLibrary();
        return new Database(Path.of("/memory"), new RocksMemEnv(Env.getDefault()));
    }

    public Path folder() {
        return folder;
    }

    /** Whether writes that had been synced were gone at the opening. What is here is still a prefix of the writes. */
    boolean lostWrites() {
        return writer != null && writer.lostWrites();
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

    /** Applies all the changes or none. */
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
            try (WriteBatch batch = new WriteBatch()) {
                for (Change change : changes) {
                    switch (change) {
                        case Put(byte[] key, byte[] value) -> batch.put(key, value);
                        case Delete(byte[] prefix) -> batch.deleteRange(prefix, end(prefix));
                    }
                }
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

    public Optional<byte[]> get(byte[] key) {
        return read(() -> Optional.ofNullable(rocks.get(key)));
    }

    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        scan(prefix, end(prefix), visitor);
    }

    void scan(byte[] from, byte[] to, BiConsumer<byte[], byte[]> visitor) {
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

    /** The first key that is not before {@code from}. */
    Optional<byte[]> firstKey(byte[] from) {
        return read(() -> {
            try (RocksIterator rows = rocks.newIterator()) {
                rows.seek(from);
                rows.status();
                return rows.isValid() ? Optional.of(rows.key()) : Optional.empty();
            }
        });
    }

    /** Rewrites every file, blobs included, without what was deleted. It is too slow for a running process. */
    public void compact() {
        use("compact", () -> {
            rocks.setOptions(MutableColumnFamilyOptions.builder()
                    .setEnableBlobGarbageCollection(true)
                    .setBlobGarbageCollectionAgeCutoff(1)
                    .build());
            try (CompactRangeOptions how = new CompactRangeOptions()
                    .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
                rocks.compactRange(rocks.getDefaultColumnFamily(), null, null, how);
            }
            return true;
        });
    }

    @Override
    public void close() {
        lifetime.writeLock().lock();
        try {
            closed = true;
            rocks.close();
            options.close();
            if (memory != null) {
                memory.close();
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
        boolean damage = cause instanceof RocksDBException e
                && e.getStatus() != null
                && (e.getStatus().getCode() == Status.Code.Corruption
                        || String.valueOf(e.getMessage()).contains("No such file or directory"));
        String why = HELD.matcher(String.valueOf(cause.getMessage())).find()
                ? "another process has it open"
                : cause instanceof RocksDBException ? cause.getMessage() : cause.toString();
        return new StoreException("cannot " + verb + " the store in " + folder + ": " + why, damage, cause);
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

    private static Options options() {
        loadLibrary();
        return new Options()
                .setCreateIfMissing(true)
                // Only a store of format 1 has anything in RocksDB's own log, whose tail a power cut may have torn.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                // Batches go to blob files, which compaction never rewrites. Ciphertexts do not compress.
                .setEnableBlobFiles(true)
                .setMinBlobSize(2 << 10)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                // A restart scans the batches, and without the kernel's read-ahead it waits for the disk once for each.
                .setAdviseRandomOnOpen(false)
                .setWriteBufferSize(16 << 20)
                .setMaxWriteBufferNumber(8)
                .setLevel0FileNumCompactionTrigger(8)
                .setLevel0SlowdownWritesTrigger(200)
                .setLevel0StopWritesTrigger(400)
                // Without direct writes, a vote's sync would otherwise queue behind the writing out of a whole file.
                .setBytesPerSync(1 << 20)
                .setMemtableMaxRangeDeletions(1_000)
                .setMaxOpenFiles(512)
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockSize(16 << 10))
                .setAvoidFlushDuringShutdown(true)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
    }

    /** RocksDB deletes its 17 MB temporary copy only at a clean exit, so every crash would leave one behind. */
    private static synchronized void loadLibrary() {
        if (loaded) {
            return;
        }
        try {
            Path folder = Files.createTempDirectory("gavel-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
                RocksDB.loadLibrary();
            } finally {
                try (Stream<Path> files = Files.list(folder)) {
                    for (Path file : files.toList()) {
                        Files.delete(file);
                    }
                }
                Files.delete(folder);
            }
            loaded = true;
        } catch (IOException e) {
            throw new StoreException(
                    "cannot unpack RocksDB's library into " + System.getProperty("java.io.tmpdir") + ": " + e,
                    false,
                    e);
        } catch (UnsatisfiedLinkError e) {
            throw new StoreException(
                    "cannot load RocksDB's library (%s). If nothing may run from %s, name another folder with -Djava.io.tmpdir in GAVEL_JAVA_OPTS"
                            .formatted(e.getMessage(), System.getProperty("java.io.tmpdir")),
                    false,
                    e);
        }
    }
}
