package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.book;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.step;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.Edition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A change ends the bid that its name means, and no bid that the trader still wants. */
@ParameterizedClass
@EnumSource(Edition.class)
class ChangingTest {
    private final PaperAuction auction;
    private final Machine main;
    private final Machine other;

    ChangingTest(Edition rules) {
        auction = new PaperAuction(rules);
        main = auction.machine();
        other = auction.machine();
    }

    private static Request withdrawals(String file) {
        return new Request.Withdraw(
                BidName.FILE.read("out.csv", file.getBytes(UTF_8)).rows());
    }

    @Test
    void aSlotNamesNoBid() {
        main.send(place("north", 100));
        String slot = main.bids().getFirst().slot().toString().substring(0, 8);
        assertThat(List.of(withdraw(slot), replace(slot, 50), withdrawals("lot,slot\nnorth," + slot)))
                .allSatisfy(request -> assertThat(main.mistakes(request))
                        .singleElement()
                        .asString()
                        .contains("a slot names no bid", "north --line 1"));
        main.send(withdrawals("lot,slot,line\nnorth,abcdef,1"));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aWithdrawalOfALotStopsABidOnItsWayToAnyLine() {
        main.send(place("north", 100));
        main.send(Way.HELD, place(wish("north", 190, "").onLine("2")));
        other.send(withdraw("north"));
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aStepThatNoReadShowsIsWithdrawnByItsLotAndReference() {
        main.send(place(step(20, "b")));
        main.send(Way.HELD, place(step(190, "a")), Slip.Kind.FURTHER);
        assertThat(other.mistakes(withdraw("a"))).singleElement().asString().contains("no bid has");
        other.send(withdraw(BidName.of("hour", "a")));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("hour 20");
    }

    @ParameterizedTest
    @EnumSource(names = {"CONFIRMED", "UNREAD"})
    void aBookEndsEveryEarlierBidSeenOrNot(Way way) {
        main.list();
        other.send(place("east", 80));
        other.send(Way.HELD, place("south", 190));
        main.send(way, book(wish("north", 50, "")));
        auction.arrive();
        assertThat(other.list())
                .containsExactlyInAnyOrder("north 50 acknowledged", "south 190 withdrawn", "east 80 withdrawn");
        assertThat(other.setting(Way.CONFIRMED).funds().heldCents()).isEqualTo(50_000);
        auction.postpone();
        other.send(again());
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aBookInTheNewListingEndsTheBidsThatWait() {
        main.send(place("south", 190));
        auction.postpone();
        assertThat(verdicts(main.send(book(wish("north", 50, ""))))).hasSize(2).containsOnly(Verdict.DONE);
        assertThat(other.send(again())).isEmpty();
        assertThat(other.list()).containsExactly("south 190 withdrawn", "north 50 acknowledged");
    }

    @Test
    void aWithdrawalByReferenceCanBeRepeatedUntilItsLineHasAnotherBid() {
        main.send(place(wish("south", 100, "a"), wish("south", 90, "c")));
        main.send(withdraw("a"));
        assertThat(verdicts(other.send(withdraw("a")))).containsExactly(Verdict.DONE);
        assertThat(other.alerts).isEmpty();
        assertThat(main.mistakes(replace("a", 50))).singleElement().asString().contains("was withdrawn");
        main.send(place(wish("south", 200, "b").onLine("1")));
        assertThat(main.mistakes(withdraw("a"))).singleElement().asString().contains("another has line 1");
        assertThat(auction.standing()).containsExactly("south 200", "south 90");
    }

    @Test
    void aReferenceFindsItsBidOnTheLineThatABookGaveIt() {
        main.send(place(wish("north", 30, "a"), wish("north", 20, "b")));
        other.send(book(wish("north", 20, "b"), wish("north", 30, "a")));
        main.send(replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 20", "north 50");
        auction.postpone();
        main.send(again(BidName.of("a")));
        assertThat(auction.standing()).containsExactly("north 20");
    }

    @Test
    void aReferenceThatABookDroppedFindsNoBid() {
        main.send(place(wish("north", 390, "a")));
        other.send(book(wish("north", 390, "")));
        assertThat(List.of(withdraw("a"), replace("a", 50)))
                .allSatisfy(request -> assertThat(main.mistakes(request))
                        .singleElement()
                        .asString()
                        .contains("is gone"));
    }

    @Test
    void aSavedRowMustStillBeTrueOfItsLine() {
        main.send(book(wish("north", 30, "a"), wish("north", 20, "b")));
        main.send(book(wish("north", 20, "b"), wish("north", 30, "a")));
        assertThat(main.mistakes(withdrawals("lot,reference,line\nnorth,a,1"))).hasSize(1);
        assertThat(main.mistakes(withdrawals("lot,amount,line\nnorth,30,1"))).hasSize(1);
        assertThat(main.mistakes(withdrawals("lot,amount,reference\nnorth,35,a")))
                .hasSize(1);
        main.send(withdrawals("lot,amount,reference,line\nnorth,30,a,2"));
        assertThat(auction.standing()).containsExactly("north 20");
    }

    @Test
    void aWithdrawalRowOfADroppedStepLeavesTheOtherStep() {
        main.send(book(wish("north", 30, ""), wish("north", 20, "")));
        main.send(book(wish("north", 20, "")));
        assertThat(main.mistakes(withdrawals("lot,amount\nnorth,30"))).hasSize(1);
    }

    @Test
    void aRowWithAnEmptyReferenceMeansTheBidThatHasNone() {
        main.send(place(wish("south", 100, ""), wish("south", 200, "b"), wish("south", 300, "c")));
        assertThat(main.mistakes(replace("south", 50)))
                .singleElement()
                .asString()
                .contains("3 bids");
        assertThat(main.mistakes(withdraw(BidName.of("south"), BidName.of("b"))))
                .hasSize(1);
        Request file = withdrawals("lot,amount,reference\nsouth,100,\nsouth,200,b");
        assertThat(verdicts(main.send(file))).containsExactly(Verdict.DONE, Verdict.DONE);
        assertThat(verdicts(main.send(file))).containsExactly(Verdict.DONE, Verdict.DONE);
        assertThat(auction.standing()).containsExactly("south 300");
    }

    @Test
    void aReplacementKeepsAReferenceThatOnlyAnotherFolderHas() {
        main.send(place(wish("north", 100, "a")));
        other.send(replace("north", 50));
        assertThat(main.bids()).extracting(OwnBid::reference).containsExactly("a");
    }

    @Test
    void aReplacementFindsABidWhoseWithdrawalIsUnconfirmed() {
        main.send(place("north", 100));
        main.send(Way.HELD, withdraw("north"));
        main.send(replace("north", 50));
        auction.arrive();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aResentWithdrawalLeavesALaterBid() {
        main.send(place(step(100, "a")));
        main.send(Way.UNSENT, withdraw("hour"));
        other.send(place(step(70, "b")), Slip.Kind.FURTHER);
        main.resend();
        assertThat(auction.standing()).containsExactly("hour 70");
    }
}
