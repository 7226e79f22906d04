package gavel.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a crash or damage takes from the log, a database keeps a prefix of its writes. Closing flushes nothing. */
class PrefixTest {
    private static final int BLOCK = 4 << 10;
    private static final int LARGE = 10_000;

    @TempDir
    Path folder;

    private long logBytes = WriteLog.STANDARD_BYTES;

    /** The disk may have taken any of the blocks written since the last sync, and not the others. */
    @Test
    void aPowerCutKeepsAPrefixWithEverySyncedWriteAndIsNoLoss() throws IOException {
        Random random = new Random(1);
        int kept = 0;
        int cutShort = 0;
        for (int cut = 0; cut < 25; cut++) {
            byte[] synced;
            try (Database database = open()) {
                write(database, kept, kept + 3, true);
                synced = Files.readAllBytes(log());
                write(database, kept + 3, kept + 9, false);
            }
            byte[] disk = Files.readAllBytes(log());
            byte[] before = Arrays.copyOf(synced, disk.length);
            for (int at = 0; at < disk.length; at += BLOCK) {
                if (random.nextInt(10) == 0) {
                    System.arraycopy(before, at, disk, at, BLOCK);
                }
            }
            Files.write(log(), disk);
            try (Database database = open()) {
                int found = prefix(database);
                assertThat(found).isBetween(kept + 3, kept + 9);
                assertThat(database.lostWrites()).isFalse();
                cutShort += found < kept + 9 ? 1 : 0;
                kept = found;
            }
        }
        assertThat(cutShort).isGreaterThan(10);
    }

    @Test
    void whatLayBeyondADamagedRecordNeverComesBack() throws IOException {
        try (Database database = open()) {
            for (int row = 0; row < 10; row++) {
                database.write(List.of(new Database.Put(key(row), new byte[1])), true);
            }
        }
        // Each record is one block, so the one that each start writes lands exactly on the damaged one.
        try (var log = new RandomAccessFile(log().toFile(), "rw")) {
            log.seek(5L * BLOCK + 30);
            log.writeLong(-1);
        }
        assertOpensWith(4, true);
        assertOpensWith(4, false);
    }

    @Test
    void aCutLogIsNoticed() throws IOException {
        fill(10);
        try (var log = new RandomAccessFile(log().toFile(), "rw")) {
            log.setLength((1 + 7 * 3L) * BLOCK);
        }
        assertOpensWith(7, true);
    }

    @Test
    void aDeletedLogIsNoticedAndTheTablesAreKept() throws IOException {
        fill(10);
        try (Database database = open()) {
            write(database, 10, 12, true);
        }
        Files.delete(log());
        Files.delete(folder.resolve(WriteLog.SYNCED_FILE));
        assertOpensWith(10, true);
    }

    @Test
    void tablesThatAManifestLostAreMadeAgainFromTheLog() throws IOException {
        fill(10);
        try (Database database = open()) {
            write(database, 10, 12, true);
        }
        cutManifest();
        assertOpensWith(12, false);
    }

    @Test
    void tablesThatAManifestLostLeaveNoHoleWhenTheLogHasMovedOn(@TempDir Path spares) throws IOException {
        logBytes = 16 * BLOCK;
        fill(3);
        open().close();
        Path manifest;
        long length;
        try (Database database = open()) {
            manifest = manifest();
            length = Files.size(manifest);
            copyTables(folder, spares);
            write(database, 3, 15, true);
        }
        // A compaction may have finished meanwhile, and deleted tables that the shorter manifest names.
        copyTables(spares, folder);
        try (var cut = new RandomAccessFile(manifest.toFile(), "rw")) {
            cut.setLength(length);
        }
        assertOpensWith(3, true);
    }

    @Test
    void goingRoundTheLogOverwritesNothingThatTheTablesLack() throws IOException {
        logBytes = 16 * BLOCK;
        Random random = new Random(2);
        int rows = 0;
        for (int start = 0; start < 20; start++) {
            try (Database database = open()) {
                assertThat(prefix(database)).isEqualTo(rows);
                assertThat(database.lostWrites()).isFalse();
                for (int more = random.nextInt(30); more > 0; more--) {
                    int bytes = random.nextInt(random.nextInt(5) == 0 ? 20 * BLOCK : 2 * BLOCK);
                    database.write(List.of(new Database.Put(key(rows++), new byte[bytes])), false);
                }
            }
        }
        assertThat(Files.size(log())).isLessThan(2 << 20);
    }

    private Database open() {
        return new Database(folder, logBytes, _ -> {});
    }

    private void fill(int rows) {
        try (Database database = open()) {
            write(database, 0, rows, true);
        }
    }

    private void assertOpensWith(int rows, boolean lostWrites) {
        try (Database database = open()) {
            assertThat(prefix(database)).isEqualTo(rows);
            assertThat(database.lostWrites()).isEqualTo(lostWrites);
        }
    }

    private static void copyTables(Path from, Path to) throws IOException {
        try (var tables = Files.newDirectoryStream(from, "*.{sst,blob}")) {
            for (Path table : tables) {
                Files.copy(table, to.resolve(table.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private void cutManifest() throws IOException {
        try (var cut = new RandomAccessFile(manifest().toFile(), "rw")) {
            cut.setLength(cut.length() - 20);
        }
    }

    private Path manifest() throws IOException {
        return folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    }

    private Path log() {
        return folder.resolve(WriteLog.FILE);
    }

    /** Each row takes three blocks of the log. */
    private static void write(Database database, int from, int to, boolean sync) {
        for (int row = from; row < to; row++) {
            byte[] value = new byte[LARGE];
            new Random(row).nextBytes(value);
            database.write(List.of(new Database.Put(key(row), value)), sync);
        }
    }

    /** How many rows there are. It fails if one is missing before the last. */
    private static int prefix(Database database) {
        List<Integer> rows = new ArrayList<>();
        database.scan(new byte[1], (key, _) -> rows.add(ByteBuffer.wrap(key).getInt()));
        assertThat(rows).isEqualTo(IntStream.range(0, rows.size()).boxed().toList());
        return rows.size();
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
