package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.step;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Money;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();

    private static Wish withDeposit(String lot, long cents, long depositCents) {
        return Wish.of(lot, new Money(cents), Optional.of(new Money(depositCents)), "");
    }

    private List<Slip.Kind> unallowed(Request request, Consent consent) {
        return main.plan(request, consent).unallowed().stream().map(Slip::kind).toList();
    }

    @Test
    void consentToOneSlipAllowsNoOther() {
        main.send(place("north", 450), Slip.Kind.RANGE);
        Request request = place(withDeposit("north", 45_000, 45_001).onLine("2"));
        assertThat(unallowed(request, Consent.NONE))
                .containsExactly(Slip.Kind.FURTHER, Slip.Kind.RANGE, Slip.Kind.DEPOSIT);
        assertThat(unallowed(request, Consent.of(Slip.Kind.RANGE)))
                .containsExactly(Slip.Kind.FURTHER, Slip.Kind.DEPOSIT);
    }

    @Test
    void consentToAPreviewDoesNotCoverABidThatHasComeSince() {
        main.send(place(step(100, "a")));
        Request second = place(step(200, "b"));
        Planner.Planned shown = main.plan(second, Consent.NONE);
        Consent consent = Consent.to(new Plan(shown.steps(), shown.mistakes(), Optional.empty(), Optional.empty()));
        assertThat(unallowed(second, consent)).isEmpty();
        auction.machine().send(place(step(300, "c")), Slip.Kind.FURTHER);
        assertThat(unallowed(second, consent)).containsExactly(Slip.Kind.FURTHER);
    }

    @ParameterizedTest
    @CsvSource({
        "123450, 123450, true",
        "123450, 123451, true",
        "123450, 125000, true",
        "123450, 129622, true",
        "123450, 130000, false",
        "49999, 50000, false"
    })
    void aDepositJustAboveItsAmountIsASlipUnlessItIsTheListedOne(long cents, long depositCents, boolean slip) {
        assertThat(unallowed(place(withDeposit("south", cents, depositCents)), Consent.NONE))
                .hasSize(slip ? 1 : 0);
    }

    @Test
    void aDepositThatWasNotChosenForTheAmountIsNoSlip() {
        main.send(place(withDeposit("south", 99_000, 100_000), withDeposit("east", 20_000, 100_000)));
        assertThat(unallowed(replace("east", 999), Consent.NONE)).isEmpty();
    }

    @Test
    void everyMistakeIsNamedAndNoConsentAllowsIt() {
        assertThat(main.mistakes(
                        place(wish("west", 1, ""), wish("south", 501, ""), wish("east", 1, "a"), wish("east", 2, "a"))))
                .satisfiesExactly(
                        it -> assertThat(it).contains("no lot west"),
                        it -> assertThat(it).contains("same reference"),
                        it -> assertThat(it).contains("above the deposit"));
    }

    @Test
    void aDepositThatGoesDownFreesNothingForOneThatGoesUp() {
        auction.funds = money(1_000);
        main.send(place(wish("south", 100, ""), wish("east", 100, "")));
        Request swap = new Request.Replace(List.of(
                new Repricing(BidName.of("south"), money(100), Optional.of(money(200))),
                new Repricing(BidName.of("east"), money(100), Optional.of(money(800)))));
        assertThat(main.mistakes(swap)).containsExactly("the deposits come to 300.00, and the account has 0.00 free");
        assertThat(main.mistakes(replace("south", 50))).isEmpty();
    }

    @Test
    void aBidHoldsItsDepositUntilItsWithdrawalHasAReceipt() {
        auction.funds = money(500);
        main.send(place("south", 100));
        main.send(Way.HELD, withdraw("south"));
        assertThat(main.list()).containsExactly("south 100 unconfirmed");
        assertThat(main.mistakes(place("east", 100))).hasSize(1);
        auction.arrive();
        assertThat(main.mistakes(place("east", 100))).isEmpty();
    }

    @Test
    void aNumberedLineIsTakenAsGiven() {
        main.send(
                place(wish("south", 100, "").onLine("7"), wish("south", 200, "").onLine("8")));
        main.send(place(wish("south", 150, "").onLine("8")));
        assertThat(main.bids()).extracting(OwnBid::line).containsExactly("7", "8");
        assertThat(auction.standing()).containsExactly("south 100", "south 150");
    }

    @Test
    void whatWaitsIsListedWhenFundsAreShortAndCanBePartlyLeftOut() {
        auction.funds = money(1_000);
        main.send(place(wish("south", 100, ""), wish("east", 100, "")));
        auction.postpone(800, "south", "east");
        Planner.Planned all = main.plan(again(), Consent.NONE);
        assertThat(all.steps()).extracting(Step::deposit).containsExactly(money(800), money(800));
        assertThat(all.mistakes()).hasSize(1);
        main.send(again(BidName.of("south")));
        assertThat(main.list()).containsExactly("south 100 waiting", "east 100 acknowledged");
    }

    @Test
    void aBidThatWaitsCanBeWithdrawnOrBidOverButNotReplaced() {
        main.send(place(wish("north", 100, ""), wish("south", 100, ""), wish("east", 100, "")));
        auction.postpone();
        assertThat(main.mistakes(replace("north", 50)))
                .singleElement()
                .asString()
                .contains("gavel bid place");
        main.send(place("north", 50));
        main.send(withdraw("south"));
        main.send(place("east", 70));
        main.send(again());
        assertThat(auction.standing()).containsExactly("east 70", "north 50");
    }

    @Test
    void aBidOnADroppedLotIsVoidAndStaysSoWhenTheLotComesBack() {
        main.send(place("east", 77));
        auction.postpone(500, "north");
        assertThat(main.mistakes(withdraw("east"))).containsExactly("day has no lot east");
        auction.postpone();
        main.send(again());
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void anUnconfirmedChangeIsTheLastWordAfterAPostponement() {
        main.send(place("north", 100));
        main.send(Way.UNSENT, replace("north", 50));
        auction.postpone();
        main.send(again());
        assertThat(auction.standing()).containsExactly("north 50");
    }

    /** A plan that compared every row with every other would not end. */
    @Test
    void aFileOfTwinsOnOneLotIsPlannedOnLinesOfTheirOwn() {
        auction.funds = Money.MAX;
        Request file = new Request.Place(Collections.nCopies(200_000, wish("south", 100, "")));
        assertThat(main.plan(file, Consent.NONE).drafts()).hasSize(200_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"south", "east"})
    void aWordThatIsALotAndAReferenceNamesNeitherBidThoughOneHasEnded(String ended) {
        main.send(place(wish("south", 100, "east"), wish("east", 50, "")));
        auction.machine().send(new Request.Withdraw(List.of(BidName.of(ended, ""))));
        assertThat(main.mistakes(replace("east", 400)))
                .singleElement()
                .asString()
                .contains("is a lot, and also the reference");
        assertThat(main.mistakes(withdraw("east")))
                .singleElement()
                .asString()
                .contains("is a lot, and also the reference");
    }

    @Test
    void aLotsNameMeansThatLotThoughItHasHadNoBid() {
        main.send(place(wish("south", 100, "east")));
        assertThat(main.mistakes(replace("east", 120)))
                .singleElement()
                .asString()
                .contains("is a lot, and also");
        main.send(withdraw(BidName.of("south", "east")));
        assertThat(auction.standing()).isEmpty();
    }
}
