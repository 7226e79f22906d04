package gavel.core.log;

import static gavel.core.log.Market.credit;
import static gavel.core.log.Market.enrol;
import static gavel.core.log.Market.key;
import static gavel.core.log.Market.payOut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.core.TestCluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Account;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.ledger.Stage;
import gavel.protocol.legacy.InheritedNames;
import gavel.protocol.log.Block;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Chain;
import gavel.protocol.log.Commit;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private static final TestCluster KEYS = TestCluster.of(3, 2, 2);

    private final Market market = new Market(KEYS);
    private final Ledger ledger = new Ledger(KEYS.cluster());

    @BeforeEach
    void aliceHasAHundred() {
        order(enrol("alice", 1));
        order(credit("first", "alice", 100));
    }

    @Test
    void aShardsAccountsAreFoundAmongTheOthers() {
        IntStream.range(2, 12).forEach(number -> order(enrol("trader-" + number, number)));
        for (int shard : List.of(0, 1)) {
            assertThat(ledger.accountsOf(shard, 3))
                    .isNotEmpty()
                    .isEqualTo(IntStream.range(3, 11)
                            .filter(number -> KEYS.cluster()
                                            .shardOf(ledger.account(number).name())
                                    == shard)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void moneyMovesOnceUnderAReference() {
        assertThat(order(credit("first", "alice", 100))).isEqualTo(new Outcome.Repeated());
        assertRefused(credit("first", "alice", 101), Refusal.REFERENCE_TAKEN, "first");
        assertRefused(payOut("first", "alice", 100), Refusal.REFERENCE_TAKEN, "first");
        assertThat(alice().balance()).isEqualTo(new Money(100));
    }

    @Test
    void aRefusedOrderCannotBeReplayedOnceItWouldPass() {
        Order tooMuch = market.order(payOut("out", "alice", 150));
        apply(tooMuch);
        order(credit("second", "alice", 100));
        apply(tooMuch);
        assertThat(alice().paidOut()).isEqualTo(Money.ZERO);
        assertThat(order(tooMuch.instruction())).isEqualTo(new Outcome.Applied());
    }

    @Test
    void aForgottenOrderCannotBeReplayed() {
        Order suspend = market.order(new Instruction.Suspend("alice", true));
        apply(suspend);
        for (int i = 0; i < 4096; i++) {
            order(new Instruction.Suspend("alice", false));
        }
        assertThat(ledger.decided(suspend)).isEmpty();
        assertThat(ledger.wants(suspend)).isFalse();
    }

    @Test
    void aBadRowRefusesTheWholeOrderAndIsNamed() {
        var rows =
                List.of(new Instruction.Transfer("alice", new Money(5)), new Instruction.Transfer("bob", Money.ZERO));
        assertRefused(new Instruction.Credit("both", rows), Refusal.UNKNOWN_ACCOUNT, "bob");
        assertRefused(credit("huge", "alice", Money.MAX_CENTS), Refusal.TOO_MUCH_MONEY, "alice");
        assertThat(alice().balance()).isEqualTo(new Money(100));
    }

    @Test
    void aKeyBelongsToOneAccountForEver() {
        order(new Instruction.ChangeKey("alice", key(2)));
        assertRefused(enrol("bob", 1), Refusal.KEY_TAKEN, "bob");
        assertRefused(enrol("alice", 3), Refusal.ACCOUNT_EXISTS, "alice");
        assertRefused(new Instruction.ChangeKey("alice", key(1)), Refusal.KEY_TAKEN, "alice");
        assertThat(order(enrol("alice", 1))).isEqualTo(new Outcome.Repeated());
        assertThat(alice().key()).isEqualTo(key(2));
    }

    @Test
    void anAccountCanJoinAndBeFundedUntilTheCloseEntry() {
        Auction day = list("day");
        apply(market.close("day", 1));
        order(enrol("bob", 2));
        order(credit("bob", "bob", 7));
        assertThat(day.closeEntry()).isEmpty();
        apply(market.close("day", 0));
        order(enrol("carol", 3));
        order(credit("late", "bob", 1));
        assertThat(day.bidders().fundsCents(day.bidders().number(key(2)))).isEqualTo(7);
        assertThat(day.bidders().number(key(3))).isEqualTo(-1);
    }

    @Test
    void thereIsNoCancellingAfterTheCloseEntry() {
        list("day");
        close("day");
        assertRefused(new Instruction.Cancel(market.id("day"), "regret"), Refusal.PAST_CLOSE_ENTRY, "day");
    }

    @Test
    void aCancelledAuctionNeverCloses() {
        Auction day = list("day");
        apply(market.close("day", 0));
        order(new Instruction.Cancel(day.id(), "storm"));
        assertRefused(market.list("day"), Refusal.AUCTION_ENDED, "day");
        close("day");
        assertThat(day.stage()).isEqualTo(Stage.CANCELLED);
        assertThat(day.closeEntry()).isEmpty();
    }

    @Test
    void aCancelledAuctionSaysWhichShardsHadTheirCuts() {
        Auction early = list("early");
        order(new Instruction.Cancel(early.id(), "storm"));
        Auction late = list("late");
        apply(market.close("late", 1));
        order(new Instruction.Cancel(late.id(), "storm"));

        assertThat(AuctionInfo.of(ledger, early.id()).cut()).isEmpty();
        assertThat(AuctionInfo.of(ledger, late.id()).cut()).contains(List.of(1));
    }

    @Test
    void anAuctionKeepsItsFirstReserves() {
        Auction day = list("day");
        var other =
                new Instruction.ListAuction(day.listing(), market.list("other").reserves());
        assertThat(order(other)).isEqualTo(new Outcome.Repeated());
        assertThat(day.reserves()).isEqualTo(market.list("day").reserves());
    }

    @Test
    void theUnlockNeedsTheCloseEntryAndEveryShardAndFixesTheBlinds() {
        Auction day = list("day");
        Command first = market.blind("day", 2, 1);
        apply(first, market.blind("day", 2, 2), market.hold("day", 1));
        apply(market.close("day", 0), market.hold("day", 0));
        apply(market.close("day", 1));
        assertThat(day.stage()).isEqualTo(Stage.CLOSED);
        apply(market.hold("day", 1));
        apply(market.blind("day", 1, 3));
        assertThat(day.unlock().orElseThrow().blinds()).isEqualTo(((Command.Publish) first).copies());
        assertThat(day.blinds()).isEqualTo(((Command.Publish) first).copies());
    }

    @Test
    void unsettledAuctionsAreBounded() {
        IntStream.range(0, Ledger.MAX_UNSETTLED).forEach(i -> list("day-" + i));
        assertRefused(market.list("more"), Refusal.TOO_MANY_AUCTIONS, "more");
    }

    @Test
    void fourHundredThousandAccountsSurviveASnapshotOfManyPages() {
        for (int first = 10; first < 400_010; first += Instruction.MAX_ROWS) {
            order(new Instruction.Enrol(IntStream.range(first, first + Instruction.MAX_ROWS)
                    .mapToObj(i -> new Instruction.Enrolment("trader-" + i, key(i), Optional.empty()))
                    .toList()));
        }
        Market next = market.next(1);
        order(Instruction.HandOver.to(next.cluster));
        List<byte[]> pages = ledger.snapshot().pages();
        Checkpoint last = Checkpoint.of(ledger.snapshot(), Digest.ZERO, pages);
        var certified = new CertifiedCheckpoint(last, KEYS.certify(last.statement(), 1));
        var inherit = Instruction.Inherit.from(market.cluster, certified, pages);

        Ledger heir = new Ledger(next.cluster);
        assertThat(heir.judge(next.order(inherit.get(1)))).isEqualTo(new Outcome.Refused(Refusal.BAD_INHERITANCE, ""));
        inherit.forEach(page -> heir.apply(List.of(next.order(page))));
        assertThat(heir.accountCount()).isEqualTo(400_001);
        assertThat(heir.account(400_000)).isEqualTo(ledger.account(400_000));
    }

    @Test
    void anHeirKeepsItsPredecessorsAuctionNamesAlsoAcrossASnapshot() {
        Market next = market.next(1);
        Ledger heir = heirOfOneDay(next, order -> order);
        heir.apply(List.of(next.order(Instruction.HandOver.to(next.next(1).cluster))));
        Ledger restored = new Ledger(next.cluster);
        restored.restore(Snapshot.of(heir.snapshot().pages()));
        assertThat(List.of("day", "night")).map(restored::mayHaveInheritedName).containsExactly(true, false);
    }

    @Test
    void oneThatTookOverUnderAnEarlierReleaseFindsThemInItsFirstBlocks() {
        Market next = market.next(1);
        endOneDay(next);
        List<Order> orders = new ArrayList<>(List.of(next.order(credit("early", "alice", 1))));
        market.inheritance(ledger).forEach(page -> orders.add(next.order(page)));
        Chain heir = new Chain(next.cluster);
        InheritedNames names = new InheritedNames();
        List<Optional<List<String>>> found = new ArrayList<>();
        for (Order order : orders) {
            Body body = new Body(List.of(new Command.OrderV1(order)));
            BlockHeader header = heir.next(body, body.digest()).orElseThrow();
            Block block = new Block(new Commit(0, header, KEYS.certify(header.digest(), 1)), body);
            heir.apply(block);
            found.add(names.after(block));
        }
        assertThat(found).containsExactly(Optional.empty(), Optional.of(List.of("day")));
        assertThat(heir.ledger().judge(next.order(next.list("night"))))
                .isEqualTo(new Outcome.Refused(Refusal.NAMES_UNKNOWN, ""));
    }

    @Test
    void anHeirRefusesItsPredecessorsAuctionNames() {
        Market next = market.next(1);
        assertRefusesOnlyDay(next, heirOfOneDay(next, order -> order));
    }

    @Test
    void soDoesTheHeirOfOneThatHadThemRecalled() {
        Market third = market.next(1).next(1);
        assertRefusesOnlyDay(third, heirAfter(new Instruction.Recall(List.of("day"))));
    }

    @Test
    void afterTwoHandoversByAnEarlierReleaseNothingIsListedUntilTheNamesAreRecalled() {
        Market third = market.next(1).next(1);
        Ledger heir = heirAfter();
        assertThat(heir.mayHaveInheritedName("day")).isTrue();
        assertThat(heir.judge(third.order(third.list("day"))))
                .isEqualTo(new Outcome.Refused(Refusal.NAMES_UNKNOWN, ""));

        heir.apply(List.of(third.order(new Instruction.Recall(List.of("day")))));
        assertRefusesOnlyDay(third, heir);
        assertThat(heir.judge(third.order(new Instruction.Recall(List.of("day")))))
                .isEqualTo(new Outcome.Repeated());

        heir.apply(List.of(third.order(Instruction.HandOver.to(third.next(1).cluster))));
        Ledger restored = new Ledger(third.cluster);
        restored.restore(Snapshot.of(heir.snapshot().pages()));
        assertThat(List.of("day", "night")).map(restored::mayHaveInheritedName).containsExactly(true, false);
    }

    @Test
    void aRecallOfAnEarlierReleaseStillGivesNamesOnlyOnce() {
        Market next = market.next(1);
        Ledger heir = heirOfOneDay(next, Command.OrderV1::new);
        Stream.of(List.of("day"), List.of("night"))
                .forEach(names -> heir.apply(List.of(next.order(new Instruction.RecallV1(names)))));
        assertRefusesOnlyDay(next, heir);
    }

    private static void assertRefusesOnlyDay(Market exchange, Ledger heir) {
        assertThat(heir.judge(exchange.order(exchange.list("day"))))
                .isEqualTo(new Outcome.Refused(Refusal.INHERITED_NAME, "day"));
        assertThat(heir.judge(exchange.order(exchange.list("night")))).isInstanceOf(Outcome.Listed.class);
    }

    /** The third cluster, where the second took over under 2.0.0 and then had these orders. */
    private Ledger heirAfter(Instruction... orders) {
        Market second = market.next(1);
        Market third = second.next(1);
        Ledger between = heirOfOneDay(second, Command.OrderV1::new);
        Stream.of(orders).forEach(order -> between.apply(List.of(second.order(order))));
        between.apply(List.of(second.order(Instruction.HandOver.to(third.cluster))));
        Ledger heir = new Ledger(third.cluster);
        second.inheritance(between).forEach(page -> heir.apply(List.of(third.order(page))));
        var _ = heir.predecessor().orElseThrow();
        return heir;
    }

    private Ledger heirOfOneDay(Market next, Function<Order, Command> form) {
        endOneDay(next);
        Ledger heir = new Ledger(next.cluster);
        market.inheritance(ledger).forEach(page -> heir.apply(List.of(form.apply(next.order(page)))));
        return heir;
    }

    private void endOneDay(Market next) {
        order(new Instruction.ListAuctionV1(market.list("day")));
        close("day");
        apply(market.settle("day", "alice", 5));
        order(Instruction.HandOver.to(next.cluster));
    }

    @Test
    void anHeirTakesOverOnlyFromTheClusterThatItsRosterNames() {
        Roster real = market.cluster.roster();
        Market trial =
                market.with(new Roster("trial", 1, real.threshold(), real.shards(), real.exchange(), real.members()));
        Market heir = market.next(1);
        Ledger trials = new Ledger(trial.cluster);
        assertThat(trials.judge(trial.order(Instruction.HandOver.to(heir.cluster))))
                .isEqualTo(new Outcome.Refused(Refusal.BAD_SUCCESSOR, ""));

        // Even if the trial cluster's validators certify that it has handed over to this heir.
        Market trialsHeir = trial.next(1);
        trials.apply(List.of(trial.order(Instruction.HandOver.to(trialsHeir.cluster))));
        List<byte[]> pages = trials.snapshot().pages();
        List<Digest> digests =
                Checkpoint.of(trials.snapshot(), Digest.ZERO, pages).pages();
        Checkpoint last = new Checkpoint(1, Digest.ZERO, digests, Optional.of(heir.cluster.id()));
        var certified = new CertifiedCheckpoint(last, trial.keys.certify(last.statement(), 1));
        assertThat(certified.verify(trial.cluster)).isTrue();
        assertThat(new Ledger(heir.cluster)
                        .judge(heir.order(Instruction.Inherit.from(trial.cluster, certified, pages)
                                .getFirst())))
                .isEqualTo(new Outcome.Refused(Refusal.BAD_INHERITANCE, ""));
    }

    @Test
    void eachPayoutRecordsWhatItPaidAlsoAcrossASnapshot() {
        order(payOut("at-once", "alice", 10));
        list("other");
        list("day");
        order(payOut("older", "alice", 20));
        order(new Instruction.PayOut(
                "newer", Collections.nCopies(2, new Instruction.Transfer("alice", new Money(30)))));
        close("other");
        apply(market.settle("other", "alice", 5));
        assertThat(paid(ledger)).containsExactly("at-once 0.10", "older waits", "newer waits", "newer waits");

        Ledger restored = new Ledger(KEYS.cluster());
        restored.restore(Snapshot.of(ledger.snapshot().pages()));
        restored.apply(List.of(market.close("day", 0), market.close("day", 1)));
        restored.apply(List.of(market.settle("day", "alice", 60)));
        assertThat(paid(restored)).containsExactly("at-once 0.10", "older 0.20", "newer 0.05", "newer 0.00");
        assertThat(restored.account("alice").orElseThrow().paidOut()).isEqualTo(new Money(35));
    }

    @Test
    void aLedgerThatJumpsToASnapshotHasEachBlindOnce() {
        list("day");
        Command blind = market.blind("day", 2, 1);
        apply(blind);
        list("other");
        close("other");
        apply(market.settle("other", "alice", 5));
        ledger.restore(Snapshot.of(ledger.snapshot().pages()));
        assertThat(ledger.auction(market.id("day")).orElseThrow().blinds())
                .isEqualTo(((Command.Publish) blind).copies());
    }

    @Test
    void aSnapshotThatMovesACloseIsRefusedBeforeAnythingChanges() {
        list("other");
        Instruction.ListAuction day = list("day").terms();
        close("other");
        apply(market.settle("other", "alice", 5));
        Snapshot real = ledger.snapshot();
        Snapshot.OpenAuction open = real.open().getFirst();
        var moved =
                new Instruction.ListAuction(new Listing("day", 2, day.listing().lots()), day.reserves());
        Snapshot forged = new Snapshot(
                real.version(),
                real.height(),
                real.accounts(),
                List.of(new Snapshot.OpenAuction(
                        open.id(),
                        open.number(),
                        open.listedAt(),
                        moved,
                        Optional.empty(),
                        List.of(),
                        Optional.empty(),
                        List.of())),
                real.ended(),
                real.orders(),
                real.predecessor(),
                real.successor(),
                real.payouts(),
                real.upgrade(),
                real.inheritedNames(),
                real.lines(),
                real.v5(),
                real.v6());

        Ledger empty = new Ledger(KEYS.cluster());
        assertThatIllegalArgumentException().isThrownBy(() -> empty.restore(forged));
        assertThat(empty.height()).isZero();
        assertThat(empty.accountCount()).isZero();
    }

    private static List<String> paid(Ledger ledger) {
        return ledger.payouts().stream()
                .flatMap(payout -> payout.rows().stream()
                        .map(row -> payout.reference() + " "
                                + row.paid().map(Money::toString).orElse("waits")))
                .toList();
    }

    private Account alice() {
        return ledger.account("alice").orElseThrow();
    }

    private Auction list(String name) {
        order(market.list(name));
        return ledger.auction(market.id(name)).orElseThrow();
    }

    private void close(String name) {
        apply(market.close(name, 0), market.close(name, 1));
    }

    private void apply(Command... commands) {
        ledger.apply(List.of(commands));
    }

    private Outcome order(Instruction instruction) {
        Order order = market.order(instruction);
        apply(order);
        return ledger.decided(order).orElseThrow().outcome();
    }

    private void assertRefused(Instruction instruction, Refusal refusal, String culprit) {
        assertThat(order(instruction)).isEqualTo(new Outcome.Refused(refusal, culprit));
    }
}
