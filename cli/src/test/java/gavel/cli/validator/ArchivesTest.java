package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static gavel.cli.validator.ReleasesTest.CLUSTER;
import static gavel.cli.validator.ReleasesTest.CONFIGS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Gavel;
import gavel.core.host.Table;
import gavel.node.Maintenance;
import gavel.node.NodeConfig;
import gavel.node.store.Database;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives beside damage and refills that were cut short. All three stores have archived monday and hold tuesday. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchivesTest {
    private static final String ARCHIVE = "validator archive --to @shelf --keep 0 @";
    private static final String UNARCHIVE = "validator unarchive @" + CONFIGS[0] + " ";

    @TempDir
    Path folder;

    private Administrator admin;
    private Path store;

    @BeforeEach
    void copy() throws IOException {
        Folders.copy(ReleasesTest.RELEASES.resolve("1.2.0"), folder);
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
        store = folder.resolve("1/validator-1/data/shard-0/epoch-1");
        admin = new Administrator(folder);
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"opening.finished", "page-root"})
    void aStoreWithPartOfAnAuctionNeitherReplacesItsFileNorClaimsToHaveItBack(String lacking) throws IOException {
        admin.ok(ARCHIVE + CONFIGS[0]);
        Path file = Folders.walk(folder.resolve("shelf")).getLast();
        byte[] whole = Files.readAllBytes(file);
        admin.ok(UNARCHIVE + file);
        admin.ok(UNARCHIVE + file);
        lose(lacking);

        admin.refused(ARCHIVE + CONFIGS[0], 1, "does not hold all of tuesday yet");
        assertThat(file).hasBinaryContent(whole);
        admin.refused(UNARCHIVE + file, 1, "cannot take tuesday back yet");
    }

    @Test
    void aCancelledAuctionsFileKeepsTheBidsThatANewDiskLacksAndBringsThemBack() throws Exception {
        admin.start(CONFIGS[0], CONFIGS[1]);
        admin.ok("exchange cancel open --reason storm" + ReleasesTest.EXCHANGE);
        // A start catches up with the log, and stores it.
        admin.restartAt(Instant.now(), CONFIGS[0], CONFIGS[1]);
        admin.stop(CONFIGS[0], CONFIGS[1]);
        admin.ok(ARCHIVE + CONFIGS[0]);
        Path file = Folders.walk(folder.resolve("shelf")).stream()
                .filter(path -> path.getFileName().toString().startsWith("open-"))
                .findFirst()
                .orElseThrow();
        List<String> keys = keysIn(file);
        assertThat(keys).anyMatch(name -> name.startsWith(HexFormat.of().formatHex(key("batch"))));

        lose("archived");
        admin.ok(UNARCHIVE + file);
        try (Database database = new Database(store)) {
            assertThat(keys)
                    .allMatch(
                            name -> database.get(HexFormat.of().parseHex(name)).isPresent());
        }

        lose("batch");
        try (Maintenance stopped = new Maintenance(NodeConfig.read(folder.resolve(CONFIGS[0])))) {
            assertThat(stopped.archive(stopped.archivable().getLast(), folder.resolve("shelf")))
                    .isEqualTo(file);
        }
        assertThat(keysIn(file)).isEqualTo(keys);
    }

    @Test
    void aProcessThatHasRecoveredDeletesADamagedStoreOnlyIfARefillNeedsItsRoom() throws Exception {
        Path damaged = Files.createDirectory(store.resolveSibling("epoch-1.damaged-1"));
        try (var sparse = new RandomAccessFile(damaged.resolve("1.sst").toFile(), "rw")) {
            sparse.setLength(2 * Files.getFileStore(damaged).getUsableSpace());
        }
        admin.start(CONFIGS);
        admin.stop(CONFIGS[0]);
        assertThat(damaged).exists();

        Folders.delete(store);
        admin.start(CONFIGS[0]);
        eventually(() -> assertThat(damaged).doesNotExist());
    }

    @Test
    void aDamagedFileKeepsOnlyItsOwnAuctionInTheStore() throws IOException {
        admin.ok(UNARCHIVE + "@monday.zip");
        admin.ok(ARCHIVE + CONFIGS[0]);
        List<Path> files = Folders.walk(folder.resolve("shelf")).stream()
                .filter(Files::isRegularFile)
                .sorted()
                .toList();
        files.forEach(file -> admin.ok(UNARCHIVE + file));
        Files.writeString(files.getFirst(), "no archive");

        Administrator.Ran ran = admin.gavel(ARCHIVE + CONFIGS[0]);
        assertThat(ran.text()).contains(files.getFirst() + " is damaged", "tuesday is now in");
        assertThat(ran.exit()).isEqualTo(2);
        assertThat(files.getFirst()).hasContent("no archive");

        Files.delete(files.getFirst());
        assertThat(admin.ok(ARCHIVE + CONFIGS[0])).contains("monday is now in").doesNotContain("tuesday");
    }

    @Test
    void aCommandThatFailsHalfWayNamesWhatItHasMoved() throws IOException {
        admin.ok(ARCHIVE + CONFIGS[0]);
        Path file = Folders.walk(folder.resolve("shelf")).getLast();
        admin.refused(UNARCHIVE + file + " @missing.zip", 2, "tuesday is in the store");
    }

    @Test
    void runningProcessesArchiveAnAuctionAndTakeItBack() throws Exception {
        admin.start(CONFIGS);
        String rows = "auction rows north --auction tuesday" + CLUSTER;
        admin.ok(ARCHIVE + CONFIGS[0]);
        Path file = Folders.walk(folder.resolve("shelf")).getLast();
        admin.ok(ARCHIVE + CONFIGS[1]);
        admin.ok(ARCHIVE + CONFIGS[2]);
        admin.refused(rows, 1, "archived");
        String export = "audit export tuesday --out @tuesday" + ReleasesTest.EXCHANGE;
        admin.refused(export, 1, "archived");

        admin.ok(UNARCHIVE + file);
        admin.ok(export);
        assertThat(admin.ok(rows)).contains("150.25");
        List<String> keys = keysIn(file);
        admin.stop(CONFIGS);
        admin.ok(ARCHIVE + CONFIGS[0]);
        assertThat(keysIn(file)).isEqualTo(keys);
    }

    @Test
    void anotherProcessesRunningStoreIsRefusedAndTheArchiveStays() throws Exception {
        admin.ok(ARCHIVE + CONFIGS[0]);
        Path file = Folders.walk(folder.resolve("shelf")).getLast();
        byte[] own = Files.readAllBytes(file);
        admin.start(CONFIGS[1], CONFIGS[2]);
        Folders.delete(store);
        Files.createSymbolicLink(store, folder.resolve("1/validator-2/data/shard-0/epoch-1"));

        admin.refused(ARCHIVE + CONFIGS[0], 2, "holds the data of validator 2");
        admin.refused(UNARCHIVE + file, 2, "holds the data of validator 2");
        assertThat(file).hasBinaryContent(own);
    }

    @ParameterizedTest
    @ValueSource(strings = {"public", "confidential"})
    void whoWasChargedForMegawattsIsStillToldOnceTheyAreArchived(String disclosure) throws Exception {
        admin.start(CONFIGS);
        Files.writeString(folder.resolve("lots.csv"), "lot,quantity,deposit,reserve\ncable,100,20,0.20\n");
        admin.ok("exchange list @lots.csv --name power --close +1h --disclosure " + disclosure + ReleasesTest.EXCHANGE);
        admin.ok("bid place cable 1 --quantity 5 --auction power" + ReleasesTest.ANNA);
        admin.restartAt(Instant.now().plus(Duration.ofHours(2)), CONFIGS);
        String settlement = "exchange settlement --csv --auction power" + ReleasesTest.EXCHANGE;
        String winnings = "account winnings --csv --auction power" + ReleasesTest.ANNA;
        String before = admin.ok(settlement) + admin.ok(winnings);
        assertThat(before).contains("anna,1,1.00", "cable");
        for (String config : CONFIGS) {
            eventually(() -> assertThat(admin.ok(ARCHIVE + config)).contains("power"));
        }
        Folders.delete(folder.resolve("anna/auctions"));
        assertThat(admin.ok(settlement) + admin.ok(winnings)).isEqualTo(before);

        // As 4.0.0 leaves a store.
        admin.stop(CONFIGS);
        for (String config : CONFIGS) {
            store = folder.resolve(config).resolveSibling("data/shard-0/epoch-1");
            List.of("archived-with-rows", "page", "page-index", "page-root").forEach(this::lose);
        }
        admin.restartAt(Instant.now().plus(Duration.ofHours(3)), CONFIGS);
        admin.refused(settlement, 1, "archived");
        admin.refused(winnings, 1, "archived");
        for (String config : CONFIGS) {
            admin.ok(ARCHIVE + config);
        }
        assertThat(admin.ok(settlement) + admin.ok(winnings)).isEqualTo(before);
    }

    @Test
    void aRunningProcessArchivesNothingNearAClose() throws Exception {
        admin.start(CONFIGS);
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve\nnorth,1\n");
        admin.ok("exchange list @lots.csv --name soon --close +4m" + ReleasesTest.EXCHANGE);
        admin.restartAt(Instant.now(), CONFIGS);
        admin.refused(ARCHIVE + CONFIGS[0], 1, "an auction is near its close");
    }

    @Test
    void aDamagedStoreIsRefusedAndNotTakenForAnEmptyOne() throws IOException {
        Files.delete(store.resolve("CURRENT"));
        admin.refused(ARCHIVE + CONFIGS[0], 1, "CURRENT file is gone");
        admin.refused(UNARCHIVE + "@monday.zip", 1, "CURRENT file is gone");
    }

    @Test
    void aChangedKeyIsFoundThoughNoChecksumCoversIt() throws IOException {
        Path file = folder.resolve("monday.zip");
        String table = HexFormat.of().formatHex(key("page-index"));
        String other = HexFormat.of().formatHex(key("page-indey"));
        Files.writeString(file, Files.readString(file, ISO_8859_1).replaceFirst(table, other), ISO_8859_1);
        admin.refused(UNARCHIVE + file, 2, "monday.zip is damaged");
    }

    @Test
    void aProcessThatLacksOnlyRowsWhichItsPeersHaveArchivedBecomesReady() throws Exception {
        lose("page-root");
        startOnceThePeersHaveArchived();
        admin.refused("auction rows north --auction tuesday" + CLUSTER, 1, "archived");
    }

    @Test
    void aProcessThatLacksOnlyTheResultKeepsItsRows() throws Exception {
        lose("result");
        startOnceThePeersHaveArchived();
        assertThat(admin.ok("auction rows north --auction tuesday" + CLUSTER)).contains("150.25");
    }

    /** In a JVM of its own, since this one may have the library already. */
    @Test
    void aTemporaryFolderThatCannotBeWrittenIsNamedWithoutAStackTrace() throws Exception {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + folder.resolve("none"),
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                Gavel.class.getName()));
        command.addAll(List.of((ARCHIVE + CONFIGS[0]).replace("@", "").split(" ")));
        Process gavel = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        assertThat(gavel.inputReader().readAllAsString())
                .contains("gavel: cannot unpack RocksDB's library into " + folder.resolve("none"))
                .doesNotContain("\tat ");
        assertThat(gavel.waitFor()).isEqualTo(1);
    }

    private void startOnceThePeersHaveArchived() throws Exception {
        admin.ok(ARCHIVE + CONFIGS[1]);
        admin.ok(ARCHIVE + CONFIGS[2]);
        admin.start(CONFIGS);
    }

    /** Leaves the first store as a crash does that comes before this table's write. */
    private void lose(String table) {
        try (Database database = new Database(store)) {
            database.write(
                    Stream.of(table, "refill-checked")
                            .map(name -> new Database.Delete(key(name)))
                            .toList(),
                    true);
        }
    }

    private static List<String> keysIn(Path archive) throws IOException {
        try (ZipFile zip = new ZipFile(archive.toFile())) {
            return zip.stream()
                    .map(ZipEntry::getName)
                    .filter(name -> !name.equals("manifest.json"))
                    .toList();
        }
    }

    private static byte[] key(String table) {
        return new Table<>(table, byte[].class).key();
    }
}
