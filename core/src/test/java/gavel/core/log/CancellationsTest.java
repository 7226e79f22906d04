package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Stage;
import gavel.protocol.log.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cancellation given without a quorum, among 7 validators of which 5 make one. */
class CancellationsTest {
    private final Market market = new Market(TestCluster.of(7, 5, 1));
    private final LogNet net = new LogNet(market.keys);
    private final Order cancel = market.order(1, new Instruction.Cancel(market.id("day"), "Grid fault"));

    @BeforeEach
    void list() {
        net.log(1).submit(market.order(market.list("day")));
        net.msUntilHeight(1);
    }

    @Test
    void itGoesAheadOfTheCloseWhenAQuorumReturns() {
        IntStream.of(1, 6, 7).forEach(validator -> net.kill(validator, 0));
        net.runMs(1000);
        assertThat(hold(2, 3, 4, 5)).containsOnly(true);
        net.start(1);
        closeEverywhere();
        assertThat(stageOnceDecided()).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void itOutlastsARestartOfEveryHolder() {
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        assertThat(hold(1, 2, 3, 4)).containsOnly(true);
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        net.start(1, 2, 3, 4, 5, 6, 7);
        closeEverywhere();
        assertThat(stageOnceDecided()).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void oneGivenAsAnOrdinaryOrderToOneValidatorIsHeldByAllThatAreUp() {
        IntStream.of(1, 6, 7).forEach(validator -> net.kill(validator, 0));
        net.log(4).order(market.keys.verified(cancel), _ -> {});
        net.runMs(1000);
        net.kill(4, 0);
        net.start(1, 6, 7);
        closeEverywhere();
        assertThat(stageOnceDecided()).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void threeHoldersStopLeadersThatNeverHearOfIt() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        assertThat(hold(5, 6, 7)).containsOnly(true);
        closeEverywhere();
        assertThat(stageOnceDecided()).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void aDropEndsOneThatIsStillOnItsWay() {
        net.log(1).submit(market.order(Instruction.Drop.cancellations(market.id("day"))));
        net.msUntilHeight(2);
        assertThat(hold(5, 6, 7)).containsOnly(false);
        closeEverywhere();
        assertThat(stageOnceDecided()).isEqualTo(Stage.CLOSED);
    }

    @ParameterizedTest
    @CsvSource({"1, 60, OPEN", "2, -60, CANCELLED"})
    void itsHeightAndNotItsClockSaysWhetherADropEndsIt(long height, long aheadS, Stage expected) {
        Order drop = Order.sign(
                market.keys.cluster(),
                market.keys.exchange(),
                Duration.ofHours(1).toNanos(),
                new Order.After(1, Instruction.Drop.cancellations(market.id("day"))));
        net.log(1).submit(drop);
        net.msUntilHeight(2);
        net.log(1).submit(signedAt(height, drop.issuedNs() + aheadS * 1_000_000_000L));
        net.msUntilHeight(3);
        assertThat(stage(net.log(2))).isEqualTo(expected);
    }

    @Test
    void nobodyClaimsToHoldOneThatALockedDropWillEnd() {
        net.lose = packet -> packet.message() instanceof LogMessage.Voted voted && voted.phase() == Phase.COMMIT;
        net.log(1).submit(market.order(Instruction.Drop.cancellations(market.id("day"))));
        net.msUntil(() -> net.logs().stream().allMatch(log -> log.state().lock().isPresent()));
        assertThat(hold(signedAt(1, cancel.issuedNs()), 1, 2, 3, 4, 5, 6, 7)).containsOnly(false);
    }

    @Test
    void aHolderThatMissedADropKeepsTheOneThatFollowsIt() {
        net.runMs(1000);
        net.kill(7, 0);
        net.log(1).submit(market.order(Instruction.Drop.cancellations(market.id("day"))));
        net.msUntilHeight(2);
        net.lose = _ -> true;
        net.start(7);
        hold(signedAt(1, cancel.issuedNs()), 7);
        assertThat(hold(signedAt(2, cancel.issuedNs()), 7)).containsOnly(true);
        net.kill(7, 0);
        net.lose = _ -> false;
        net.start(7);
        net.runMs(10_000);
        assertThat(stage(net.log(2))).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void aDropDoesNotEndOneThatIsHeld() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        assertThat(hold(5, 6, 7)).containsOnly(true);
        Order drop = market.order(Instruction.Drop.cancellations(market.id("day")));
        net.logs().forEach(log -> log.submit(drop));
        net.msUntil(() -> net.log(2).ledger().decided(drop).isPresent());
        assertThat(stage(net.log(2))).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void norDoesAnAttemptThatWasDroppedBeforeIt() {
        net.log(1).submit(market.order(Instruction.Drop.cancellations(market.id("day"))));
        net.msUntilHeight(2);
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        Order fresh = Order.sign(
                market.keys.cluster(),
                market.keys.exchange(),
                cancel.issuedNs(),
                new Order.After(2, cancel.instruction()));
        List<Boolean> held = new ArrayList<>();
        IntStream.of(5, 6, 7).forEach(validator -> net.log(validator).hold(market.keys.verified(fresh), held::add));
        net.msUntil(() -> held.size() == 3);
        assertThat(held).containsOnly(true);

        net.logs().forEach(log -> log.submit(cancel));
        net.msUntil(() -> net.log(2).ledger().decided(cancel).isPresent());
        assertThat(stage(net.log(2))).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void aLockedCloseGoesThroughAndNobodyClaimsToHoldIt() {
        net.lose = packet -> packet.message() instanceof LogMessage.Voted voted && voted.phase() == Phase.COMMIT;
        closeEverywhere();
        net.msUntil(() -> net.logs().stream().allMatch(log -> log.state().lock().isPresent()));
        assertThat(hold(1, 2, 3, 4, 5, 6, 7)).containsOnly(false);
        long lockedIn = net.log(1).view();
        net.lose = packet -> packet.message() instanceof LogMessage.Voted voted && voted.view() == lockedIn;
        assertThat(stageOnceDecided()).isEqualTo(Stage.CLOSED);

        net.msUntil(() -> net.log(1).ledger().decided(cancel).isPresent());
        assertThat(net.log(1).ledger().decided(cancel).orElseThrow().outcome())
                .isEqualTo(new Outcome.Refused(Refusal.PAST_CLOSE_ENTRY, "day"));
        // A cancellation that was still held would stand in the way of the settlement.
        net.log(1).submit(market.order(Market.enrol("alice", 1)));
        net.msUntil(() -> net.log(1).ledger().accountCount() == 1);
        net.log(1).submit(market.settle("day", "alice", 0));
        net.msUntil(() -> net.log(1).ledger().lastSettled().isPresent());
    }

    @Test
    @ExpectedToFail(
            value = "a quorum that has not heard of a cancellation closes the auction",
            withExceptions = AssertionError.class)
    void oneThatReachesOnlyValidatorsOutsideTheReturningQuorumHolds() {
        net.runMs(1000);
        IntStream.rangeClosed(1, 5).forEach(validator -> net.kill(validator, 0));
        hold(6, 7);
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        net.start(1, 2, 3, 4, 5);
        closeEverywhere();
        assertThat(stageOnceDecided()).isEqualTo(Stage.CANCELLED);
    }

    /** Validators 1 to 4, one fewer than a quorum, each run a second process that has not seen the cancellation. */
    @Test
    @ExpectedToFail(
            value = "liars can show a validator that missed a cancellation a log in which the auction closes",
            withExceptions = AssertionError.class)
    void aCancelledAuctionNeverClosesAtAnHonestValidatorThoughAlmostAQuorumLies() {
        LogNet forked = new LogNet(market.keys);
        forked.log(1).submit(market.order(market.list("day")));
        forked.msUntilHeight(1);
        net.kill(7, 0);
        IntStream.of(5, 6).forEach(validator -> forked.kill(validator, 0));
        net.log(1).submit(cancel);
        net.msUntilHeight(2);
        forked.logs().forEach(log -> log.submit(market.close("day", 0)));
        forked.runMs(5000);
        assertThat(stage(forked.log(7))).isNotEqualTo(Stage.CLOSED);
    }

    private Order signedAt(long height, long issuedNs) {
        return Order.sign(
                market.keys.cluster(), market.keys.exchange(), issuedNs, new Order.After(height, cancel.instruction()));
    }

    private List<Boolean> hold(int... validators) {
        return hold(cancel, validators);
    }

    private List<Boolean> hold(Order order, int... validators) {
        List<Boolean> replies = new ArrayList<>();
        IntStream.of(validators)
                .forEach(validator -> net.log(validator).hold(market.keys.verified(order), replies::add));
        net.msUntil(() -> replies.size() == validators.length);
        return replies;
    }

    private void closeEverywhere() {
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
    }

    private Stage stageOnceDecided() {
        net.msUntil(() -> net.logs().stream().allMatch(log -> stage(log) != Stage.OPEN));
        return stage(net.log(2));
    }

    private Stage stage(ControlLog log) {
        return log.ledger().auction(market.id("day")).map(Auction::stage).orElse(Stage.CANCELLED);
    }
}
