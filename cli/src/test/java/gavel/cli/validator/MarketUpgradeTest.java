package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static gavel.cli.validator.MidAuctionUpgradeTest.as;
import static gavel.cli.validator.ReleasesTest.CLOSE;
import static gavel.cli.validator.ReleasesTest.CLUSTER;
import static gavel.cli.validator.ReleasesTest.RELEASES;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.file.Passphrases;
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
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What releases store from 6.0.0 on: the exchange's keys and drafts, pins, changes of capacity, direct instructions, books for a
 * border, a firm's users and encrypted keys. {@link MarketMaker} wrote it.
 */
@Isolated
@ParameterizedClass
@MethodSource("releases")
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MarketUpgradeTest {
    static final String FOLDER = "market";
    static final String[] CONFIGS = ReleasesTest.VALIDATORS.stream()
            .flatMap(name -> Stream.of("1/" + name + "/validator-0.json", "1/" + name + "/validator-1.json"))
            .toArray(String[]::new);

    private final String release;

    @TempDir
    Path folder;

    private Administrator admin;

    MarketUpgradeTest(String release) {
        this.release = release;
    }

    static List<String> releases() throws IOException {
        return ReleasesTest.releasesWith(FOLDER);
    }

    static String by(String key) {
        return CLUSTER + " --key @" + key + ".key";
    }

    @BeforeEach
    void start() throws Exception {
        Folders.copy(RELEASES.resolve(release).resolve(FOLDER), folder);
        MidAuctionUpgradeTest.move(folder);
        admin = new Administrator(folder);
        admin.start(CONFIGS);
    }

    @AfterEach
    void stop() throws IOException {
        System.clearProperty(Passphrases.PROPERTY);
        admin.close();
        assertThat(Folders.walk(folder)).noneMatch(path -> path.toString().contains(".damaged-"));
    }

    @Test
    void everyKeyKeepsItsRightsAndAHalfSignedDraftCanBeFinished() {
        admin.refused("exchange cancel open --reason Theft" + by("stolen"), 1, "revoked");
        admin.refused("exchange cancel open --reason Theft" + by("exchange"), 1, "replaced");
        admin.refused("exchange cancel open --reason Theft" + by("teller-1"), 1, "lacks the role");
        admin.refused("exchange send @payout.order" + CLUSTER, 1, "two keys");
        admin.ok("exchange sign @payout.order --key @teller-2.key");
        admin.ok("exchange send @payout.order" + CLUSTER);

        assertThat(admin.ok("exchange keys" + CLUSTER)).contains("2 of its 3 keys", "two signatures");
        assertThat(admin.ok("exchange accounts --csv" + by("operations")))
                .contains("\nanna,8900.00,", "\nbert,9950.00,");
        assertThat(admin.ok("firm users --account @anna")).containsPattern("rita +trade +N");
        assertThat(admin.ok("firm log --account @anna")).contains("rita");
    }

    @Test
    void aCurtailedAuctionIsCutFurtherAndAnAmendedOneClosesAtItsNewOffer() throws Exception {
        assertThat(admin.ok("audit @export" + CLUSTER)).contains("with 150.00 refunded", "PASSED");
        Files.writeString(folder.resolve("offers.csv"), "lot,offered_mw\nnorth,15\n");
        // A listing waits for the new rules.
        Files.writeString(folder.resolve("next.csv"), "lot,reserve,deposit\nnorth,1,1\n");
        admin.ok("exchange list @next.csv --name next --close +1h" + by("operations"));
        admin.ok("exchange cancel next --reason Trial" + by("operations"));
        admin.refused("exchange curtail monday @offers.csv" + by("operations"), 1, "two keys");
        admin.ok("exchange two-signatures off --draft @off.order" + CLUSTER);
        List.of("a", "b").forEach(key -> admin.ok("exchange sign @off.order --key @" + key + ".key"));
        admin.ok("exchange send @off.order" + CLUSTER);
        assertThat(admin.ok("exchange curtail monday @offers.csv" + by("operations")))
                .contains("refunded 75.00");
        admin.refused("bid list --auction open" + as("bert"), 2, "GAVEL_PASSPHRASE_FILE");
        System.setProperty(Passphrases.PROPERTY, folder.resolve("passphrase").toString());
        admin.ok("bid put north 7 --quantity 30 --auction open" + as("bert"));
        assertThat(admin.ok("bid list --auction open" + as("anna"))).contains("2 acknowledged");

        admin.restartAt(CLOSE, CONFIGS);
        assertThat(admin.ok("auction results --wait --csv --auction open" + CLUSTER))
                .containsPattern("north,sold,,7.00,0.00,\\d+,50,70,50,")
                .containsPattern("south,sold,,0.00,0.00,\\d+,100,10,10,");

        admin.restartAt(Instant.now(), CONFIGS);
        for (String auction : List.of("monday", "open")) {
            admin.ok("audit export " + auction + " --out @" + auction + by("operations"));
            assertThat(admin.ok("audit @" + auction + " --chain @audits.json" + CLUSTER))
                    .endsWith("PASSED\n");
        }
        eventually(() -> assertThat(admin.ok("exchange accounts --csv" + by("operations")))
                .contains("\nanna,9670.00,", "\nbert,9905.00,"));
    }
}
