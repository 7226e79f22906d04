package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.bid.Line;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Ties;
import gavel.wire.Digest;
import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What validators are sent does not change with the amounts, and a write-only amount stays so. */
class BlindToAmountsTest {
    private interface Day {
        void play(PaperAuction auction, Machine main, long secret);
    }

    private static final MarketRules LIMIT = new MarketRules(Ties.EARLIEST, Collateral.LIMIT, Disclosure.PUBLIC);

    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();

    @Test
    void aStoredChangeIsCarriedOverWhateverTheNewStandardDeposit() {
        assertAlike(250, 350, (paper, desk, secret) -> {
            desk.send(place("south", 100));
            desk.send(Way.OUTAGE, replace("south", secret));
            paper.postpone(300, "south");
            paper.machine().send(again());
            desk.resend();
            assertThat(paper.standing()).containsExactly("south " + secret);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoredChangeFollowsAnUnseenLowerDepositJustIfTheRestIsSpent(boolean spent) {
        assertAlike(199, 201, (paper, desk, secret) -> {
            paper.funds = money(spent ? 700 : 1_000);
            desk.send(place("south", 100));
            Repricing lower = new Repricing(BidName.of("south"), money(110), Optional.of(money(200)));
            paper.machine().send(new Request.Replace(List.of(lower)));
            paper.machine().send(place("east", 70));
            desk.send(Way.OUTAGE, replace("south", secret));
            desk.resend();
            OwnBid bid = desk.bids().getFirst();
            assertThat(bid.amount()).contains(money(secret));
            assertThat(bid.deposit()).isEqualTo(money(spent ? 200 : 500));
            assertThat(bid.remark().isPresent()).isEqualTo(spent && secret > 200);
        });
    }

    @Test
    void oneAmountOutsideItsRangeStopsAllThatWait() {
        main.send(place(wish("north", 450, ""), wish("south", 100, "")), Slip.Kind.RANGE);
        auction.postpone();
        assertThatThrownBy(() -> main.send(again()))
                .isInstanceOf(NothingSent.class)
                .hasMessageContaining("lot north: 450.00 is outside");
        main.send(again(BidName.of("north")));
        assertThat(auction.standing()).containsExactly("south 100");
        main.send(again(), Slip.Kind.RANGE);
        assertThat(auction.standing()).containsExactly("north 450", "south 100");
    }

    @Test
    void replacementsGoInTheSameOrderWhicheverIsUnchanged() {
        assertAlike(100, 101, (_, desk, secret) -> {
            desk.send(place(wish("south", 100, ""), wish("east", 100, "")));
            desk.send(new Request.Replace(List.of(
                    new Repricing(BidName.of("south"), money(secret), Optional.empty()),
                    new Repricing(BidName.of("east"), money(90), Optional.empty()))));
        });
    }

    @Test
    void aFurtherBidsGuardsDoNotShowWhetherItsPriceChanged() {
        assertAlike(100, 101, (_, desk, secret) -> {
            desk.send(place(wish("south", 100, "a")), Slip.Kind.FURTHER);
            desk.send(replace("a", secret));
            desk.send(replace("a", 50));
        });
    }

    @Test
    void aBookUsesTheSameLinesWhicheverStepIsUnchanged() {
        for (long unchanged : List.of(40L, 30L, 20L)) {
            assertAlike(unchanged, 35, (_, desk, secret) -> {
                desk.send(book(40, 30, 20));
                desk.send(book(41, secret));
            });
        }
    }

    /** Equal steps could not keep to such a rule, and so would show. */
    @ParameterizedTest
    @EnumSource(names = {"V4", "V5"})
    void theFirstOfALotsStepsDoesNotAlwaysHaveItsLowestLine(Edition rules) {
        assertThat(LongStream.range(1, 13).mapToObj(tens -> linesOfACurveFrom(tens, rules)))
                .anyMatch(lines -> !lines.getFirst().equals(Collections.min(lines)));
    }

    private static List<Line> linesOfACurveFrom(long tens, Edition rules) {
        PaperAuction paper = new PaperAuction(rules);
        List<Wish> steps = LongStream.range(10 * tens, 10 * tens + 10)
                .mapToObj(price -> wish("south", price, ""))
                .toList();
        return paper.machine().plan(new Request.Place(steps), Consent.of(Slip.Kind.FURTHER)).drafts().stream()
                .map(draft -> draft.id().line())
                .toList();
    }

    @Test
    void underTheOldRulesTooANewBidDoesNotTakeTheLineOfAVoidOneWithItsPrice() {
        PaperAuction paper = new PaperAuction(Edition.V4);
        Machine desk = paper.machine();
        Line before = lineOfAFurtherBid(desk);
        desk.send(place("south", 100), Slip.Kind.FURTHER);
        paper.postpone(500, "north");
        paper.postpone();
        assertThat(lineOfAFurtherBid(desk)).isNotEqualTo(before);
    }

    private static Line lineOfAFurtherBid(Machine desk) {
        return desk.plan(place("south", 100), Consent.of(Slip.Kind.FURTHER))
                .drafts()
                .getFirst()
                .id()
                .line();
    }

    @Test
    void theOrderOfDepositsDoesNotShowWhichRowLeads() {
        for (long secret = 11; secret < 20; secret++) {
            assertAlike(
                    10,
                    secret,
                    (_, desk, from) -> desk.send(new Request.Place(LongStream.range(0, 12)
                            .mapToObj(row -> Wish.of("south", money(from + row), Optional.of(money(200 + row % 2)), ""))
                            .toList())));
        }
    }

    @Test
    void theOldSlotOfAWithdrawnStepDoesNotShowWhetherABookHadChangedItsPrice() {
        assertAlike(30, 31, (_, desk, secret) -> {
            desk.send(book(30, 20));
            String slot = desk.bids().getFirst().slot().toString();
            desk.send(book(secret, 21));
            desk.send(new Request.Withdraw(List.of(BidName.onLine("south", "1"), BidName.onLine("south", "2"))));
            assertThat(verdicts(desk.send(withdraw(slot))))
                    .containsExactly(secret == 30 ? Outcome.Verdict.DONE : Outcome.Verdict.PASSED_OVER);
        });
    }

    /** A request that a slow read has stopped is planned again, unless other amounts would have gone before that read. */
    @Test
    void aPlanKnowsWhenOnlyAnEqualAmountHasStoppedIt() {
        main.send(book(30, 20));
        String slot = main.bids().getFirst().slot().toString();
        main.send(book(31, 21));
        main.send(place("east", 40));

        assertThat(List.of(
                        place(wish("east", 40, "").onLine("2")),
                        new Request.Withdraw(
                                List.of(BidName.of("east", "").asking(Optional.of(money(41)), Optional.empty()))),
                        withdraw(slot)))
                .map(request -> main.plan(request, Consent.NONE))
                .allMatch(plan -> !plan.isClean() && plan.onlyAmountsStopIt());
        assertThat(main.plan(withdraw("unknown"), Consent.NONE).onlyAmountsStopIt())
                .isFalse();
    }

    @Test
    void orAnExposureInAnotherAuction() {
        Words other = new Words(Digest.ZERO, 0);
        other.apply(new Fact.Listed(new Listing("other", 1, LIMIT, List.of(Listing.Lot.named("west")))));
        Funds spent = new Funds(money(1), BigInteger.valueOf(100), false, List.of(new UncommittedBooks(other)));

        Planner.Planned plan = Planner.plan(
                with(main.setting(Way.CONFIRMED), spent, Optional.empty()), place("south", 50), Consent.NONE);

        assertThat(plan.mistakes()).hasSize(1);
        assertThat(plan.onlyAmountsStopIt()).isTrue();
    }

    @Test
    void orARiseBesideAnExposureThatIsNotKnown() {
        auction.market = LIMIT;
        auction.postpone();
        main.send(place("south", 100));
        Setting known = main.setting(Way.CONFIRMED);
        Setting unknown = with(known, known.funds(), Optional.of("it lacks a key"));

        assertThat(Planner.plan(unknown, replace("south", 99), Consent.NONE).isClean())
                .isTrue();
        Planner.Planned rise = Planner.plan(unknown, replace("south", 101), Consent.NONE);
        assertThat(rise.unallowed()).hasSize(1);
        assertThat(rise.onlyAmountsStopIt()).isTrue();
    }

    private static Setting with(Setting it, Funds funds, Optional<String> unreadExposure) {
        return new Setting(
                it.view(),
                it.terms(),
                it.secrets(),
                it.deposit(),
                funds,
                it.timing(),
                it.unreadEarlier(),
                unreadExposure,
                it.writeOnly());
    }

    @Test
    void aNewFirstStepStillCostsTheOthersNoRank() {
        main.send(book(30, 20));
        assertThat(main.plan(book(40, 30, 20), Consent.NONE).steps())
                .extracting(Step::action)
                .containsExactly(Action.PLACE, Action.KEEP, Action.KEEP);
    }

    @Test
    void lineOneDoesNotShowTheCheapestRow() {
        assertAlike(10, 30, (_, desk, secret) -> desk.send(place("south", secret, 20)));
        assertAlike(
                10,
                30,
                (_, desk, secret) -> desk.send(
                        place(Wish.of("south", money(secret), Optional.of(money(300)), ""), wish("south", 20, ""))));
    }

    @Test
    void aWriteOnlyBidStaysSoWhenAnOrdinaryProcessPlacesItAgain() {
        main.send(place("east", 70));
        main.writeOnly = true;
        main.send(place("south", 100));
        main.writeOnly = false;
        for (int postponements = 0; postponements < 2; postponements++) {
            auction.postpone();
            main.send(again());
            assertThat(auction.machine().list()).containsExactly("east 70 acknowledged", "south ? acknowledged");
        }
    }

    @Test
    void aWriteOnlyChangeStaysSoWhenAnOrdinaryProcessDatesIt() {
        main.send(place(wish("south", 100, "a"), wish("east", 100, "b")));
        auction.machine()
                .send(new Request.Book(
                        List.of(wish("south", 90, "a"), wish("east", 90, "b").onLine("2"))));
        main.writeOnly = true;
        main.send(Way.OUTAGE, replace("a", 50));
        main.send(Way.OUTAGE, replace("b", 50));
        main.writeOnly = false;
        main.resend();
        assertThat(auction.machine().list()).contains("south ? acknowledged", "east ? acknowledged");
    }

    private static Request book(long... euros) {
        return new Request.Book(
                LongStream.of(euros).mapToObj(it -> wish("south", it, "")).toList());
    }

    private static void assertAlike(long one, long other, Day day) {
        assertThat(headers(day, one)).isNotEmpty().isEqualTo(headers(day, other));
    }

    /** In the order of arrival. A line that is a hash goes by when it first appeared. */
    private static List<String> headers(Day day, long secret) {
        PaperAuction paper = new PaperAuction();
        day.play(paper, paper.machine(), secret);
        Collection<Word> words =
                paper.machine().setting(Way.CONFIRMED).view().present().all();
        List<Line> lines = words.stream().map(word -> word.id.line()).toList();
        return words.stream()
                .map(word -> "%s, line %s, deposit %s, revision %d"
                        .formatted(
                                word.id.lot(),
                                word.id.line().number().isPresent()
                                        ? word.id.line()
                                        : "#" + lines.indexOf(word.id.line()),
                                word.deposit,
                                word.precedence.revision()))
                .toList();
    }

    @Test
    @ExpectedToFail(
            value = "unnamed steps fill the first lines, and a step that moves to another line loses its rank in a tie",
            withExceptions = AssertionError.class)
    void aDroppedStepCostsTheOthersNoRank() {
        for (long kept : List.of(40L, 30L)) {
            Machine desk = new PaperAuction().machine();
            desk.send(book(40, 30));
            assertThat(desk.plan(book(kept), Consent.NONE).steps())
                    .extracting(Step::action)
                    .contains(Action.KEEP);
        }
    }
}
