package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.Maintenance;
import gavel.node.NodeConfig;
import gavel.protocol.bid.Entries;
import gavel.protocol.file.Json;
import gavel.protocol.ledger.Ended;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every release must open the files of every earlier one. If this fails, raise the format's version and go on reading
 * the old one: never make a release's files again. {@link ReleaseMaker} wrote them, and shows what they hold.
 */
@ParameterizedClass
@MethodSource("releases")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasesTest {
    static final Path RELEASES = Path.of("src/test/releases");
    static final List<String> VALIDATORS = List.of("validator-1", "validator-2", "validator-3");
    static final String[] CONFIGS =
            VALIDATORS.stream().map(name -> "1/" + name + "/validator-0.json").toArray(String[]::new);
    static final List<String> SETTLED = List.of("monday", "tuesday");
    static final String CLUSTER = " --cluster @1/validator-1/cluster.json";
    static final String EXCHANGE = CLUSTER + " --key @exchange.key";
    static final String ANNA = CLUSTER + " --account @anna";

    /** Of the auctions that are left open. It is reached by setting the validators' clocks. */
    static final Instant CLOSE = Instant.parse("2199-01-01T00:00:00Z");

    static final String TAKES_NO_ENTRIES = "before 4.0.0";

    /** One for each of the ten entries of a settled auction, however often it was sent. */
    private static final String ROWS = " 2 withdrawn, 1 applied, 1 won, 6 lost\n";

    private final String release;

    @TempDir
    Path folder;

    private Administrator admin;

    ReleasesTest(String release) {
        this.release = release;
    }

    static List<String> releases() throws IOException {
        try (Stream<Path> folders = Files.list(RELEASES)) {
            return folders.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    static List<String> releasesWith(String folder) throws IOException {
        return releases().stream()
                .filter(release -> Files.exists(RELEASES.resolve(release).resolve(folder)))
                .toList();
    }

    static boolean predatesLines(String release) {
        return release.matches("[123]\\..*");
    }

    @BeforeEach
    void copy() throws IOException {
        Folders.copy(RELEASES.resolve(release), folder);
        admin = new Administrator(folder);
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void itsExportPassesTheAuditAndCountsItsReceipt() throws IOException {
        assertThat(admin.ok("audit @export" + CLUSTER)).contains(cutOf("export"), ROWS, "1 of 2 sold", "PASSED");
        assertThat(admin.ok("audit receipt @receipt.json @export" + CLUSTER)).contains("COUNTED", "150.25");
    }

    @Test
    void itsExportReadsAsTables() {
        assertThat(admin.ok("audit rows @export --csv" + CLUSTER))
                .hasLineCount(11)
                .contains(",anna,150.25,");
        assertThat(admin.ok("audit orders @export --csv" + CLUSTER)).contains(",Credit,applied,");
    }

    @Test
    void itsRosterMemberFileAndKeyBackupAreRead() {
        assertThat(admin.ok("validator fingerprint @roster.json"))
                .contains(admin.ok("validator fingerprint @1/validator-1/validator-1.member.json"));
        assertThat(admin.ok("validator restore @backup.json --keys @restored --passphrase-file @passphrase"))
                .contains(new ClusterFolder(folder.resolve("1")).cluster().id().toString());
    }

    @Test
    void itsClusterStartsWithAllThatItHeldAndGoesOn() throws Exception {
        // The ports that it once had may be someone else's now.
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
        // Each alone, because a running process would replace a store that it could not read from its peers.
        for (String config : CONFIGS) {
            try (Maintenance store = new Maintenance(NodeConfig.read(folder.resolve(config)))) {
                assertThat(store.archivable()).extracting(Ended::name).containsExactly("tuesday");
            }
        }
        admin.ok("validator unarchive @" + CONFIGS[0] + " @monday.zip");
        admin.start(CONFIGS);

        for (String auction : SETTLED) {
            assertThat(admin.ok("auction results --csv --auction " + auction + CLUSTER))
                    .contains("north,sold,anna,150.25,100.00,3,");
            // Only one validator has monday's bids, so no quorum can say that the folder lacks none.
            // From 3.0.0 on, the folder has a note that one said so before they were archived.
            boolean uncompared = auction.equals("monday") && release.matches("[12]\\..*");
            Administrator.Ran list = admin.gavel("bid list --auction " + auction + ANNA);
            assertThat(list.text()).contains("won", "withdrawn");
            assertThat(list.notes().contains("archived")).isEqualTo(uncompared);
            assertThat(list.exit()).isEqualTo(uncompared ? 1 : 0);
            admin.ok("audit export " + auction + " --out @" + auction + EXCHANGE);
            assertThat(admin.ok("audit @" + auction + " --chain @audits.json" + CLUSTER))
                    .contains(cutOf(auction), ROWS)
                    .endsWith("PASSED\n");
        }
        admin.refused("audit @tuesday" + CLUSTER, 3, "the audit of monday would prove");
        String start = Json.mapper()
                .readTree(admin.gavel("audit @tuesday --json" + CLUSTER).text())
                .findValue("startsFrom")
                .asText();
        assertThat(admin.ok("audit @tuesday --trust " + start + CLUSTER)).contains("PASSED ON TRUST");
        eventually(() ->
                assertThat(admin.ok("exchange accounts --csv" + EXCHANGE)).contains("\nanna,6199.50,3500.00,300.50,"));
        assertThat(admin.ok("bid list --auction open" + ANNA)).contains("150.25", "acknowledged", "replaced");
        if (predatesLines(release)) {
            admin.refused("bid replace a 160 --auction open" + ANNA, 1, TAKES_NO_ENTRIES);
            admin.refused("exchange withdraw-lots open north" + EXCHANGE, 1, "before 4.0.0");
        }
        ReleaseMaker.listForGood(folder, "next", "north");
        admin.ok("bid place north 170 --auction next" + ANNA);
        admin.ok("bid replace north 160 --auction next" + ANNA);

        admin.restartAt(CLOSE, CONFIGS);
        assertThat(admin.ok("auction results --wait --csv --auction open" + CLUSTER))
                .contains("north,sold,anna,150.25,0.00,3,", "south,sold,anna,30.00,0.00,7,");
        assertThat(admin.ok("auction results --wait --csv --auction next" + CLUSTER))
                .contains("north,sold,anna,160.00,0.00,2,");
        assertThat(Folders.walk(folder)).noneMatch(path -> path.toString().contains(".damaged-"));
    }

    /** A cut also has a spare copy of each entry that a slow answer made the client send to a second validator. */
    private String cutOf(String export) throws IOException {
        long entries = 0;
        for (Path file : Folders.walk(folder.resolve(export))) {
            if (file.toString().endsWith(".entries")) {
                entries += new Entries(Files.readAllBytes(file)).count();
            }
        }
        return " " + entries + " entries in ";
    }
}
