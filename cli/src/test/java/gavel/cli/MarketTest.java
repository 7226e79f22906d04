package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.clock.Times;
import gavel.protocol.file.Json;
import gavel.protocol.file.ReceiptFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;

/** A day by the trader's and the exchange's manuals, and what its commands print. */
class MarketTest extends Market {
    @Test
    void aWholeDayAddsUpToTheCent() throws IOException {
        enrol("day");
        ok("exchange list %s --name day --close +15s", file("lots", LOTS));
        ok(
                "bid send %s",
                file("bids", "lot;amount;deposit;reference\nnorth;150,25;;=a\nnorth;390;;b\nsouth;1.200,10;2 000;c\n"));
        ok("bid withdraw b");
        ok("bid replace c 1100.07");
        assertThat(run("auction results").exit()).isEqualTo(Exit.UNAVAILABLE.code());
        ok("bid receipt =a --out %s", folder.resolve("receipt.json"));

        assertThat(ok("auction results --wait --csv"))
                .contains("north,sold,day,150.25,100.00,3,", "south,sold,day,1100.07,");
        assertThat(ok("exchange settlement --csv")).contains("\nday,2,1250.32,");
        assertThat(json("account winnings").path("owed").asText()).isEqualTo("1250.32");
        assertThat(ok("account winnings --csv")).contains("lot,price,slot,auction,version");
        assertThat(json("account show").path("free").asText()).isEqualTo("8749.68");
        JsonNode list = json("bid list");
        assertThat(list.findValuesAsText("state")).containsExactly("revealed", "withdrawn", "replaced", "revealed");
        assertThat(list.findValuesAsText("status")).containsExactly("won", "won");
        assertThat(ok("bid list --csv")).contains(",'=a,");
        assertThat(ok("auction rows north")).contains("withdrawn", "applied", "3 rows");
        assertThat(run("bid place north 200")).returns(Exit.FAILED.code(), Ran::exit);
    }

    @Test
    void oneSlipStopsTheWholeFile() throws IOException {
        open("slip");
        Path slips = file(
                "slips",
                "lot,amount,deposit\nnorth,20,\nnorth,60,50\nnorth,450,\nnorth,70,70\neast,5,\nsouth,5,\nsouth,5,9999\n");
        assertThat(refused("bid send %s", slips))
                .contains(
                        "row 3, column amount: 60.00 is above the deposit of 50.00",
                        "row 4, column amount: 450.00 is outside the lot's range of 10.00 to 400.00",
                        "row 5, column deposit: validators and the exchange see deposits",
                        "row 6, column lot: slip has no lot east",
                        "row 7, column deposit: give a deposit",
                        "the deposits come to 11069.00, and the account has 10000.00 free");
        assertThat(json("bid list")).isEmpty();
        assertThat(refused("bid place north 60 --deposit 50 --force")).contains("above the deposit");
        ok("bid place north 450 --force");
    }

    @Test
    void jsonGivesEachTimeReadablyBesideItsNanosecondsButLeavesAReceiptAsItIs() throws IOException {
        enrol("when");
        Instant close = Instant.now().plusSeconds(3600).truncatedTo(ChronoUnit.SECONDS);
        JsonNode listed = json("exchange list %s --name when --close %s", file("lots", LOTS), close);
        assertThat(listed.path("closeNs").asText()).isEqualTo(close.getEpochSecond() + "000000000");
        assertThat(listed.path("closeTime").asText()).isEqualTo(close.toString());
        JsonNode rank = json("bid place north 20").path("rank");
        assertThat(Times.toNs(Instant.parse(rank.path("stampTime").asText())))
                .isEqualTo(rank.path("stampNs").asLong());
        Path receipt = folder.resolve("when.json");
        assertThat(Json.decode(ReceiptFile.class, json("bid receipt north --out %s", receipt))
                        .slot())
                .isEqualTo(ReceiptFile.FORMAT.read(receipt).slot());
        ok("exchange cancel when --reason Done");
    }

    @Test
    void csvIsNotWrittenUnderAWorkbooksName() throws IOException {
        open("out");
        Path bids = file("one", "lot,amount\nnorth,20\n");
        assertThat(refused("bid send %s --out %s", bids, folder.resolve("sent.xlsx")))
                .contains("should end in .csv");
        assertThat(json("bid list")).isEmpty();
        ok("bid send %s --out %s", bids, folder.resolve("sent.csv"));
        assertThat(folder.resolve("sent.csv")).content().contains("north,20.00,500.00,,acknowledged");
        ok("exchange cancel out --reason Done");
    }

    @Test
    void aFailedWriteNeitherSucceedsNorSaysThatNothingWasSent() throws IOException {
        open("full");
        Path bids = file("full", "lot,amount\nnorth,20\n");
        assertThat(run("bid send %s --out %s", bids, bids.resolve("sent.csv")))
                .returns(Exit.UNAVAILABLE.code(), Ran::exit)
                .matches(ran -> ran.err().contains("1 acknowledged"));

        PrintWriter closed = new PrintWriter(new StringWriter());
        closed.close();
        String[] args = {"bid", "preview", bids.toString(), "--csv"};
        assertThat(Gavel.commandLine(args).setOut(closed).setErr(closed).execute(args))
                .isEqualTo(Exit.UNAVAILABLE.code());
        ok("exchange cancel full --reason Done");
    }
}
