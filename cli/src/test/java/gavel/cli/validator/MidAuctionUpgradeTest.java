package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static gavel.cli.validator.ReleasesTest.CLOSE;
import static gavel.cli.validator.ReleasesTest.CLUSTER;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static gavel.cli.validator.ReleasesTest.RELEASES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import gavel.sheet.Sheet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An auction that is open at an upgrade keeps its bids and their ranks. {@link MidAuctionMaker} wrote each release's
 * disks, and the rows that the release itself made of them. Only commands are used here, so this holds whatever the
 * validators say to each other and however they store it.
 */
@ParameterizedClass
@MethodSource("releases")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MidAuctionUpgradeTest {
    static final String FOLDER = "mid-auction";
    static final List<String> VALIDATORS = List.of("validator-1", "validator-2", "validator-3", "validator-4");
    static final String[] CONFIGS = VALIDATORS.stream()
            .flatMap(name -> Stream.of("1/" + name + "/validator-0.json", "1/" + name + "/validator-1.json"))
            .toArray(String[]::new);
    static final List<String> LOTS = List.of("tied", "replaced", "withdrawn", "later", "last", "in-flight");
    static final List<String> ACKNOWLEDGED_LOTS = LOTS.subList(0, LOTS.size() - 1);
    static final String IN_FLIGHT = "lot,amount,reference\nin-flight,77,in-flight\n";

    private static final List<String> JUDGED =
            List.of("slot", "account", "amount", "deposit", "order", "replaces", "status");

    private final String release;

    @TempDir
    Path folder;

    private Administrator admin;

    MidAuctionUpgradeTest(String release) {
        this.release = release;
    }

    static List<String> releases() throws IOException {
        return ReleasesTest.releasesWith(FOLDER);
    }

    static String as(String trader) {
        return CLUSTER + " --account @" + trader;
    }

    /** The ports that the cluster once had may be someone else's now. */
    static void move(Path folder) {
        new ClusterFolder(folder.resolve("1")).move(Addresses.loopback());
    }

    @BeforeEach
    void copy() throws IOException {
        Folders.copy(RELEASES.resolve(release).resolve(FOLDER), folder);
        move(folder);
        admin = new Administrator(folder);
    }

    @AfterEach
    void stop() throws IOException {
        admin.close();
        assertThat(Folders.walk(folder)).noneMatch(path -> path.toString().contains(".damaged-"));
    }

    @Test
    void theOldBidsKeepTheirRanksAndBiddingGoesOnInANewAuction() throws Exception {
        admin.start(CONFIGS);
        eventually(() -> assertThat(admin.ok("exchange accounts --csv" + EXCHANGE))
                .contains("\nanna,8500.00,1500.00,0.00,", "\ndirk,8360.00,1500.00,140.00,"));
        Files.writeString(folder.resolve("ties.csv"), "lot,amount,reference\ntied,200,tied\nlast,150,last\n");
        if (ReleasesTest.predatesLines(release)) {
            for (String command : List.of("bid send @ties.csv", "bid replace later 290", "bid withdraw later")) {
                admin.refused(command + " --auction open" + as("cora"), 1, ReleasesTest.TAKES_NO_ENTRIES);
            }
        }
        ReleaseMaker.listForGood(folder, "next", "tied", "last");
        admin.ok("bid send @ties.csv --auction next" + as("anna"));
        admin.ok("bid send @ties.csv --auction next" + as("cora"));
        admin.ok("bid replace tied 190 --auction next" + as("anna"));
        admin.ok("bid withdraw tied --auction next" + as("cora"));

        admin.restartAt(CLOSE.minusSeconds(3), CONFIGS);
        assertThat(results())
                .contains("tied,sold,cora,200.00,0.00,4,", "last,sold,dirk,150.00,0.00,4,")
                .contains("replaced,sold,bert,250.00,0.00,3,", "withdrawn,sold,cora,120.00,0.00,3,")
                .contains("later,sold,bert,310.00,0.00,3,");
        for (String lot : ACKNOWLEDGED_LOTS) {
            assertThat(rowsNow(lot)).as(lot).isEqualTo(rowsThen(lot));
        }
        assertThat(admin.ok("auction results --wait --csv --auction next" + CLUSTER))
                .contains("tied,sold,anna,190.00,0.00,4,", "last,sold,anna,150.00,0.00,2,");

        admin.restartAt(Instant.now(), CONFIGS);
        assertAuditedWithEveryReceiptHonoured();
        assertThat(admin.ok("bid list --auction open" + as("cora"))).contains("won", "lost");
        // It had no receipt, so it counts only if some disk had its certificate. Its trader must be told which.
        boolean inFlightCounts = results().contains("in-flight,sold,emil,77.00,0.00,1,");
        Administrator.Ran emils = admin.gavel("bid list --csv --auction open" + as("emil"));
        assertThat(emils.text()).contains(inFlightCounts ? ",won," : ",excluded,");
        assertThat(emils.exit()).isEqualTo(inFlightCounts ? 0 : 1);
        eventually(() -> assertThat(admin.ok("exchange accounts --csv" + EXCHANGE))
                .contains("\nanna,9660.00,0.00,340.00,", "\nbert,9440.00,0.00,560.00,", "\ncora,9680.00,0.00,320.00,")
                .contains(
                        "\ndirk,9710.00,0.00,290.00,",
                        inFlightCounts ? "\nemil,9923.00,0.00,77.00," : "\nemil,10000.00,0.00,0.00,"));
    }

    @Test
    void itsBidsCanBeRepeatedChangedAndWithdrawnAndNoneDoubles() throws Exception {
        assumeFalse(ReleasesTest.predatesLines(release), "such a listing takes no entries");
        admin.start(CONFIGS);
        Files.writeString(folder.resolve("ties.csv"), "lot,amount,reference\ntied,200,tied\nlast,150,last\n");
        Files.writeString(folder.resolve("stale.csv"), "lot,amount,reference\nreplaced,300,replaced\n");
        Files.writeString(folder.resolve("flight.csv"), IN_FLIGHT);
        Files.writeString(folder.resolve("book.csv"), "lot,amount\nlast,150\n");
        assertThat(admin.ok("bid send @ties.csv --auction open" + as("cora"))).contains("2 had been given before");
        admin.refused("bid send @stale.csv --auction open" + as("anna"), 2, "replaced");
        admin.ok("bid replace replaced 260 --auction open" + as("anna"));
        admin.ok("bid withdraw later --auction open" + as("bert"));
        admin.ok("bid set @book.csv --auction open" + as("dirk"));
        admin.ok("bid send @flight.csv --auction open" + as("emil"));

        admin.restartAt(CLOSE.minusSeconds(3), CONFIGS);
        assertThat(results())
                .contains("tied,sold,cora,200.00,", "last,sold,dirk,150.00,", "replaced,sold,anna,260.00,")
                .contains("later,sold,cora,305.00,", "in-flight,sold,emil,77.00,");
        assertThat(LOTS.stream()
                        .map(lot -> rowsNow(lot).stream()
                                .filter(row -> row.matches(".* (won|lost)"))
                                .count()))
                .containsExactly(3L, 2L, 1L, 1L, 4L, 1L);
    }

    @Test
    void itCanBeCancelledWhichFreesItsDeposits() throws Exception {
        admin.start(CONFIGS);
        admin.ok("exchange cancel open --reason Upgrade" + EXCHANGE);
        eventually(() -> assertThat(admin.ok("exchange accounts --csv" + EXCHANGE))
                .contains("\nanna,10000.00,0.00,0.00,", "\ndirk,9860.00,0.00,140.00,"));
    }

    @Test
    void afterAPostponementItsBidsArePlacedAgainOrTheTraderIsToldToSendThem() throws Exception {
        admin.start(CONFIGS);
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve\n" + String.join(",0\n", LOTS) + ",0\n");
        admin.ok("exchange postpone @lots.csv --name open --reason Upgrade --close +1h --earlier" + EXCHANGE);
        String again = "bid again --auction open" + as("anna");
        if (ReleasesTest.predatesLines(release)) {
            admin.refused(again, 1, "not carried over");
        } else {
            assertThat(admin.ok(again)).contains("acknowledged");
        }
    }

    @Test
    void aQuorumThatIsUpgradedOnlyAfterTheCloseOpensTheSameRows() throws Exception {
        admin.restartAt(CLOSE.plusSeconds(60), Arrays.copyOfRange(CONFIGS, 2, CONFIGS.length));
        assertThat(results()).contains("tied,sold,cora,200.00,0.00,4,", "later,sold,bert,310.00,0.00,3,");
        for (String lot : ACKNOWLEDGED_LOTS) {
            assertThat(rowsNow(lot)).as(lot).isEqualTo(rowsThen(lot));
        }

        admin.restartAt(Instant.now(), CONFIGS);
        assertAuditedWithEveryReceiptHonoured();
    }

    @Test
    void theSettledAuctionIsStillAuditedAndTheCancelledOneStaysSealed() throws Exception {
        assertThat(admin.ok("audit @export" + CLUSTER)).contains("1 of 1 sold", "140.00 charged", "PASSED");
        admin.restartAt(CLOSE, CONFIGS);
        results();

        admin.restartAt(Instant.now(), CONFIGS);
        admin.ok("audit export settled --out @settled" + EXCHANGE);
        assertThat(admin.ok("audit @settled" + CLUSTER)).isEqualTo(admin.ok("audit @export" + CLUSTER));
        Administrator.Ran cancelled = admin.gavel("bid list --auction cancelled" + as("anna"));
        assertThat(cancelled.text()).contains("cancelled (Storm)");
        assertThat(cancelled.exit()).isOne();
        admin.refused("auction rows north --auction cancelled" + CLUSTER, 1, "cancelled");
        admin.refused("audit export cancelled --out @cancelled" + EXCHANGE, 1, "its bids stay sealed");
    }

    private String results() {
        return admin.ok("auction results --wait --csv --auction open" + CLUSTER);
    }

    private void assertAuditedWithEveryReceiptHonoured() throws IOException {
        admin.ok("audit export open --out @open" + EXCHANGE);
        admin.ok("audit @export --chain @audits.json" + CLUSTER);
        assertThat(admin.ok("audit @open --chain @audits.json" + CLUSTER)).endsWith("PASSED\n");
        assertThat(Folders.walk(folder).stream().filter(file -> file.toString().endsWith(".receipt")))
                .hasSize(15)
                .allSatisfy(receipt -> assertThat(admin.ok("audit receipt " + receipt + " @open" + CLUSTER))
                        .matches("(?s)(COUNTED:.*Status +(won|lost|applied)|OVERRIDDEN:.*Status +withdrawn)\\s*"));
    }

    private List<String> rowsThen(String lot) {
        return layout().read(folder.resolve(lot + ".rows")).rows();
    }

    private List<String> rowsNow(String lot) {
        String csv = admin.ok("auction rows " + lot + " --csv --auction open" + CLUSTER);
        return layout().read(lot, csv.getBytes(StandardCharsets.UTF_8)).rows();
    }

    private static Sheet.Layout<String> layout() {
        return new Sheet.Layout<>(
                JUDGED,
                List.of(),
                List.of("stamp", "auction", "version"),
                row -> JUDGED.stream()
                        .map(column -> row.text(column, Function.identity()).orElse("-"))
                        .collect(Collectors.joining(" ")));
    }
}
