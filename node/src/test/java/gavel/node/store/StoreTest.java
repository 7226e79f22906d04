package gavel.node.store;

import static gavel.node.LocalRoster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.core.host.Archived;
import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.crypto.dkg.Ceremony;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

class StoreTest {
    private static final Peer SELF = new Peer(1, 0);
    private static final int LARGE = 10_000;

    @TempDir
    Path folder;

    private Cluster cluster;
    private DataFolder data;
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    @BeforeEach
    void makeCluster() {
        Random random = new Random(1);
        var keys = List.of(SigningKey.generate(random), SigningKey.generate(random));
        cluster = new Cluster(
                LocalRoster.create(folder, 2, 2, 1).roster(),
                Ceremony.runInMemory(Digest.ZERO, 2, keys, random).getFirst().key());
        data = new DataFolder(folder.resolve("data"));
    }

    @Test
    void runsActionsInOrderOnceTheirWritesCanBeRead() throws Exception {
        Queue<Integer> synced = new ConcurrentLinkedQueue<>();
        try (DiskStore store = open()) {
            for (int i = 0; i < 250; i++) {
                int number = i;
                store.put(key(1, number), new byte[number % 10 == 0 ? 3 << 20 : 10]);
                store.afterSync(() -> synced.add(store.get(key(1, number)).isPresent() ? number : -1));
            }
            await("all are synced", () -> synced.size() == 250);
        }
        assertThat(synced)
                .containsExactlyElementsOf(IntStream.range(0, 250).boxed().toList());
        try (DiskStore store = open()) {
            assertThat(lastBytes(store, 1)).hasSize(250).isSorted();
        }
    }

    @Test
    void preparingTheLogBetweenWritesLosesNone() throws Exception {
        int rows = 0;
        try (DiskStore store = open()) {
            store.prepareLog();
            for (; rows < 5 || Files.size(file(WriteLog.FILE)) < 8 << 20; rows++) {
                store.put(key(1, rows), new byte[LARGE]);
                sync(store);
                Thread.sleep(100);
            }
        }
        try (DiskStore store = open()) {
            assertThat(lastBytes(store, 1)).hasSize(rows).hasSizeLessThan(200);
        }
    }

    @Test
    void aPrefixCoversExactlyItsKeys() throws Exception {
        try (DiskStore store = open()) {
            for (int table : new int[] {254, 255}) {
                IntStream.of(0, 127, 128, 255).forEach(row -> store.put(key(table, row), new byte[1]));
            }
            store.put(new byte[] {1}, new byte[1]);
            store.delete(new byte[] {0, (byte) 255});
            store.put(key(255, 7), new byte[1]);
            sync(store);
            assertThat(lastBytes(store, 254)).containsExactly(0, 127, 128, 255);
            assertThat(lastBytes(store, 255)).containsExactly(7);
            assertThat(store.get(new byte[] {1})).isPresent();
        }
    }

    @Test
    void aScanLeavesOutItsGaps() throws Exception {
        try (DiskStore store = open()) {
            IntStream.range(0, 8).forEach(row -> store.put(key(1, row), new byte[] {(byte) row}));
            store.put(key(2, 0), new byte[] {9});
            sync(store);
            List<Integer> seen = new ArrayList<>();
            store.scanAround(
                    new byte[] {0, 1},
                    List.of(new Store.Gap(key(1, 0), key(1, 2)), new Store.Gap(key(1, 4), key(1, 7))),
                    (_, value) -> seen.add((int) value[0]));
            assertThat(seen).containsExactly(2, 3, 7);
        }
    }

    @Test
    void scratchMemoryIsZeroedAndApartAndLeavesNoFile() {
        try (DiskStore store = open()) {
            var pages = IntStream.range(0, 10)
                    .mapToObj(page -> store.scratch(100_000).put(99_999, page))
                    .toList();
            assertThat(IntStream.range(0, 10))
                    .allMatch(page ->
                            pages.get(page).get(0) == 0 && pages.get(page).get(99_999) == page);
            assertThat(data.store(cluster).resolve("scratch")).doesNotExist();
        }
    }

    @Test
    void theWordsOfAnErrorDoNotDecideWhetherItIsDamage(@TempDir Path other) {
        Path store = other.resolve("No such file or directory");
        try (Database _ = new Database(store)) {
            assertThatThrownBy(() -> new Database(store))
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.damage()).isFalse());
        }
    }

    @Test
    void aDamagedStoreRefillsInLittleMoreThanTheRoomThatItHad() throws Exception {
        fill();
        long hadBytes = PathUtils.sizeOfDirectory(data.path());
        Files.delete(file("CURRENT"));
        open().close();
        DamagedCopies damaged = new DamagedCopies(data.store(cluster));
        damaged.makeRoom(hadBytes + 2 * StoreSocket.SPARE_BYTES);
        assertThat(count(data.path())).as("with room for both").isEqualTo(2);

        damaged.makeRoom(hadBytes / 2);
        fill();
        assertThat(PathUtils.sizeOfDirectory(data.path())).isLessThan(hadBytes * 3 / 2);
    }

    @Test
    void openingAStoreShutsOtherUsersOutOfIt() throws Exception {
        open().close();
        Path store = data.store(cluster);
        var ownerOnly = PosixFilePermissions.fromString("rwx------");
        assertThat(Files.getPosixFilePermissions(store)).isEqualTo(ownerOnly);
        Files.setPosixFilePermissions(store, PosixFilePermissions.fromString("rwxr-xr-x"));
        open().close();
        assertThat(Files.getPosixFilePermissions(store)).isEqualTo(ownerOnly);
    }

    @Test
    void aStoreThatCannotBeOpenedIsSetAside() throws Exception {
        for (String lost : List.of("CURRENT", "MANIFEST", ".sst", ".blob")) {
            fill();
            open().close();
            Files.delete(file(
                    lost.equals("MANIFEST") ? Files.readString(file("CURRENT")).strip() : lost));
            assertComesBackEmpty();
        }
    }

    @Test
    void anyOfManyTablesIsMissedAtTheStart() throws Exception {
        int tables = 24;
        for (int lost = 0; lost < tables; lost += 3) {
            open().close();
            try (Options smallTables = new Options().setTargetFileSizeBase(1);
                    RocksDB rocks =
                            RocksDB.open(smallTables, data.store(cluster).toString())) {
                // Keys on both sides of the store's own, so that the compaction rewrites the table.
                rocks.put(new byte[] {(byte) 255}, new byte[0]);
                for (int row = 0; row < 2 * tables; row++) {
                    rocks.put(key(1, row), new byte[LARGE]);
                }
                rocks.compactRange();
            }
            assertThat(files(".sst")).hasSizeGreaterThanOrEqualTo(tables);
            Files.delete(files(".sst").get(lost));
            assertComesBackEmpty();
        }
    }

    /** A link to itself fails every look at it, even for root. */
    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", ".sst", ".blob"})
    void aFileThatCannotBeLookedAtIsNotTakenForGone(String ending) throws Exception {
        fill();
        open().close();
        Path file = file(ending);
        Path kept = Files.move(file, folder.resolve("kept"));
        Files.createSymbolicLink(file, file);
        assertThatThrownBy(() -> open().close()).hasMessageContaining("symbolic links");

        Files.delete(file);
        Files.move(kept, file);
        try (DiskStore store = open()) {
            assertThat(lastBytes(store, 1)).hasSize(10);
        }
    }

    @Test
    void aFileThatACompactionDeletesMeanwhileIsNotLost() {
        try (Database database = data.open(cluster, SELF)) {
            CompletableFuture<Void> compactions = CompletableFuture.runAsync(() -> {
                for (int round = 0; round < 150; round++) {
                    database.write(List.of(new Database.Put(key(1, 0), new byte[LARGE])), false);
                    database.compact();
                }
            });
            while (!compactions.isDone()) {
                database.requireEveryFile();
            }
            compactions.join();
        }
    }

    @Test
    void aBlobFileThatAFullDiskCutShortGivesItsRoomBack() throws Exception {
        fill();
        open().close();
        byte[] half = Arrays.copyOf(Files.readAllBytes(file(".blob")), LARGE);
        Path stray = Files.write(data.store(cluster).resolve("000900.blob"), half);
        try (DiskStore store = open()) {
            assertThat(stray).doesNotExist();
            assertThat(lastBytes(store, 1)).hasSize(10);
        }
    }

    @Test
    void aStoreOfTheVersionBeforeIsRaisedSoThatItsReleaseRefusesIt() throws Exception {
        fill();
        byte[] key = "owner".getBytes(US_ASCII);
        String owner;
        try (Database database = data.open(cluster, SELF)) {
            owner = new String(database.get(key).orElseThrow(), US_ASCII);
            byte[] earlier = owner.replaceFirst("(\"version\" ?:) 4", "$1 3").getBytes(US_ASCII);
            assertThat(earlier).asString(US_ASCII).isNotEqualTo(owner);
            database.write(List.of(new Database.Put(key, earlier)), true);
            database.flush();
        }
        try (Database database = data.open(cluster, SELF)) {
            assertThat(database.get(key).orElseThrow()).asString(US_ASCII).isEqualTo(owner);
        }
    }

    @Test
    void aStoreOfALaterVersionIsRefused() throws Exception {
        fill();
        try (Database database = data.open(cluster, SELF)) {
            byte[] key = "owner".getBytes(US_ASCII);
            String owner = new String(database.get(key).orElseThrow(), US_ASCII);
            assertThat(owner).containsPattern("\"version\" ?: 4");
            byte[] later = owner.replaceFirst("(\"version\" ?:) 4", "$1 5").getBytes(US_ASCII);
            database.write(List.of(new Database.Put(key, later)), true);
            database.flush();
        }
        byte[] log = Files.readAllBytes(file(WriteLog.FILE));
        assertThatThrownBy(this::open).hasMessageContaining("has format version 5");
        assertThat(file(WriteLog.FILE)).hasBinaryContent(log);
    }

    /** A small archive fails as it is closed, and a large one in an entry. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3 << 20})
    @EnabledOnOs(OS.LINUX)
    void aFullArchiveDiskIsNotTakenForTheStores(int bytes) {
        try (Database database = data.open(cluster, SELF)) {
            byte[] key = new Table<>("batch", byte[].class).key(Digest.ZERO);
            database.write(List.of(new Database.Put(key, new byte[bytes])), false);
            Archive archive = new Archive(database, DataFolder.Owner.of(cluster, SELF));
            assertThatThrownBy(() -> archive.write(Digest.ZERO, "monday", Path.of("/dev/full")))
                    .hasMessageStartingWith("cannot write /dev/full: ");
        }
    }

    /** A running process may copy a cancelled auction from its peers after such a command has failed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveBackThatWasCutShortIsUndoneUnlessTheAuctionHasComeBackSince(boolean isBack) {
        byte[] key = new Table<>("batch", byte[].class).key(Digest.ZERO);
        try (Database database = data.open(cluster, SELF)) {
            Archive archive = new Archive(database, DataFolder.Owner.of(cluster, SELF));
            database.write(List.of(new Database.Put(Archived.TABLE.key(Digest.ZERO), new byte[1])), false);
            assertThatThrownBy(() -> archive.moveIn(data.store(cluster).resolve("gone.zip"), Digest.ZERO))
                    .hasMessageContaining("gone.zip");
            database.write(List.of(new Database.Put(key, new byte[1])), true);
            if (isBack) {
                database.write(List.of(new Database.Delete(Archived.TABLE.key(Digest.ZERO))), true);
            }
        }
        try (Database database = data.open(cluster, SELF)) {
            assertThat(database.get(key).isPresent()).isEqualTo(isBack);
        }
    }

    @Test
    void aLockFileThatCannotBeMadeIsNotTakenForAnotherProcess() throws Exception {
        fill();
        Files.delete(file("LOCK"));
        Files.createDirectory(data.store(cluster).resolve("LOCK"));
        assertThatThrownBy(this::open).hasMessageContaining("Is a directory");
    }

    @Test
    void damageFoundByAReadStopsTheStoreAndSetsItAside() throws Exception {
        fill();
        open().close();
        try (var blobs = new RandomAccessFile(file(".blob").toFile(), "rw")) {
            blobs.seek(LARGE / 2);
            blobs.write(1);
        }
        List<String> ran = new ArrayList<>();
        try (DiskStore store = open()) {
            assertThatThrownBy(() -> store.get(key(1, 0))).isInstanceOf(StoreException.class);
            store.afterSync(() -> ran.add("a vote"));
        }
        assertThat(ran).isEmpty();
        assertThat(failures).singleElement().matches(failure -> ((StoreException) failure).damage());
        assertComesBackEmpty();
    }

    @Test
    void refusesAnotherOwnerAndASecondProcessAndTouchesNothing() throws Exception {
        fill();
        assertThatThrownBy(() -> data.open(cluster, new Peer(2, 0)))
                .hasMessageContaining("holds the data of validator 1, shard 0");
        try (DiskStore store = open()) {
            assertThatThrownBy(this::open).hasMessageContaining("another process has it open");
            assertThat(lastBytes(store, 1)).hasSize(10);
        }
    }

    @Test
    void anotherOwnersStoreIsNotSetAsideForALostBlobFile() throws Exception {
        fill();
        open().close();
        Files.delete(file(".blob"));
        assertThatThrownBy(() -> data.open(cluster, new Peer(2, 0)).close())
                .hasMessageContaining("holds the data of validator 1, shard 0");
        assertThat(count(data.path())).isOne();
    }

    @Test
    void aCommitThatDoesNotEndStallsTheStoreUntilItDoes() throws Exception {
        AtomicLong clockNs = new AtomicLong();
        Semaphore syncing = new Semaphore(0);
        Semaphore disk = new Semaphore(0);
        LongConsumer slowly = _ -> {
            syncing.release();
            disk.acquireUninterruptibly();
        };
        try (DiskStore store =
                new DiskStore(data.open(cluster, SELF), Runnable::run, failures::add, slowly, clockNs::get)) {
            try {
                clockNs.addAndGet(Duration.ofHours(1).toNanos());
                assertThat(store.isStalled()).as("idle").isFalse();
                store.probe();
                syncing.acquire();
                clockNs.addAndGet(Duration.ofSeconds(9).toNanos());
                assertThat(store.isStalled()).isFalse();
                clockNs.addAndGet(Duration.ofSeconds(2).toNanos());
                assertThat(store.isStalled()).isTrue();
            } finally {
                disk.release(10);
            }
            store.put(key(1, 1), new byte[1]);
            sync(store);
            assertThat(store.isStalled()).isFalse();
            assertThat(lastBytes(store, 1)).containsExactly(1);
        }
    }

    private void assertComesBackEmpty() throws IOException {
        long before = count(data.path());
        try (DiskStore store = open()) {
            assertThat(lastBytes(store, 1)).isEmpty();
        }
        assertThat(count(data.path())).isEqualTo(before + 1);
    }

    private DiskStore open() {
        return new DiskStore(data.open(cluster, SELF), Runnable::run, failures::add, _ -> {});
    }

    private void fill() throws InterruptedException {
        try (DiskStore store = open()) {
            for (int row = 0; row < 10; row++) {
                store.put(key(1, row), new byte[LARGE]);
                sync(store);
            }
        }
    }

    private Path file(String ending) throws IOException {
        return files(ending).getLast();
    }

    private List<Path> files(String ending) throws IOException {
        try (Stream<Path> files = Files.list(data.store(cluster))) {
            return files.filter(file -> file.toString().endsWith(ending))
                    .sorted()
                    .toList();
        }
    }

    private static long count(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.count();
        }
    }

    private static void sync(DiskStore store) throws InterruptedException {
        Queue<Boolean> done = new ConcurrentLinkedQueue<>();
        store.afterSync(() -> done.add(true));
        await("a sync", () -> !done.isEmpty());
    }

    private static List<Integer> lastBytes(DiskStore store, int table) {
        List<Integer> rows = new ArrayList<>();
        store.scan(new byte[] {0, (byte) table}, (key, _) -> rows.add(Byte.toUnsignedInt(key[2])));
        return rows;
    }

    private static byte[] key(int table, int row) {
        return new byte[] {0, (byte) table, (byte) row};
    }
}
