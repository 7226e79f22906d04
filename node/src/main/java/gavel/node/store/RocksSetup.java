package gavel.node.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;

/** Loads RocksDB's library, and tunes it for large values that are written once. */
public final class RocksSetup {
    private static boolean loaded;

    private RocksSetup() {}

    static Options options() {
        loadLibrary();
        return new Options()
                .setCreateIfMissing(true)
                // Only a store of format 1 has anything in RocksDB's own log, whose tail a power cut may have torn.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                // Large values go to blob files, which compaction never rewrites. Ciphertexts do not compress.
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
    public static synchronized void loadLibrary() {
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
