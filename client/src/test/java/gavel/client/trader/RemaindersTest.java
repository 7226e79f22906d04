package gavel.client.trader;

import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.protocol.Edition;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the trader meant stands, though its machine could not read what came before. */
@ParameterizedClass
@EnumSource(Edition.class)
class RemaindersTest {
    private final PaperAuction auction;
    private final Machine main;
    private final Machine other;

    RemaindersTest(Edition rules) {
        auction = new PaperAuction(rules);
        main = auction.machine();
        other = auction.machine();
    }

    @Test
    void anUnreadChangeInTheLastCallRevivesNoBid() {
        main.send(place("north", 100));
        other.send(withdraw("north"));
        auction.lastCall();
        main.send(Way.UNREAD, replace("north", 50));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aFurtherBidWithNoReceiptDoesNotTurnUpAfterItsLotWasCleared() {
        main.send(place("north", 100));
        main.send(Way.HELD, place("north", 190), Slip.Kind.FURTHER);
        other.send(withdraw("north"));
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aSoleBidThatNoReadFollowsBringsBackNoFurtherOne() {
        main.list();
        other.send(place("north", 190), Slip.Kind.FURTHER);
        other.send(withdraw("north"));
        main.send(Way.NEVER_READ, place("north", 190));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aBookStopsAnEarlierBidThatNoReadShows() {
        other.send(Way.HELD, place("south", 190));
        main.send(new Request.Book(List.of()));
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aBookThatGetsNoReadBeforeTheCloseLeavesNoOtherBid() {
        main.list();
        other.send(place("south", 190));
        auction.lastCall();
        main.send(Way.NEVER_READ, new Request.Book(List.of(wish("north", 50, ""))));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void anUnreadChangeInTheLastCallLeavesANewBidOnItsLine() {
        main.send(place("north", 100));
        other.send(withdraw("north"));
        other.send(place("north", 70));
        auction.lastCall();
        main.send(Way.NEVER_READ, replace("north", 190));
        assertThat(auction.standing()).containsExactly("north 70");
        assertThat(other.list()).containsExactly("north 70 acknowledged");
    }

    @Test
    void butItOverridesAnUnseenPriceFromABook() {
        main.send(place("north", 100));
        other.send(new Request.Book(List.of(wish("north", 190, ""))));
        auction.lastCall();
        main.send(Way.NEVER_READ, replace("north", 50));
        assertThat(auction.standing()).containsExactly("north 50");
        assertThat(other.list()).containsExactly("north 50 acknowledged");
    }

    @Test
    void aSoleBidBringsBackNoFurtherOneThatWasChangedByItsReference() {
        main.list();
        Request file = place(wish("north", 190, "a"), wish("south", 190, "b"));
        other.send(file, Slip.Kind.FURTHER);
        other.send(withdraw("a"));
        other.send(replace("b", 50));
        main.send(Way.NEVER_READ, file);
        assertThat(auction.standing()).containsExactly("south 50");
        main.resend();
        assertThat(auction.standing()).containsExactly("south 50");
    }

    @Test
    void anUnreadBidThatIsNewGetsPastAGuardAndAnEarlierBook() {
        main.list();
        other.send(new Request.Book(List.of(wish("east", 10, ""))));
        other.send(place(wish("north", 190, "a")), Slip.Kind.FURTHER);
        other.send(withdraw("a"));
        main.send(Way.UNREAD, place(wish("north", 60, ""), wish("south", 70, "")));
        assertThat(auction.standing()).containsExactly("east 10", "north 60", "south 70");
    }

    @Test
    void aSweptBidHoldsNoFundsAndIsNotPlacedAgain() {
        other.send(Way.HELD, place("south", 190));
        main.send(new Request.Book(List.of(wish("north", 50, ""))));
        auction.arrive();
        assertThat(other.list()).containsExactlyInAnyOrder("north 50 acknowledged", "south 190 withdrawn");
        assertThat(other.setting(Way.CONFIRMED).funds().heldCents()).isEqualTo(50_000);
        auction.postpone();
        other.send(PaperAuction.again());
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aFurtherBidThatNoReadShowsIsWithdrawnByItsLotAndReference() {
        main.send(Way.HELD, place(wish("north", 190, "a")), Slip.Kind.FURTHER);
        other.send(new Request.Withdraw(List.of(BidName.of("north", "a"))));
        auction.arrive();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void anUnreadWithdrawalOfALotSaysThatItTookOutAnotherBid() {
        main.send(place("north", 100));
        other.send(place("north", 190), Slip.Kind.FURTHER);
        main.send(Way.UNREAD, withdraw("north"));
        assertThat(auction.standing()).isEmpty();
        assertThat(main.alerts).singleElement().asString().contains("also took out");
    }

    @Test
    void aNewBidAfterAnUnreadWithdrawalTakesOnlyThatBidsPlace() {
        main.send(place(wish("north", 100, "a"), wish("south", 100, "b")));
        other.send(withdraw("a"));
        other.send(place("north", 70));
        other.send(replace("b", 190));
        main.send(Way.NEVER_READ, new Request.Withdraw(List.of(BidName.of("a"), BidName.of("b"))));
        main.send(Way.NEVER_READ, place(wish("north", 300, ""), wish("south", 50, "")));
        assertThat(auction.standing()).containsExactly("north 70", "south 50");
        main.resend();
        assertThat(main.list()).containsExactly("north 70 acknowledged", "south 50 acknowledged");
    }

    @Test
    void bidsFromAnOutageDoNotOutliveTheirOwnChangesAfterAnUnseenBook() {
        main.list();
        other.send(new Request.Book(List.of()));
        main.send(Way.OUTAGE, place(wish("north", 390, "a"), wish("south", 370, "b")));
        main.send(Way.OUTAGE, replace("a", 50));
        main.send(Way.OUTAGE, withdraw("b"));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void anUnreadChangeOverridesItsRowInABookAfterAPostponement() {
        main.send(place(wish("north", 100, "a")));
        auction.postpone();
        main.send(PaperAuction.again());
        other.send(new Request.Book(List.of(wish("north", 190, "a"))));
        main.send(Way.NEVER_READ, replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aWithdrawalByReferenceThatIsGivenTwiceLeavesTheLotsOtherBids() {
        Request byReference = new Request.Withdraw(List.of(BidName.of("north", "a")));
        main.send(byReference);
        main.send(place(wish("north", 190, "b")), Slip.Kind.FURTHER);
        main.send(byReference);
        assertThat(auction.standing()).containsExactly("north 190");
    }

    @Test
    void aStoredWithdrawalOfALotThatWasDroppedHoldsUpNoOtherChange() {
        main.send(place(wish("north", 100, ""), wish("south", 390, "")));
        main.send(Way.OUTAGE, withdraw("north"));
        main.send(Way.OUTAGE, replace("south", 50));
        auction.postpone(500, "south");
        other.send(PaperAuction.again());
        main.resend();
        assertThat(auction.standing()).containsExactly("south 50");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unused", "withdrawn", "withdrawn unseen", "taken", "postponed"})
    void aStoredWithdrawalFindsItsReferenceOnAnotherLine(String firstLine) {
        Request byReference = new Request.Withdraw(List.of(BidName.of("north", "a")));
        main.list();
        if (firstLine.startsWith("withdrawn")) {
            main.send(place(wish("north", 100, "a")));
            (firstLine.endsWith("unseen") ? other : main).send(byReference);
        }
        other.send(place(
                wish("north", 390, "a").onLine("2"),
                wish("north", 50, "b").onLine(firstLine.equals("taken") ? "1" : "3")));
        main.send(Way.OUTAGE, byReference);
        if (firstLine.equals("postponed")) {
            auction.postpone();
            other.send(PaperAuction.again());
        }
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butItLeavesALaterBidWithThatReference(boolean sameMachine) {
        main.list();
        main.send(Way.OUTAGE, new Request.Withdraw(List.of(BidName.of("north", "a"))));
        Request later = place(wish("north", 390, "a").onLine("2"));
        var _ = sameMachine ? main.send(Way.OUTAGE, later) : other.send(later);
        main.resend();
        assertThat(auction.standing()).containsExactly("north 390");
    }

    @Test
    void aBidThatTwoMachinesPutOnOneLineIsNoDoubleOfItself() {
        main.list();
        other.send(place(wish("north", 390, "a")));
        main.send(Way.OUTAGE, place(wish("north", 390, "a")));
        main.send(Way.OUTAGE, replace("a", 50));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aRepeatBringsBackNoFurtherBidThatWasWithdrawnBeforeItWasSent() {
        Request request = place(wish("north", 390, "a"));
        main.list();
        main.send(Way.OUTAGE, request, Slip.Kind.FURTHER);
        main.send(withdraw("a"));
        other.send(request, Slip.Kind.FURTHER);
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void anUnreadNewPriceFollowsABidThatABookMovedToAnotherLine() {
        main.list();
        main.send(Way.OUTAGE, place(wish("north", 100, "a")), Slip.Kind.FURTHER);
        other.send(new Request.Book(List.of(wish("north", 390, "a"))));
        main.send(Way.OUTAGE, replace("a", 50));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @ParameterizedTest
    @CsvSource({"a,a", "'',north"})
    void aNewPriceGoesToTheBidThatItsOwnHadDoubled(String reference, String name) {
        main.list();
        main.send(Way.OUTAGE, place(wish("north", 390, reference)), Slip.Kind.FURTHER);
        other.send(place(wish("north", 390, reference)));
        main.send(Way.OUTAGE, replace(name, 50));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aRowIsNotConfirmedByAnotherThatFollowedItsBidToTheSameLine() {
        main.send(place(
                wish("north", 100, "a").onLine("1"), wish("north", 110, "b").onLine("2")));
        other.send(new Request.Book(List.of(wish("north", 390, "b").onLine("1"))));
        Request both = new Request.Replace(Stream.of("a", "b")
                .map(name -> new Repricing(BidName.of(name), money(50), Optional.empty()))
                .toList());
        assertThat(verdicts(main.send(Way.UNREAD, both))).containsExactly(Verdict.OVERRIDDEN, Verdict.DONE);
        assertThat(auction.standing()).containsExactly("north 50");
    }

    @Test
    void aNewPriceThatFollowsKeepsTheBooksLowerDepositIfTheRestIsSpent() {
        auction.funds = money(700);
        main.send(place(wish("north", 100, "a")));
        other.send(new Request.Book(List.of(
                Wish.of("north", money(90), Optional.of(money(200)), "a").onLine("2"))));
        other.send(place("south", 70));
        main.send(Way.UNREAD, replace("a", 50));
        assertThat(auction.standing()).containsExactly("north 50", "south 70");
        assertThat(main.setting(Way.CONFIRMED).funds().heldCents()).isEqualTo(70_000);
    }

    @Test
    void aNewPriceLeavesALaterBook() {
        main.list();
        main.send(Way.OUTAGE, place(wish("north", 100, "a")), Slip.Kind.FURTHER);
        main.send(Way.OUTAGE, replace("a", 50));
        other.send(new Request.Book(List.of(wish("north", 390, "a"))));
        main.resend();
        assertThat(auction.standing()).containsExactly("north 390");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListThatLacksAnotherMachinesReferencesKeepsThem(boolean asBook) {
        main.send(place(wish("north", 390, "a"), wish("south", 100, "b"), wish("east", 300, "c")));
        List<Wish> listed = List.of(
                wish("north", 390, "").onLine("1"),
                wish("south", 110, "").onLine("1"),
                wish("east", 300, "").onLine("1"));
        other.send(asBook ? new Request.Book(listed) : new Request.Place(listed));
        main.send(withdraw("a"));
        main.send(replace("b", 50));
        assertThat(auction.standing()).containsExactly("east 300", "south 50");
    }

    @Test
    void unlessAnotherRowTakesOne() {
        main.send(place(wish("north", 390, "a")));
        other.send(new Request.Book(List.of(
                wish("north", 100, "").onLine("1"), wish("north", 390, "a").onLine("2"))));
        main.send(withdraw("a"));
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @Test
    void suchAListBringsBackNoBidThatWasWithdrawnSince() {
        main.send(place(wish("north", 390, "a")));
        main.send(withdraw("a"));
        other.send(place(wish("north", 390, "").onLine("1")));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aChangeByAReferenceThatABookDroppedIsToldThatABidStands() {
        main.send(place(wish("north", 390, "a")));
        other.send(new Request.Book(List.of(wish("north", 390, ""))));
        assertThat(main.send(withdraw("a")).getFirst().why().orElseThrow()).contains("stands in place of");
        assertThat(main.plan(replace("a", 50), Consent.NONE).mistakes())
                .singleElement()
                .asString()
                .contains("stands in place of");
    }
}
