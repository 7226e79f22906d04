package gavel.client.trader;

import static gavel.client.trader.PaperAuction.book;
import static gavel.client.trader.PaperAuction.money;
import static gavel.client.trader.PaperAuction.place;
import static gavel.client.trader.PaperAuction.replace;
import static gavel.client.trader.PaperAuction.step;
import static gavel.client.trader.PaperAuction.verdicts;
import static gavel.client.trader.PaperAuction.wish;
import static gavel.client.trader.PaperAuction.withdraw;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.PaperAuction.Machine;
import gavel.client.trader.PaperAuction.Way;
import gavel.client.trader.Plan.Action;
import gavel.protocol.api.Reason;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The trader is told what became of an instruction, and of nothing that did not happen. */
class TellingTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();
    private final Machine other = auction.machine();

    @Test
    void aBidThatMeetsAnUnreadCancellationIsNotCalledRefused() {
        main.list();
        Setting setting = main.setting(Way.UNSENT);
        Planner.Planned planned = Planner.plan(setting, place("north", 100), Consent.of());
        main.carryOut(Way.UNSENT, setting, place("north", 100), planned);
        Words known = setting.view().present();
        List<Word> sent = List.copyOf(known.all());
        sent.forEach(word -> known.apply(new Fact.TurnedAway(word.slot, Reason.CANCELLED)));
        View after =
                new View(setting.view().auction(), List.of(known), Optional.of(auction.key.verifyingKey()), main.keys);
        Verdicts told =
                new Verdicts(place("north", 100), planned, sent, after, Optional.of("no quorum"), Optional.empty());
        assertThat(verdicts(told.rows())).containsExactly(Verdict.WAITING);
        assertThat(after.bids()).extracting(OwnBid::state).containsExactly(OwnBid.State.UNCONFIRMED);
    }

    @Test
    void aWithdrawalOfALotIsToldOfALaterBidThere() {
        main.send(place("north", 100));
        Setting setting = main.setting(Way.CONFIRMED);
        Planner.Planned planned = Planner.plan(setting, withdraw("north"), Consent.NONE);
        other.send(place(wish("north", 190, "").onLine("2")));
        main.carryOut(Way.CONFIRMED, setting, withdraw("north"), planned);
        assertThat(main.alerts).singleElement().asString().contains("another bid of 190.00 on north");
    }

    @Test
    void placingAgainTellsOfABidThatItsFirstReadDidNotShow() {
        other.send(Way.HELD, place("north", 100));
        auction.postpone();
        Planner.Planned planned = main.plan(PaperAuction.again(), Consent.NONE);
        auction.arrive();
        assertThat(main.carryOut(Way.CONFIRMED, main.setting(Way.CONFIRMED), PaperAuction.again(), planned))
                .isEmpty();
        assertThat(main.alerts).singleElement().asString().contains("still waits");
    }

    @Test
    void aChangeIsNotCalledOverriddenByOneThatMayNeverCount() {
        main.send(place("north", 100));
        Setting setting = main.setting(Way.CONFIRMED);
        Planner.Planned planned = Planner.plan(setting, replace("north", 190), Consent.NONE);
        other.send(Way.HELD, replace("north", 50));
        Optional<Ask> later = Optional.of(new Ask(PaperAuction.money(50), Optional.empty()));
        auction.held.forEach(
                sent -> setting.view().present().apply(new Fact.Found(sent.entry(), "north", later, false)));
        assertThat(verdicts(main.carryOut(Way.CONFIRMED, setting, replace("north", 190), planned)))
                .containsExactly(Verdict.UNCONFIRMED);
        assertThat(auction.standing()).containsExactly("north 190");
    }

    @Test
    void aWithdrawalFromTheWrongLotCountsNoBid() {
        main.send(place("north", 100));
        for (BidName wrong : List.of(BidName.of("south"), BidName.onLine("north", "2"), BidName.of("hour", "a"))) {
            assertThat(main.send(withdraw(wrong)))
                    .singleElement()
                    .matches(row -> row.bid().isEmpty());
            assertThat(main.alerts).singleElement().asString().contains("none was withdrawn");
        }
        assertThat(auction.standing()).containsExactly("north 100");
    }

    @Test
    void aVoidBidIsListedUntilSomethingLaterIsGivenForIt() {
        main.send(book(wish("east", 50, ""), wish("south", 40, ""), wish("south", 30, "")));
        auction.postpone(500, "north");
        assertThat(main.list()).containsExactly("east 50 excluded", "south 40 excluded", "south 30 excluded");
        auction.postpone();
        main.send(withdraw("south"));
        auction.postpone();
        assertThat(main.list()).containsExactly("east 50 excluded");
    }

    @Test
    void aVoidStepIsPastOnceItsReferenceIsPlacedUnderTheNewKey() {
        main.send(place(step(30, "base"), step(20, "peak")));
        auction.revokeKey();
        other.keys.add(auction.key);
        other.send(place(step(25, "base")));
        assertThat(other.list()).containsExactly("hour 25 acknowledged", "hour 20 excluded");
        assertThat(verdicts(other.send(PaperAuction.again()))).containsExactly(Verdict.LEFT_OUT);
    }

    @Test
    void aWithdrawalOfALotHasARowForEachBidAndCanBeRepeated() {
        main.send(place("north", 100, 90));
        assertThat(main.send(withdraw("north")))
                .extracting(row -> row.bid().orElseThrow().state())
                .containsExactly(OwnBid.State.WITHDRAWN, OwnBid.State.WITHDRAWN);
        assertThat(verdicts(main.send(withdraw("north")))).containsExactly(Verdict.DONE);
        assertThat(main.alerts).isEmpty();
    }

    @Test
    void aWithdrawalThatWentBeforeItsReadSaysWhatItEnded() {
        main.send(place("north", 100));
        other.send(place(wish("north", 190, "").onLine("2"), wish("south", 70, "")));
        assertThat(main.send(Way.UNREAD, withdraw(BidName.of("north"), BidName.of("south"))))
                .extracting(row -> row.bid().flatMap(OwnBid::amount).orElseThrow())
                .containsExactly(money(100), money(190), money(70));
        assertThat(main.alerts).isEmpty();
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aBookThatWentBeforeItsReadIsComparedWithWhatStoodAndNotWithItsFolder() {
        main.send(book(wish("north", 60, ""), wish("south", 60, "")));
        other.send(book(wish("north", 70, ""), wish("south", 80, ""), wish("east", 90, "")));
        List<Outcome.Row> rows = main.send(Way.UNREAD, book(wish("north", 60, ""), wish("south", 80, "")));
        assertThat(rows)
                .extracting(row -> row.step().action())
                .containsExactly(Action.REPLACE, Action.KEEP, Action.WITHDRAW);
        assertThat(verdicts(rows)).containsOnly(Verdict.DONE);
    }

    @Test
    void aBookSaysWhenAnUnchangedStepRanksAnew() {
        main.send(book(step(40, ""), step(30, ""), step(20, "peak")));
        main.send(book(step(41, ""), step(30, ""), step(20, "peak")));
        assertThat(main.notes).isEmpty();
        assertThat(main.send(book(step(30, ""), step(20, "peak"))))
                .extracting(row -> row.step().action(), row -> row.step().ranksAnew())
                .containsExactly(tuple(Action.REPLACE, true), tuple(Action.KEEP, false), tuple(Action.WITHDRAW, false));
        assertThat(main.notes).singleElement().asString().contains("1 unchanged row", "rank anew");
    }
}
