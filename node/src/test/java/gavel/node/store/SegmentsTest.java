package gavel.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Odd rows are large and go to the segments, three to a file. Even ones go to the ring. Closing flushes nothing. */
class SegmentsTest {
    private static final int LARGE = 400_000;

    @TempDir
    Path folder;

    @Test
    void everyRowComesBackThroughManyCrashesAndNoLargeOneIsWrittenTwice() throws IOException {
        Random random = new Random(1);
        int rows = 0;
        for (int start = 0; start < 12; start++) {
            try (Database database = open()) {
                assertThat(database.lostWrites()).isFalse();
                for (int more = random.nextInt(9); more > 0; more--) {
                    write(database, rows++, random.nextBoolean());
                }
                assertThat(rows(database))
                        .isEqualTo(IntStream.range(0, rows).boxed().toList());
            }
        }
        assertThat(files(Segments.SUFFIX)).hasSize(Math.ceilDiv(rows / 2, 3));
        assertThat(files(".blob")).isEmpty();
    }

    @Test
    void aTornRecordEndsTheLogAndItsPlaceIsUsedAgain() throws IOException {
        byte[] synced;
        try (Database database = open()) {
            IntStream.range(0, 3).forEach(row -> write(database, row, true));
            synced = Files.readAllBytes(folder.resolve(WriteLog.SYNCED_FILE));
            write(database, 3, true);
        }
        Files.write(folder.resolve(WriteLog.SYNCED_FILE), synced);
        cut(1, LARGE * 3 / 2);
        try (Database database = open()) {
            assertThat(database.lostWrites()).isFalse();
            assertThat(rows(database)).containsExactly(0, 1, 2);
            write(database, 5, true);
        }
        try (Database database = open()) {
            assertThat(rows(database)).containsExactly(0, 1, 2, 5);
        }
    }

    @Test
    void damageThatAReplayMeetsIsNoticedAndNothingBeyondItComesBack() throws IOException {
        fill(5);
        spoil(1, LARGE * 3 / 2);
        for (boolean first : List.of(true, false)) {
            try (Database database = open()) {
                assertThat(rows(database)).containsExactly(0, 1, 2);
                assertThat(database.lostWrites()).isEqualTo(first);
            }
        }
    }

    @Test
    void aReadFindsAChangedByteAndMarksTheStore() throws IOException {
        fill(5);
        open().close();
        spoil(1, LARGE / 2);
        try (Database database = open()) {
            assertDamaged(() -> database.get(key(1)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aStartFindsASegmentThatIsCutOrGone(int number) throws IOException {
        fill(9);
        open().close();
        cut(number, LARGE / 2);
        assertDamaged(this::open);
        Files.delete(segment(number));
        assertDamaged(this::open);
    }

    @Test
    void aCompactionFreesTheSegmentsAndKeepsWhatWasNotDeleted() throws IOException {
        fill(9);
        try (Database database = open()) {
            database.write(List.of(new Database.Delete(key(1)), new Database.Delete(key(5))), true);
            database.compact();
            assertThat(files(Segments.SUFFIX)).isEmpty();
            write(database, 9, true);
        }
        try (Database database = open()) {
            assertThat(rows(database)).containsExactly(0, 2, 3, 4, 6, 7, 8, 9);
        }
    }

    @Test
    void aCompactionThatStopsHalfWayHasFreedTheSegmentsThatItCopied() throws IOException {
        fill(18);
        open().close();
        byte[] third = Files.readAllBytes(segment(3));
        spoil(3, LARGE * 3 / 2);
        try (Database database = open()) {
            assertDamaged(database::compact);
        }
        assertThat(files(Segments.SUFFIX)).containsExactly(segment(3));

        Files.write(segment(3), third);
        try (Database database = open()) {
            database.compact();
            assertThat(files(Segments.SUFFIX)).isEmpty();
            assertThat(rows(database)).isEqualTo(IntStream.range(0, 18).boxed().toList());
        }
    }

    @Test
    void aCompactionKeepsRowsWhoseNeighboursAreInOtherSegments() throws IOException {
        try (Database database = open()) {
            IntStream.range(0, 20).forEach(i -> write(database, i * 7 % 20, true));
            database.compact();
        }
        assertThat(files(Segments.SUFFIX)).isEmpty();
        try (Database database = open()) {
            assertThat(rows(database)).isEqualTo(IntStream.range(0, 20).boxed().toList());
        }
    }

    @Test
    void aCompactionLosesNothingThatIsReadOrWrittenMeanwhile() {
        fill(10);
        AtomicInteger rows = new AtomicInteger(10);
        try (Database database = open()) {
            List<byte[]> read = new ArrayList<>();
            // The scan goes on with pointers into segments that are gone.
            database.scan(new byte[1], (_, value) -> {
                if (read.isEmpty()) {
                    database.compactUntil(() -> {
                        write(database, rows.getAndIncrement(), true);
                        return false;
                    });
                }
                read.add(value);
            });
            assertThat(segment(1)).doesNotExist();
            assertThat(IntStream.range(0, 10)).allMatch(row -> Arrays.equals(read.get(row), value(row)));
            assertThat(database.compactUntil(() -> true)).isFalse();
        }
        try (Database database = open()) {
            assertThat(rows(database))
                    .isEqualTo(IntStream.range(0, rows.get()).boxed().toList());
        }
    }

    private Database open() {
        return new Database(folder, 2 << 20, _ -> {});
    }

    private void fill(int rows) {
        try (Database database = open()) {
            IntStream.range(0, rows).forEach(row -> write(database, row, true));
        }
    }

    private void assertDamaged(ThrowingCallable use) {
        assertThatThrownBy(use)
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.damage()).isTrue());
        assertThat(folder.resolve(Database.DAMAGE_MARK)).exists();
    }

    private void cut(int segment, int length) throws IOException {
        try (var file = new RandomAccessFile(segment(segment).toFile(), "rw")) {
            file.setLength(length);
        }
    }

    private void spoil(int segment, int offset) throws IOException {
        try (var file = new RandomAccessFile(segment(segment).toFile(), "rw")) {
            file.seek(offset);
            file.writeLong(0);
        }
    }

    private Path segment(int number) {
        return folder.resolve(number + Segments.SUFFIX);
    }

    private List<Path> files(String suffix) throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }

    private static void write(Database database, int row, boolean sync) {
        database.write(List.of(new Database.Append(key(row), value(row))), sync);
    }

    /** It fails if one has another value than was written. */
    private static List<Integer> rows(Database database) {
        List<Integer> rows = new ArrayList<>();
        database.scan(new byte[1], (key, value) -> {
            rows.add(ByteBuffer.wrap(key).getInt());
            assertThat(Arrays.mismatch(value, value(rows.getLast()))).isNegative();
        });
        return rows;
    }

    private static byte[] value(int row) {
        byte[] value = new byte[row % 2 == 1 ? LARGE : 36];
        new Random(row).nextBytes(value);
        return value;
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
