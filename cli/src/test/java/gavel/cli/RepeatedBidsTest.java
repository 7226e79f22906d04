package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.former.Bids;
import gavel.client.former.OwnBid;
import gavel.client.trader.Wish;
import gavel.protocol.api.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bids and changes that are given twice. */
class RepeatedBidsTest extends Market {
    @Test
    void repeatsCrashesAndRacesPlaceEachBidOnce() throws IOException, InterruptedException {
        open("twice");
        Path twins = file("twins", "lot,amount\nnorth,20\nnorth,20\nnorth,30\n");
        Stream.generate(() -> CompletableFuture.runAsync(() -> ok("bid send %s", twins)))
                .limit(2)
                .toList()
                .forEach(CompletableFuture::join);
        List<String> slots = json("bid list").findValuesAsText("slot");
        assertThat(slots).hasSize(3).doesNotHaveDuplicates();

        loseTheReceipts();
        assertThat(onceCurrent(
                        () -> json("bid list").findValuesAsText("state"),
                        states -> states.contains("unconfirmed")
                                && Set.of("unconfirmed", "acknowledged").containsAll(states)))
                .containsExactly("acknowledged", "acknowledged", "acknowledged");
        loseTheReceipts();
        JsonNode again =
                json("bid send %s", file("sorted", "AMOUNT\tLot\n30,00\tnorth\n20\tnorth\n40\tnorth\n20\tnorth\n"));
        assertThat(again.path("repeats").asInt()).isEqualTo(3);
        assertThat(again.findValuesAsText("slot")).hasSize(4).containsAll(slots);
    }

    @Test
    void aCorrectedAmountIsNotTakenForAFurtherBid() throws IOException {
        open("typo");
        ok("bid send %s", file("typo", "lot,amount\nnorth,310\nnorth,20\n"));
        Path corrected = file("typo", "lot,amount\nnorth,130\nnorth,20\n");
        assertThat(refused("bid send %s", corrected))
                .contains("row 2, column amount: you already bid 310.00 on north", "--further");
        assertThat(refused("bid send %s --force", corrected)).contains("you already bid 310.00");
        assertThat(refused("bid place north 130 --reference new")).contains("you already bid 310.00 and 20.00");
        assertThat(this.<List<Bids.Planned>>withBids(
                        bids -> bids.plan(Wish.FILE.read(corrected).rows(), false)))
                .extracting(planned -> planned.beside().stream()
                        .map(bid -> bid.amount().toString())
                        .toList())
                .containsExactly(List.of("310.00"), List.of());
        assertThat(json("bid list")).hasSize(2);

        ok("bid replace %s 130", json("bid list").findValuesAsText("slot").getFirst());
        assertThat(ok("bid send %s", corrected)).contains("2 had been given before");
        ok("bid place north 140 --further");
        assertThat(ok("bid place north 140")).contains("acknowledged");
        assertThat(json("bid list").findValuesAsText("amount")).containsExactly("310.00", "20.00", "130.00", "140.00");
        ok("exchange cancel typo --reason Done");
    }

    @Test
    void theSameAmountUnderAnotherReferenceIsASecondBid() throws IOException {
        open("dated");
        ok("bid send %s", file("saved", "lot,amount,reference\nnorth,190,01.03.2027\n"));
        Path converted = file("converted", "lot,amount,reference\nnorth,190,2027-03-01\n");
        assertThat(refused("bid send %s", converted)).contains("you already bid 190.00 on north", "--further");
        assertThat(ok("bid send %s --further", converted)).contains("1 acknowledged");
        ok("exchange cancel dated --reason Done");
    }

    @Test
    void aReferenceHasOneAmountOnALot() throws IOException {
        open("shared");
        Path both = file("both", "lot,amount,reference\nnorth,190,a\nnorth,90,a\n");
        assertThat(refused("bid send %s --further", both)).contains("row 3", "at 190.00");
        ok("bid place north 190 --reference a");
        assertThat(refused("bid send %s --further", both)).contains("row 3", "at 190.00");
        ok("exchange cancel shared --reason Done");
    }

    @Test
    void aRefusedBidThatWasReplacedAndWithdrawnStaysSo() throws IOException {
        open("ghost");
        ok("bid place north 190 --reference a");
        storeRefusal(lastStoreFile(), withBids(Bids::stored).getFirst().slot(), Reason.BAD_PROOF);
        ok("bid replace a 90");
        ok("bid withdraw a");
        assertThat(refused("bid place north 190 --reference a")).contains("given before");
        ok("exchange cancel ghost --reason Done");
    }

    @Test
    void aChangeGivenTwiceActsOnceAndTheFileDoesNotUndoIt() throws IOException {
        open("change");
        Path bids = file("two", "lot,amount,reference\nnorth,20,a\nnorth,30,b\n");
        ok("bid send %s", bids);
        assertThat(ok("bid replace a 25")).isEqualTo(ok("bid replace a 25"));
        assertThat(ok("bid withdraw b")).isEqualTo(ok("bid withdraw b"));
        ok("bid send %s", bids);
        assertThat(json("bid list").findValuesAsText("state")).containsExactly("replaced", "withdrawn", "acknowledged");
        assertThat(refused("bid withdraw north")).contains("2 bids answer to");
        assertThat(refused("bid place north 30 --reference b")).contains("then withdrawn", "new --reference");
        assertThat(refused("bid place north 20 --reference a")).contains("then replaced");
        assertThat(refused("bid replace b 35")).contains("withdrawn");
        assertThat(refused("bid place north 26 --reference a")).contains("already placed at 25.00");
    }

    @Test
    void aBidWhoseChangeWasCutShortIsNotCalledAcknowledged() throws IOException {
        open("cut");
        ok("bid place north 20");
        ok("bid withdraw north");
        loseTheLastAnswer();
        assertThat(refused("bid place north 20")).contains("then withdrawn");
        ok("bid place north 30 --reference b");
        ok("bid replace b 35");
        loseTheLastAnswer();
        assertThat(withBids(Bids::stored))
                .extracting(OwnBid::describe)
                .containsExactly("withdrawn", "unconfirmed", "unconfirmed");
        assertThat(refused("bid place north 30 --reference b")).contains("then replaced");
        ok("exchange cancel cut --reason Done");
    }

    @Test
    void aRepeatMeansTheBidThatStandsWithItsDeposit() throws IOException {
        open("back");
        ok("bid place north 20 --reference a");
        ok("bid replace a 25");
        String standing = ok("bid replace a 20");
        assertThat(ok("bid place north 20 --reference a")).isEqualTo(standing);
        ok("bid send %s", file("pair", "lot,amount,deposit\nsouth,5,10\nsouth,5,20\n"));
        assertThat(ok("bid send %s", file("pair", "lot,amount,deposit\nsouth,5,20\nsouth,5,10\n")))
                .contains("2 had been given before");
        ok("exchange cancel back --reason Done");
    }

    @Test
    void aRefusedBidIsNotRetriedAgainstWhatTheTraderHasSaidSince() throws IOException {
        open("no");
        ok("bid place north 20 --reference a");
        storeAsRefused("bid replace a 25");
        ok("bid replace a 30");
        assertThat(refused("bid place north 25 --reference a")).contains("already placed at 30.00");

        storeAsRefused("bid place south 40 --deposit 900 --reference b");
        assertThat(refused("bid place south 40 --deposit 50 --reference b")).contains("a deposit of 900.00");
        ok("bid place south 45 --deposit 50 --reference b");
        assertThat(refused("bid place south 40 --deposit 900 --reference b")).contains("already placed at 45.00");
        ok("exchange cancel no --reason Done");
    }
}
