package gavel.cli.validator;

import static gavel.cli.validator.MidAuctionUpgradeTest.CONFIGS;
import static gavel.cli.validator.MidAuctionUpgradeTest.LOTS;
import static gavel.cli.validator.MidAuctionUpgradeTest.as;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The outboxes in {@code src/test/outage} are those of 5.0.0's open auction, after that release's command was given these with no
 * validator running:
 *
 * <pre>
 * anna: bid replace replaced 50
 *       bid place tied 120 --further --reference extra --allow unread
 *       bid place later 400 --allow unread
 * bert: bid withdraw later
 *       bid replace tied 60
 * cora: bid withdraw --file, with the lot and reference "later"
 * dirk: bid place tied 120 --further --allow unread
 * </pre>
 *
 * It held back anna's further bid, and tried to send the rest.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OutageFoldersTest {

    private static final String OPEN = "26b7ac8c8ec8ab1cdc768bb5e211df95cd8010ad9a4fa5f2db0d232a494d7640";

    @TempDir
    Path folder;

    private Administrator admin;

    @BeforeEach
    void upgrade() throws Exception {
        Folders.copy(ReleasesTest.RELEASES.resolve("5.0.0").resolve(MidAuctionUpgradeTest.FOLDER), folder);
        MidAuctionUpgradeTest.move(folder);
        for (String trader : List.of("anna", "bert", "cora", "dirk")) {
            Files.copy(
                    Path.of("src/test/outage", trader + ".outbox"),
                    folder.resolve(Path.of(trader, "auctions", OPEN, "outbox")),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        admin = new Administrator(folder);
        admin.start(CONFIGS);
    }

    @AfterEach
    void stop() throws IOException {
        admin.close();
    }

    @Test
    void whatWasHeldBackIsListedAsNotSentAndIsNeverSent() {
        Administrator.Ran before = list("anna");
        resend("anna");

        assertThat(before.text())
                .containsPattern("tied +120.00 .* excluded")
                .contains("bid of 120.00 on tied", "was not sent")
                .containsPattern("tied +200.00 .* acknowledged");
        admin.refused("bid list --auction open" + as("anna"), 1, "was not sent");
        assertThat(list(otherMachineOf("anna")).text()).doesNotContain("120.00");
    }

    @Test
    void theAlertEndsWithTheNextInstructionForItsLot() {
        resend("anna");
        admin.ok("bid place tied 120 --line 2 --auction open" + as("anna"));

        assertThat(admin.ok("bid list --auction open" + as("anna")))
                .containsPattern("tied +120.00 .* acknowledged")
                .doesNotContain("not sent");
    }

    @Test
    void whatMayHaveLeftIsPendingUntilItsResendHasAReceipt() {
        Administrator.Ran before = list("bert");
        resend("bert");
        resend("anna");

        assertThat(before.text())
                .containsPattern("later +310.00 .* withdrawal pending")
                .containsPattern("tied +200.00 .* replacement pending")
                .doesNotContain("not sent");
        assertThat(before.exit()).isEqualTo(3);
        assertThat(admin.ok("bid list --auction open" + as("bert")))
                .containsPattern("later +310.00 .* withdrawn")
                .containsPattern("tied +60.00 .* acknowledged");
        assertThat(list(otherMachineOf("anna")).text())
                .containsPattern("replaced +50.00 .* acknowledged")
                .containsPattern("later +400.00 .* acknowledged");
    }

    @Test
    void oneThatLosesToAnotherMachinesIsNamedUntilItIsGivenAgain() {
        admin.ok("bid replace tied 190 --auction open" + as(otherMachineOf("bert")));
        resend("bert");

        Administrator.Ran lost = list("bert");
        assertThat(lost.text())
                .containsPattern("tied +190.00 .* acknowledged")
                .contains("bid of 60.00 on tied", "is not what stands");
        assertThat(lost.exit()).isOne();

        admin.ok("bid replace tied 60 --auction open" + as("bert"));
        assertThat(admin.ok("bid list --auction open" + as("bert"))).containsPattern("tied +60.00 .* acknowledged");
    }

    @ParameterizedTest
    @ValueSource(strings = {"withdraw later --reference later", "withdraw later", "set @book.csv"})
    void aWithdrawalByReferenceIsInDoubtOnlyUntilItIsGivenAgain(String again) throws IOException {
        Files.writeString(folder.resolve("book.csv"), "lot,amount\ntied,200\n");
        assertThat(list("cora").exit()).isEqualTo(3);

        admin.ok("bid " + again + " --auction open" + as("cora"));

        assertThat(admin.ok("bid list --auction open" + as("cora"))).containsPattern("later +305.00 .* withdrawn");
    }

    @Test
    void aFurtherBidThatIsGivenAgainOnItsLineStandsOnce() {
        String line = "25d49baf2c778146e0351ef78f10d2ab";
        assertThat(list("dirk").text()).containsPattern("tied +120.00 .* unconfirmed .*" + line);

        admin.ok("bid place tied 120 --line " + line + " --auction open" + as("dirk"));
        resend("dirk");

        assertThat(admin.ok("bid list --auction open" + as("dirk"))).containsOnlyOnce("120.00");
    }

    @Test
    void aFurtherBidThatIsPlacedAgainAfterAPostponementIsNotCalledUnsent() throws IOException {
        resend("dirk");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve\n" + String.join(",0\n", LOTS) + ",0\n");
        admin.ok("exchange postpone @lots.csv --name open --reason Upgrade --close +1h --earlier" + EXCHANGE);

        admin.ok("bid again --auction open" + as("dirk"));

        assertThat(admin.ok("bid list --auction open" + as("dirk")))
                .containsPattern("tied +120.00 .* acknowledged")
                .doesNotContain("not sent", "excluded");
    }

    private Administrator.Ran list(String machine) {
        return admin.gavel("bid list --auction open" + as(machine));
    }

    private String otherMachineOf(String trader) {
        admin.ok("account create %1$s --dir @%1$s-2 --from-key @%1$s/key-1.json".formatted(trader));
        return trader + "-2";
    }

    /** As a desk does when it starts. */
    private void resend(String machine) {
        try (Network network = new Network(new ClusterFolder(folder.resolve("1")).cluster());
                Client client = network.client()) {
            Trader trader = new Trader(client, AccountFolder.open(folder.resolve(machine)));
            trader.unfinished().forEach(auction -> trader.bids(auction).resend(Progress.NONE));
        }
    }
}
