package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The exchange is never told that an order did what it did not. */
class ExchangeOrdersTest extends Market {
    @Test
    void moneyMovesOnlyUnderAReference() throws IOException {
        enrol("named");
        Path rows = file("rows", "account,amount\nnamed,5\n");
        assertThat(refused("exchange credit %s", rows)).contains("--reference");
        assertThat(refused("exchange pay-out %s", rows)).contains("--reference");
        ok("exchange credit %s --reference monday", rows);
        ok("exchange credit %s --reference tuesday", rows);
        assertThat(run("exchange credit %s --reference monday", file("edited", "account,amount\nnamed,6\n"))
                        .err())
                .contains("used for a different order");
        assertThat(ok("exchange accounts --csv")).contains("\nnamed,10010.00,");
    }

    @Test
    void aPayoutReportsWhatItPaidAndWhatItDidNot() throws IOException {
        enrol("short");
        ok("exchange list %s --name short --close +12s", file("lots", LOTS));
        ok("bid place south 9990 --deposit 10000 --allow deposit");
        Path rows = file("payout", "account,amount\nshort,5000\n");
        assertThat(ok("exchange pay-out %s --reference week-9", rows))
                .contains("Paid so far: 0.00", "Waiting for auctions to end: 5000.00");
        ok("auction results --wait");
        ok("exchange settlement");

        Ran repeat = run("exchange pay-out %s --reference week-9", rows);
        assertThat(repeat.out()).contains("Paid so far: 10.00", "took the money first: 4990.00");
        assertThat(repeat.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(ok("exchange payouts --csv")).contains("\nweek-9,short,short,5000.00,10.00,4990.00,1\n");
        assertThat(run("exchange payouts --reference week-10").err()).contains("no record");
    }

    @Test
    void theRepeatOfAPayoutThatIsNotOnRecordIsNoSuccess() throws IOException {
        open("unrecorded");
        var unrecorded = new Instruction.PayOutV1("old", List.of(new Instruction.Transfer(name, new Money(500))));
        withCluster(client ->
                client.exchange(cluster.folder().exchange()).order(unrecorded).join());
        Ran repeat = run("exchange pay-out %s --reference old", file("payout", "account,amount\nunrecorded,5\n"));
        Ran shown = run("exchange payouts --reference old");
        ok("exchange cancel unrecorded --reason Done");
        assertThat(repeat.out()).contains("Nothing changed", "no record");
        assertThat(repeat.exit()).isEqualTo(Exit.FAILED.code());
        assertThat(shown.err()).contains("Payouts of 5.00 wait with no record");
    }

    @Test
    void aCorrectedReserveIsNeverTakenForARepeat() throws IOException {
        name = "typo";
        Instant close = Instant.now().plusSeconds(3600);
        Path wrong = file("wrong", "lot,reserve\nnorth,10\n");
        Path right = file("right", "lot,reserve\nnorth,110\n");
        ok("exchange list %s --name typo --close %s", wrong, close);
        assertThat(ok("exchange list %s --name typo --close %s", wrong, close)).contains("listed already");
        for (String command : List.of("list", "postpone --reason Typo")) {
            Ran ran = run("exchange " + command + " %s --name typo --close %s", right, close);
            assertThat(ran.exit()).isEqualTo(Exit.FAILED.code());
            assertThat(ran.err()).contains("other reserves");
        }
        ok("exchange postpone %s --name typo --close +2h --reason Typo", wrong);
        String correction = "exchange postpone %s --name typo --close %s --reason Typo --id "
                + auction().id();
        ok(correction, right, "+3h");
        assertThat(refused(correction, right, "+4h")).contains("could be a repeat");
        ok("exchange cancel typo --reason Done");
    }

    /** If the key were enough to know the right reserve again, whoever stole it could try one after another. */
    @Test
    void theKeyAloneCannotTellARightGuessAtAReserveFromAWrongOne() throws IOException {
        name = "guessed";
        Instant close = Instant.now().plusSeconds(3600);
        ok("exchange list %s --name guessed --close %s", file("secret", "lot,reserve\nnorth,10\n"), close);
        Files.createDirectory(folder.resolve("thief"));
        Ran right = run(
                "exchange list %s --name guessed --close %s", file("thief/right", "lot,reserve\nnorth,10\n"), close);
        Ran wrong = run(
                "exchange list %s --name guessed --close %s", file("thief/wrong", "lot,reserve\nnorth,11\n"), close);
        assertThat(right).isEqualTo(wrong);
        assertThat(right.err()).contains("from another folder");
        ok("exchange cancel guessed --reason Done");
    }

    @Test
    void aRepeatedCancellationLeavesTheNextAuctionOfThatNameAlone() throws IOException {
        open("gale");
        ok("exchange cancel gale --reason Gale");
        assertThat(ok("exchange cancel gale --reason Gale")).contains("cancelled already");
        ok("exchange list %s --name gale --close +2h", file("lots", LOTS));
        ok("bid place north 20");
        assertThat(refused("exchange cancel gale --reason Gale")).contains("nothing was cancelled");
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("acknowledged");
        ok("exchange cancel gale --reason Done");
    }

    @Test
    void onlyAFileWithADepositColumnChangesFlatDeposits() throws IOException {
        enrol("kept");
        String row = "kept,"
                + json("account create kept --dir %s", folder.resolve(name))
                        .path("key")
                        .asText();
        ok("exchange enrol %s", file("set", "account,key,deposit\n" + row + ",750"));
        assertThat(ok("exchange enrol %s", file("plain", "account,key\n" + row)))
                .contains("Already enrolled");
        assertThat(ok("account show")).containsPattern("flat deposit +750.00");
        ok("exchange enrol %s", file("cleared", "account,key,deposit\n" + row + ","));
        assertThat(ok("account show")).doesNotContain("flat deposit");
    }

    @Test
    void anEarlierCloseMustBeAskedFor() throws IOException {
        open("soon");
        ok("bid place north 20");
        assertThat(refused("exchange postpone %s --name soon --close +10m --reason Slip", file("lots", LOTS)))
                .contains("--earlier");
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("acknowledged");
        ok("exchange postpone %s --name soon --close +10m --reason Meant --earlier", file("lots", LOTS));
        ok("exchange cancel soon --reason Done");
    }
}
