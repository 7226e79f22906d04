package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Postponing an auction, and bidding again. */
class PostponeTest extends Market {
    @Test
    void afterAPostponementOneCommandPlacesWhatStood() throws IOException {
        open("storm");
        ok("bid send %s", file("three", "lot,amount,reference\nnorth,20,a\nnorth,30,b\nnorth,40,c\n"));
        ok("bid withdraw a");
        ok("bid replace b 35");
        Instant later = Instant.now().plusSeconds(7200);
        for (int repeat = 0; repeat < 2; repeat++) {
            ok("exchange postpone %s --name storm --close %s --reason Gale", file("lots", LOTS), later);
            assertThat(run("bid again").err()).contains("safe from only 1 validator");
        }
        assertThat(json("bid list").findValuesAsText("amount")).containsExactly("40.00", "35.00");
        assertThat(ok("auction list")).containsOnlyOnce("cancelled: Gale");
    }

    @Test
    void bidAgainDoesNotReachBackPastAnAuctionThatWasHeld() throws IOException {
        open("daily");
        ok("bid place north 20");
        ok("exchange postpone %s --name daily --close +2s --earlier --reason Fog", file("lots", LOTS));
        ok("auction results --wait");
        ok("exchange settlement");
        String id = json("exchange list %s --name daily --close +2h", file("lots", LOTS))
                .path("auction")
                .asText();
        assertThat(run("bid again --auction %s", id).err()).contains("no bids in a cancelled auction");
        assertThat(ok("bid again --from daily --auction %s", id)).contains("1 acknowledged");
        assertThat(refused("exchange cancel daily --reason Done")).contains("could be a repeat", id);
        ok("exchange cancel %s --reason Done", id);
    }

    @Test
    void aRepeatWithACloseFromNowLeavesTheNewAuctionAlone() throws IOException {
        open("snow");
        Path lots = file("lots", LOTS);
        ok("exchange postpone %s --name snow --close +10m --earlier --reason Snow", lots);
        ok("bid place north 20");
        // Another span, since the same one names the same close within a second.
        assertThat(refused("exchange postpone %s --name snow --close +11m --reason Snow", lots))
                .contains("already postponed");
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("acknowledged");

        ok(
                "exchange postpone %s --name snow --close %s --reason Snow",
                lots, Instant.now().plusSeconds(7200));
        ok("exchange postpone %s --name snow --close +12m --earlier --reason Ice", lots);
        Path fewer = file("fewer", "lot,reserve\nnorth,100\n");
        String id = json("exchange postpone %s --name snow --close +13m --reason Ice", fewer)
                .path("auction")
                .asText();
        // As if a correction had been cut short between its two orders.
        ok("exchange cancel %s --reason Ice", id);
        assertThat(refused("exchange postpone %s --name snow --close +14m --reason Ice", fewer))
                .contains("already postponed");
        ok("exchange postpone %s --name snow --close +14m --reason Ice", file("fewer", "lot,reserve\nnorth,110\n"));
        ok("exchange cancel snow --reason Done");
    }

    @Test
    void theRepeatOfOneThatFollowedACancellationLeavesTheNewAuctionAloneFromAnyFolder() throws IOException {
        open("hail");
        ok("exchange cancel hail --reason Hail");
        Path lots = file("lots", LOTS);
        assertThat(run("exchange postpone %s --name hail --close +2h --reason Over", lots))
                .matches(ran -> ran.exit() == 0 && !ran.err().contains("Cancelled"));
        ok("bid place north 20");
        Files.createDirectory(folder.resolve("standby"));
        for (Path copy : List.of(lots, file("standby/lots", LOTS))) {
            assertThat(refused("exchange postpone %s --name hail --close +3h --reason Over", copy))
                    .contains("already postponed");
        }
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("acknowledged");
        ok("exchange cancel hail --reason Done");
    }

    @Test
    void aRepeatAfterFurtherOrdersNeitherCancelsNorRevives() throws IOException {
        open("sleet");
        Path lots = file("lots", LOTS);
        String first = "exchange postpone %s --name sleet --close %s --reason Sleet";
        ok(first, lots, "+2h");
        ok("exchange postpone %s --name sleet --close +3h --reason Worse", lots);
        Digest present = auction().id();
        assertThat(refused(first, lots, "+4h")).contains("already postponed", "closes at");
        ok("exchange cancel sleet --reason Off");
        assertThat(refused(first, lots, "+4h")).contains("already postponed", "has ended");
        assertThat(auction().id()).isEqualTo(present);
    }
}
