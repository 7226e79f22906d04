package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.market.Capacity.Level;
import gavel.protocol.tally.RowsStored;
import gavel.wire.Wire;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the ledger makes of amendments and curtailments. */
class CapacityTest {
    private static final long NOON = 1_000_000;
    private static final Outcome APPLIED = new Outcome.Applied();

    private final Market market = new Market(TestCluster.of(3, 2, 1));
    private Ledger ledger = new Ledger(market.cluster);

    @BeforeEach
    void list() {
        give(Market.enrol("alice", 1));
        give(Market.enrol("bob", 2));
        give(Market.credit("funds", "alice", 1_000));
        give(market.listMegawatts("morning", NOON - 1));
        give(market.listMegawatts("day", NOON));
    }

    @Test
    void aLotTakesTheAmendmentThatWasSignedLastWhicheverIsLoggedLast() {
        Order first = signed(new Instruction.Amend(market.id("day"), List.of(new Level(0, 60), new Level(1, 0))));
        Order second = signed(amend(0, 100));
        assertThat(give(second)).isEqualTo(APPLIED);
        settle("morning", 0);
        restart();
        assertThat(give(first)).isEqualTo(APPLIED);
        assertThat(offeredMw()).containsExactly(100, 0, 0);
    }

    @Test
    void noDateOrHeightLetsOneOutliveAnAmendmentThatWasSignedAfterItsBlock() {
        give(Order.sign(
                market.cluster, market.keys.exchange(), NOON - 1, new Order.After(Long.MAX_VALUE, amend(0, 1))));
        give(amend(0, 70));
        assertThat(offeredMw()).containsExactly(70, 100, 0);
    }

    @Test
    void theSameFigureCanComeBackWithinOneOutage() {
        LogNet net = new LogNet(market.keys);
        net.log(1).submit(market.order(market.listMegawatts("day", NOON)));
        net.msUntilHeight(1);
        net.kill(2, 0);
        net.kill(3, 0);
        for (int mw : List.of(60, 80, 60)) {
            net.log(1)
                    .hold(
                            market.keys.verified(market.order(1, amend(0, mw))),
                            holds -> assertThat(holds).isTrue());
            net.runMs(100);
        }
        net.kill(1, 0);
        net.start(1, 2, 3);
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntil(() -> net.log(1)
                .ledger()
                .auction(market.id("day"))
                .orElseThrow()
                .cut(0)
                .isPresent());
        ledger = net.log(1).ledger();
        assertThat(offeredMw()).containsExactly(60, 100, 0);
    }

    @Test
    void anAmendmentNeedsDivisibleLotsAndMustComeBeforeTheCut() {
        assertThat(give(amend(2, 5))).isEqualTo(refused(Refusal.SOLD_WHOLE));
        assertThat(give(amend(3, 5))).isEqualTo(refused(Refusal.UNKNOWN_LOT));
        give(amend(0, 60));
        ledger.apply(List.of(market.close("day", 0)));
        assertThat(give(amend(0, 61))).isEqualTo(refused(Refusal.PAST_CLOSE));
        assertThat(give(amend(0, 60)).isRepeat()).isTrue();
        settle("day", 0);
        assertThat(give(amend(0, 61))).isEqualTo(refused(Refusal.PAST_CLOSE));
        assertThat(give(amend(0, 60)).isRepeat()).isTrue();
    }

    @Test
    void refundsTogetherStayWithinWhatThatAuctionChargedAlsoAfterARestart() {
        List<RowsStored> day = settle("day", 300);
        assertThat(give(curtail(0, 60, "alice", 120, day))).isEqualTo(APPLIED);
        assertThat(give(curtail(0, 60, "alice", 120, day)).isRepeat()).isTrue();
        List<RowsStored> morning = settle("morning", 500);
        restart();

        assertThat(give(curtail(1, 0, "alice", 181, day)))
                .isEqualTo(new Outcome.Refused(Refusal.REFUND_TOO_LARGE, "alice"));
        assertThat(give(curtail(1, 0, "bob", 1, day))).isEqualTo(new Outcome.Refused(Refusal.REFUND_TOO_LARGE, "bob"));
        assertThat(give(curtail(1, 0, "alice", 181, morning))).isEqualTo(refused(Refusal.REFUND_TOO_LARGE));
        RowsStored forged = new RowsStored(
                market.id("day"),
                0,
                day.getFirst().revealed(),
                morning.getFirst().charges(),
                day.getFirst().certificate());
        assertThat(give(curtail(1, 0, "alice", 181, List.of(forged)))).isEqualTo(refused(Refusal.REFUND_TOO_LARGE));
        assertThat(give(curtail(1, 0, "alice", 180, day))).isEqualTo(APPLIED);

        Account alice = ledger.account("alice").orElseThrow();
        assertThat(List.of(alice.balance(), alice.charged())).containsExactly(new Money(500), new Money(500));
    }

    @Test
    void aCurtailmentIsRefusedIfItIsEarlyRaisesALotOrWasWorkedOutBeforeAnother() {
        assertThat(give(curtail(0, 60, "alice", 0, List.of()))).isEqualTo(refused(Refusal.NOT_SETTLED));
        List<RowsStored> day = settle("day", 300);
        give(curtail(0, 60, "alice", 120, day));
        assertThat(give(curtail(0, 50, "alice", 150, day))).isEqualTo(refused(Refusal.TOO_OLD));
        assertThat(give(curtail(1, 70, "alice", 0, day))).isEqualTo(refused(Refusal.CUT_FURTHER));
    }

    @Test
    void aLedgerThatJumpsOverACurtailmentHasItInBothOfItsLists() {
        List<RowsStored> day = settle("day", 300);
        Ledger behind = new Ledger(market.cluster);
        behind.restore(ledger.snapshot());
        give(curtail(0, 60, "alice", 120, day));
        settle("morning", 0);
        behind.restore(ledger.snapshot());
        assertThat(behind.ended(0).capacity().curtailedMw(0)).contains(60);
        assertThat(behind.snapshot().pages())
                .containsExactlyElementsOf(ledger.snapshot().pages());
    }

    @Test
    @ExpectedToFail(value = "an auction's summary has every changed lot", withExceptions = AssertionError.class)
    void aReadDoesNotGrowWithTheLotsThatWereAmended() {
        give(amend(0, 60));
        int bytes = Wire.encode(AuctionInfo.of(ledger, market.id("day"))).length;
        give(amend(1, 60));
        assertThat(Wire.encode(AuctionInfo.of(ledger, market.id("day")))).hasSize(bytes);
    }

    private Instruction amend(int lot, int mw) {
        return new Instruction.Amend(market.id("day"), List.of(new Level(lot, mw)));
    }

    private Instruction curtail(int earlier, int mw, String account, long cents, List<RowsStored> charged) {
        List<Instruction.Transfer> refunds = List.of(new Instruction.Transfer(account, new Money(cents)));
        return new Instruction.Curtail(market.id("day"), earlier, List.of(new Level(0, mw)), refunds, charged);
    }

    private static Outcome refused(Refusal why) {
        return new Outcome.Refused(why, "day");
    }

    private List<Integer> offeredMw() {
        return IntStream.range(0, 3)
                .mapToObj(ledger.auction(market.id("day")).orElseThrow()::offeredMw)
                .toList();
    }

    private List<RowsStored> settle(String name, long cents) {
        Command.Settle settle = market.settleMegawatts(name, cents);
        ledger.apply(List.of(market.close(name, 0)));
        ledger.apply(List.of(settle));
        return settle.settlement().shards();
    }

    private void restart() {
        Snapshot snapshot = Snapshot.of(ledger.snapshot().pages());
        ledger = new Ledger(market.cluster);
        ledger.restore(snapshot);
    }

    private Order signed(Instruction instruction) {
        return market.order(ledger.height(), instruction);
    }

    private Outcome give(Instruction instruction) {
        return give(signed(instruction));
    }

    private Outcome give(Order order) {
        ledger.apply(List.of(order));
        return ledger.decided(order).orElseThrow().outcome();
    }
}
