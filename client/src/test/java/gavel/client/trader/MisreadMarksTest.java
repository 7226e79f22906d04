package gavel.client.trader;

import static gavel.client.trader.PaperAuction.again;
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
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Scope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A mark joins only what the trader means as one bid, and a folder reads it as the tally does. */
class MisreadMarksTest {
    private final PaperAuction auction = new PaperAuction();
    private final Machine main = auction.machine();
    private final Machine other = auction.machine();

    @Test
    void aProgramsBidOverOneThatWaitsCanBeWithdrawn() {
        main.send(place("north", 100));
        auction.postpone();
        bidWithNoMark(120);
        main.send(withdraw(slotOf(120)));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aProgramsBidOverAnUnsentOneCanBeWithdrawn() {
        main.resend();
        main.send(Way.OUTAGE, place("north", 100));
        bidWithNoMark(120);
        main.send(withdraw(slotOf(120)));
        assertThat(auction.standing()).isEmpty();
    }

    @Test
    void aLateReadDoesNotConfirmAWithdrawalThatMissedItsBid() {
        main.send(place(wish("north", 100, "base")));
        other.send(book(wish("north", 100, "")));
        boolean isDone = verdicts(main.send(Way.UNREAD, withdraw("base"))).contains(Verdict.DONE);
        assertThat(isDone).isEqualTo(auction.standing().isEmpty());
    }

    @Test
    void aNewBidDoesNotShowThatItHasAVoidOnesPrice() {
        assertThat(repeatsTheMark(100)).isEqualTo(repeatsTheMark(101));
    }

    @Test
    void aBidThatABookMovedCanBeLeftWaiting() {
        main.send(book(wish("north", 30, "base").onLine("1")));
        main.send(book(wish("north", 35, "base").onLine("2")));
        auction.postpone();
        main.send(again(BidName.of("base")));
        main.send(again());
        assertThat(auction.standing()).containsExactly("north 35");
    }

    @Test
    void stepsThatSharedAReferenceUnderTheOldRulesBothWait() {
        PaperAuction old = new PaperAuction(Edition.V4);
        Machine desk = old.machine();
        long mark = desk.setting(Way.CONFIRMED).secrets().mark(0, "hedge");
        seal(desk, 1, 30, mark);
        seal(desk, 2, 20, mark);
        old.postpone();
        View before = desk.setting(Way.CONFIRMED).view();
        before.present().lines().setHasMarks(true);
        View upgraded = new View(before.auction().under(Edition.V5), before.listings(), before.key(), desk.keys);
        assertThat(upgraded.bids())
                .extracting(OwnBid::state)
                .containsExactly(OwnBid.State.WAITING, OwnBid.State.WAITING);
    }

    @Test
    void twoNumberedLinesMayBeginWithOneAmount() {
        main.resend();
        other.send(place(wish("north", 30, "").onLine("2")));
        other.send(replace("north", 50));
        main.send(Way.UNREAD, place(wish("north", 30, "").onLine("3")));
        main.send(place(wish("north", 30, "").onLine("3")));
        assertThat(auction.standing()).containsExactlyInAnyOrder("north 50", "north 30");
    }

    private static boolean repeatsTheMark(long euros) {
        PaperAuction paper = new PaperAuction();
        Machine desk = paper.machine();
        desk.send(place("south", 100));
        paper.postpone(500, "north");
        paper.postpone();
        desk.send(place("south", euros));
        return desk.setting(Way.CONFIRMED)
                        .view()
                        .wordsOn("south")
                        .map(word -> word.sealedMark)
                        .distinct()
                        .count()
                == 1;
    }

    private String slotOf(long euros) {
        return main.bids().stream()
                .filter(bid -> bid.amount().equals(Optional.of(money(euros))))
                .findFirst()
                .orElseThrow()
                .slot()
                .toString();
    }

    private void bidWithNoMark(long euros) {
        seal(other, 1, euros, Entries.NO_MARK);
    }

    /** A bid on north from a program that seals for itself. */
    private static void seal(Machine machine, int line, long euros, long mark) {
        Setting setting = machine.setting(Way.CONFIRMED);
        Draft draft = new Draft(
                new LineId("north", Line.numbered(line)),
                setting.timing().revision(),
                mark,
                Optional.of(wish("north", euros, "").ask()),
                money(500),
                "",
                Origin.ELSEWHERE,
                Scope.LINE,
                Optional.empty());
        machine.carryOut(
                Way.CONFIRMED,
                setting,
                new Planner.Planned(
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(draft),
                        List.of(),
                        Set.of(),
                        Map.of(),
                        false,
                        false,
                        true,
                        Optional.empty(),
                        false));
    }

    private static Request book(Wish... rows) {
        return new Request.Book(List.of(rows));
    }
}
