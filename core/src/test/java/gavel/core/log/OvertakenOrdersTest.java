package gavel.core.log;

import static gavel.core.log.Market.credit;
import static gavel.core.log.Market.enrol;
import static gavel.core.log.Market.key;
import static gavel.core.log.Market.payOut;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.message.LogMessage;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.NoKey;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.OrderReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An attempt waits somewhere while its repeat and further orders are decided, and is logged last. */
class OvertakenOrdersTest {
    private static final TestCluster KEYS = TestCluster.of(4, 3, 1);
    private static final Outcome OVERTAKEN = new Outcome.Refused(Refusal.TOO_OLD, "");
    private static final Instruction SUSPEND = new Instruction.Suspend("alice", true);
    private static final Instruction READMIT = new Instruction.Suspend("alice", false);

    /** How the attempt is signed. */
    enum Signer {
        WITH_A_DATE_ALONE,
        WITH_THE_HEIGHT,
        WITH_THE_HEIGHT_AND_A_FAST_CLOCK
    }

    private Market market = new Market(KEYS);
    private Ledger ledger = new Ledger(market.cluster);

    @BeforeEach
    void enrolAlice() {
        give(enrol("alice", 1));
    }

    @ParameterizedTest
    @EnumSource
    void aSuspensionDoesNotUndoAReadmission(Signer signer) {
        Order attempt = sign(signer, SUSPEND);
        give(SUSPEND);
        give(READMIT);
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
        assertThat(ledger.account("alice").orElseThrow().suspended()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aRevocationDoesNotUndoOneThatHasBeenRepeated(Signer signer) {
        Order attempt = sign(signer, new Instruction.Revoke("alice", key(2)));
        give(new Instruction.Revoke("alice", key(3)));
        give(new Instruction.Revoke("alice", key(3)));
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
    }

    @ParameterizedTest
    @CsvSource({"V4, WITH_THE_HEIGHT", "V4, WITH_THE_HEIGHT_AND_A_FAST_CLOCK", "V5, WITH_THE_HEIGHT_AND_A_FAST_CLOCK"})
    void twoRevocationsSignedAtOneHeightLeaveNoKeyUntilAThird(Edition rules, Signer signer) {
        market = new Market(TestCluster.of(4, 3, 1, rules));
        ledger = new Ledger(market.cluster);
        enrolAlice();
        Order crossing = sign(signer, new Instruction.Revoke("alice", key(2)));
        Order stray = sign(signer, new Instruction.Revoke("alice", key(4)));
        give(new Instruction.Revoke("alice", key(3)));
        assertThat(log(crossing)).isEqualTo(new Outcome.Crossed());
        assertThat(log(stray)).isEqualTo(OVERTAKEN);
        assertThat(List.of(key(1), key(3))).allMatch(ledger::isRevoked);
        assertThat(ledger.account("alice").orElseThrow().key()).matches(NoKey::is);

        assertThat(give(new Instruction.Revoke("alice", key(3))))
                .isEqualTo(new Outcome.Refused(Refusal.KEY_TAKEN, "alice"));
        give(crossing.instruction());
        assertThat(ledger.account("alice").orElseThrow().key()).isEqualTo(key(2));
    }

    @Test
    void unlessTheOneThatComesSecondHasTheOlderDate() {
        Order older = sign(Signer.WITH_THE_HEIGHT, new Instruction.Revoke("alice", key(2)));
        give(new Instruction.Revoke("alice", key(3)));
        assertThat(log(older)).isEqualTo(OVERTAKEN);
        assertThat(ledger.account("alice").orElseThrow().key()).isEqualTo(key(3));

        give(older.instruction());
        assertThat(ledger.isRevoked(key(3))).isTrue();
    }

    @Test
    void aDraftedRevocationLapsesAndVoidsNothing() {
        Order logged = sign(Signer.WITH_THE_HEIGHT, new Instruction.Revoke("alice", key(3)));
        Order drafted = sign(Signer.WITH_THE_HEIGHT, new Instruction.Revoke("alice", key(2)));
        log(logged);
        assertThat(log(drafted)).isEqualTo(OVERTAKEN);
        assertThat(ledger.account("alice").orElseThrow().key()).isEqualTo(key(3));
    }

    @Test
    void twoAttemptsAtOneRevocationDoNotCross() {
        Order attempt = sign(Signer.WITH_THE_HEIGHT, new Instruction.Revoke("alice", key(2)));
        give(attempt.instruction());
        assertThat(log(attempt).isRepeat()).isTrue();
        assertThat(ledger.account("alice").orElseThrow().key()).isEqualTo(key(2));
    }

    @ParameterizedTest
    @EnumSource
    void aRefusedPayoutIsNotPaidOnceThereIsMoney(Signer signer) {
        Order attempt = sign(signer, payOut("out", "alice", 50));
        assertThat(give(attempt.instruction())).isEqualTo(new Outcome.Refused(Refusal.INSUFFICIENT_FUNDS, "alice"));
        give(credit("in", "alice", 50));
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
        assertThat(give(attempt.instruction())).isEqualTo(new Outcome.Applied());
    }

    @ParameterizedTest
    @EnumSource
    void aRefusedCreditIsNotMadeOnceThereIsAnAccount(Signer signer) {
        Order attempt = sign(signer, credit("in", "bob", 50));
        give(attempt.instruction());
        give(enrol("bob", 2));
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
    }

    @ParameterizedTest
    @EnumSource
    void aListingWithAnotherCloseDoesNotHideTheDayAlsoAfterASnapshot(Signer signer) {
        Instruction.ListAuction day = market.list("day");
        Order attempt = sign(
                signer,
                new Instruction.ListAuction(new Listing("day", 2, day.listing().lots()), day.reserves()));
        give(day);
        settleAndRestart("day");
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
        assertThat(ledger.unsettled()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void anEnrolmentDoesNotBringBackADeposit(Signer signer) {
        Order attempt = sign(signer, new Instruction.Enrol(List.of(row("alice", 1, 5), row("bob", 2, 5))));
        give(new Instruction.Enrol(List.of(row("bob", 2, 5), row("alice", 1, 5))));
        give(new Instruction.Enrol(List.of(row("alice", 1, 9))));
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
    }

    @ParameterizedTest
    @EnumSource
    void aKeyChangeDoesNotOverrideANewerOne(Signer signer) {
        Order attempt = sign(signer, new Instruction.ChangeKey("alice", key(2)));
        give(new Instruction.ChangeKey("alice", key(3)));
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
    }

    @ParameterizedTest
    @EnumSource
    void aRefusedHandoverDoesNotEndTheLogLater(Signer signer) {
        give(market.list("day"));
        Order attempt = sign(signer, Instruction.HandOver.to(market.next(1).cluster));
        assertThat(give(attempt.instruction())).isEqualTo(new Outcome.Refused(Refusal.UNSETTLED_AUCTION, "day"));
        settleAndRestart("day");
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
        assertThat(ledger.successor()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void ordersAboutOtherThingsMayBeLoggedInAnyOrder(Signer signer) {
        List<Order> together = Stream.of(
                        credit("a", "alice", 1),
                        credit("b", "alice", 1),
                        enrol("bob", 2),
                        enrol("carol", 3),
                        SUSPEND,
                        new Instruction.ChangeKey("alice", key(4)))
                .map(instruction -> sign(signer, instruction))
                .toList();
        assertThat(together.reversed().stream().map(this::log))
                .noneMatch(outcome -> outcome.isRepeat() || outcome instanceof Outcome.Refused);
    }

    @Test
    void ofTwoAttemptsThatCrossTheSecondIsARepeat() {
        Order attempt = sign(Signer.WITH_THE_HEIGHT, credit("in", "alice", 50));
        give(attempt.instruction());
        assertThat(log(attempt)).isEqualTo(new Outcome.Repeated());
    }

    @Test
    void anOrderWithOnlyADateIsRefusedAndNoValidatorProposesOrHoldsIt() {
        LogNet net = new LogNet(KEYS);
        net.log(1).submit(market.order(market.list("day")));
        net.msUntilHeight(1);
        Order dated = market.datedOrder(new Instruction.Cancel(market.id("day"), "storm"));
        List<Object> replies = new ArrayList<>();
        net.log(1).order(market.keys.verified(dated), reply -> replies.add(reply.outcome()));
        net.logs().forEach(log -> log.hold(market.keys.verified(dated), replies::add));
        net.runMs(5000);
        assertThat(replies).containsExactly(new Outcome.Refused(Refusal.RETIRED, ""), false, false, false, false);
        net.log(1).submit(market.order(enrol("alice", 1)));
        net.msUntilHeight(2);
        assertThat(net.log(1).ledger().auction(market.id("day"))).isPresent();
    }

    @Test
    void aFastClockKeepsNoLaterOrderOut() {
        log(sign(Signer.WITH_THE_HEIGHT_AND_A_FAST_CLOCK, SUSPEND));
        assertThat(give(READMIT)).isEqualTo(new Outcome.Applied());
    }

    @Test
    void anAttemptDoesNotOutliveTheMemoryOfItsRepeat() {
        Order attempt = sign(Signer.WITH_THE_HEIGHT_AND_A_FAST_CLOCK, SUSPEND);
        give(SUSPEND);
        give(READMIT);
        for (int i = 0; i < 4096; i++) {
            give(credit("r" + i, "alice", 1));
        }
        give(market.list("day"));
        settleAndRestart("day");
        assertThat(log(attempt)).isEqualTo(OVERTAKEN);
    }

    @Test
    void aLogOfAnEarlierReleaseKeepsItsOutcomesAndItsSnapshot() {
        ledger = new Ledger(market.cluster);
        Order attempt = market.datedOrder(new Instruction.SuspendV1("alice", true));
        Stream.of(
                        market.datedOrder(enrol("alice", 1)),
                        market.datedOrder(new Instruction.SuspendV1("alice", false)),
                        attempt,
                        market.datedOrder(new Instruction.ListAuctionV1(market.list("day"))))
                .forEach(order -> ledger.apply(List.of(new Command.OrderV1(order))));
        settleAndRestart("day");
        assertThat(ledger.decided(attempt).orElseThrow().outcome()).isEqualTo(new Outcome.Applied());
        assertThat(ledger.snapshot().version()).isEqualTo(1);
    }

    @Test
    void anAttemptThatWaitedInAValidatorThatWasCutOffIsRefusedWithAProof() {
        LogNet net = new LogNet(KEYS);
        net.log(2).submit(market.order(enrol("alice", 1)));
        net.msUntilHeight(1);
        net.lose = packet -> packet.from().validator() == 1 || packet.to().validator() == 1;
        Order attempt = market.order(1, SUSPEND);
        List<OrderReply> replies = new ArrayList<>();
        net.log(1).order(market.keys.verified(attempt), replies::add);
        for (Order later : List.of(market.order(SUSPEND), market.order(READMIT))) {
            net.log(2).submit(later);
            net.msUntil(() -> net.log(2).ledger().decided(later).isPresent());
        }
        net.lose = _ -> false;
        net.msUntil(() -> !replies.isEmpty());
        assertThat(replies.getFirst().proof().orElseThrow().outcome(market.cluster, attempt))
                .contains(OVERTAKEN);
    }

    @Test
    void anOrderThatIsForgottenInItsOwnBlockStillGetsItsOutcome() {
        TestCluster pair = TestCluster.of(2, 2, 1, Edition.V6);
        Market small = new Market(pair);
        Order slow = small.order(enrol("alice", 1));
        LogNet net = new LogNet(pair, packet -> packet.message() instanceof LogMessage.RulesVote);
        for (int height = 1; height <= 4096; height++) {
            net.log(1).submit(small.order(READMIT));
            net.msUntilHeight(height);
        }
        List<OrderReply> replies = new ArrayList<>();
        net.log(1).order(pair.verified(slow), replies::add);
        net.msUntil(() -> !replies.isEmpty());
        assertThat(net.log(1).ledger().decided(slow)).isEmpty();
        assertThat(replies.getFirst().proof().flatMap(proof -> proof.outcome(small.cluster, slow)))
                .contains(new Outcome.Applied());
    }

    @Test
    void nobodyClaimsToHoldACancellationThatWasOvertaken() {
        LogNet net = new LogNet(KEYS);
        Instruction cancel = new Instruction.Cancel(market.id("day"), "too soon");
        Order attempt = market.order(0, cancel);
        net.log(2).submit(market.order(cancel));
        net.msUntilHeight(1);
        net.log(2).submit(market.order(market.list("day")));
        net.msUntilHeight(2);
        List<Boolean> holds = new ArrayList<>();
        net.log(1).hold(market.keys.verified(attempt), holds::add);
        net.msUntilHeight(3);
        assertThat(holds).containsExactly(false);
        assertThat(net.log(1).ledger().auction(market.id("day"))).isPresent();
    }

    private static Instruction.Enrolment row(String account, int key, long deposit) {
        return new Instruction.Enrolment(account, key(key), Optional.of(new Money(deposit)));
    }

    private void settleAndRestart(String name) {
        ledger.apply(List.of(market.close(name, 0)));
        ledger.apply(List.of(market.settle(name, "alice", 0)));
        Snapshot snapshot = Snapshot.of(ledger.snapshot().pages());
        ledger = new Ledger(market.cluster);
        ledger.restore(snapshot);
    }

    private Order sign(Signer signer, Instruction instruction) {
        Order.After after = new Order.After(ledger.height(), instruction);
        return switch (signer) {
            case WITH_A_DATE_ALONE -> market.datedOrder(instruction);
            case WITH_THE_HEIGHT -> market.order(ledger.height(), instruction);
            case WITH_THE_HEIGHT_AND_A_FAST_CLOCK -> Order.sign(market.cluster, KEYS.exchange(), Long.MAX_VALUE, after);
        };
    }

    private Outcome give(Instruction instruction) {
        return log(sign(Signer.WITH_THE_HEIGHT, instruction));
    }

    private Outcome log(Order order) {
        ledger.apply(List.of(order));
        return ledger.decided(order).orElseThrow().outcome();
    }
}
