package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.former.Bids;
import gavel.client.former.UnknownBid;
import gavel.client.trader.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A copy of an account's folder that was made before its latest bids. */
class RestoredFolderTest extends Market {
    @Test
    void aBidThatTheCopyLacksStopsNewOnesThoughTheDepositsCancelOut() throws IOException, InterruptedException {
        open("copy");
        ok("bid place north 20 --reference a");
        Path copy = copy();
        ok("bid withdraw a");
        String slot = json("bid place north 30 --reference b").path("slot").asText();

        assertThat(refused("bid place north 30 --reference b --further --account %s", copy))
                .contains("lacks 3 of the account's bids and changes", "force it if you mean it");
        // Only the validator that took an entry has its receipt at once.
        Ran list = onceCurrent(
                () -> run("bid list --account %s", copy), ran -> ran.toString().contains("unconfirmed"));
        assertThat(list.out()).contains("1 bid: 1 withdrawn");
        assertThat(list.err()).contains("a bid on north, deposit 500.00: acknowledged, slot " + slot);

        assertThat(ok("bid withdraw %s --account %s", slot, copy)).contains("withdrawn");
        assertThat(onceCurrent(
                        () -> json("bid list").findValuesAsText("state"), states -> states.contains("unconfirmed")))
                .containsExactly("withdrawn", "withdrawn");
        ok("bid place north 40 --force --account %s", copy);
        ok("exchange cancel copy --reason Done");
    }

    @Test
    void aChangeFromTheCopyOverridesThoseThatItLacks() throws IOException {
        enrol("stale");
        String lots = "lot;reserve;deposit\nnorth;1;500\nsouth;1;500\neast;1;500\n";
        ok("exchange list %s --name stale --close +20s", file("lots", lots));
        ok("bid send %s", file("two", "lot,amount\nnorth,190\nsouth,190\n"));
        Path replacing = copy();
        Path withdrawing = copy();
        Path idle = copy();
        ok("bid replace north 150");
        ok("bid replace north 160");
        ok("bid replace south 150");
        ok("bid place east 70");

        assertThat(ok("bid replace north 90 --account %s", replacing)).contains("90.00", "acknowledged");
        assertThat(ok("bid replace east 60 --account %s", replacing)).contains("60.00 on east", "acknowledged");
        assertThat(ok("bid withdraw south --account %s", withdrawing)).contains("withdrawn");
        ok("auction results --wait");
        ok("exchange settlement");
        assertThat(json("account winnings").findValuesAsText("price")).containsExactly("90.00", "60.00");
        assertThat(run("bid list --account %s", idle).err()).contains("a bid on east, deposit 500.00: won");
        assertThat(this.<Stream<String>>withBids(RestoredFolderTest::wonLots))
                .containsExactlyInAnyOrder("north", "east");
    }

    @Test
    void theCopyDoesNotPlaceAgainWhatWasWithdrawnSince() throws IOException {
        open("moved");
        ok("bid send %s", file("two", "lot,amount,reference\nnorth,20,a\nnorth,30,b\n"));
        Path copy = copy();
        ok("bid withdraw b");
        ok(
                "exchange postpone %s --name moved --close %s --reason Fog",
                file("lots", LOTS), Instant.now().plusSeconds(7200));
        assertThat(json("bid again --account %s", copy).findValuesAsText("amount"))
                .containsExactly("20.00");
        ok("exchange cancel moved --reason Done");
    }

    private static Stream<String> wonLots(Bids bids) {
        bids.refresh(Progress.NONE);
        return bids.unknownBids().stream()
                .filter(bid -> bid.describe().equals("won"))
                .map(UnknownBid::lot);
    }
}
