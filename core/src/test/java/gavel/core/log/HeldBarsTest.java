package gavel.core.log;

import static gavel.core.log.Market.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.KeyStatus;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.Body;
import gavel.protocol.log.Phase;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A suspension or a revocation that races the cuts, among 7 validators of which 5 make a quorum. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class HeldBarsTest {
    private static final long CLOSE_NS = 1_000_000;
    private static final long HEIGHT = 3;
    private static final Instruction REVOKE = new Instruction.Revoke("alice", key(2));
    private static final Instruction REVOKE_AGAIN = new Instruction.Revoke("alice", key(3));

    private final Market market = new Market(TestCluster.of(7, 5, 1));
    private final LogNet net = new LogNet(market.keys);
    private final boolean ranksByDate;
    private final Order inTime;

    /** @param ranksByDate whether urgent orders are signed as in an outage, or with the exact height as a draft is */
    HeldBarsTest(boolean ranksByDate) {
        this.ranksByDate = ranksByDate;
        this.inTime = signed(CLOSE_NS - 1, HEIGHT, REVOKE);
    }

    @BeforeEach
    void listTwoAuctionsWithOneClose() {
        int height = 0;
        for (Instruction instruction :
                List.of(Market.enrol("alice", 1), market.list("day", CLOSE_NS), market.list("twin", CLOSE_NS))) {
            net.log(1).submit(market.order(instruction));
            net.msUntilHeight(++height);
        }
    }

    @Test
    void bothGoAheadOfTheCutsAfterEveryHolderHasRestarted() {
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        assertThat(hold(inTime, 1, 2, 3, 4)).containsOnly(true);
        assertThat(hold(signed(CLOSE_NS - 1, HEIGHT, new Instruction.Suspend("alice", true)), 1, 2, 3, 4))
                .containsOnly(true);
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        net.start(1, 2, 3, 4, 5, 6, 7);
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
        assertThat(onceCut(2)).containsOnly(KeyStatus.SUSPENDED);
    }

    @Test
    void aHolderThatIsBehindKeepsItThroughAnEarlierSuspension() {
        Instruction suspend = new Instruction.Suspend("alice", true);
        net.kill(7, 0);
        var _ = order(signed(CLOSE_NS - 3, HEIGHT, suspend));
        var _ = order(signed(CLOSE_NS - 2, HEIGHT + 1, new Instruction.Suspend("alice", false)));
        Order again = signed(CLOSE_NS - 1, HEIGHT + 2, suspend);
        net.lose = _ -> true;
        net.start(7);
        assertThat(hold(again, 7)).containsOnly(true);

        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        net.msUntil(() -> net.log(7).ledger().height() == HEIGHT + 2);
        net.runMs(100);
        net.kill(7, 0);
        net.lose = _ -> false;
        net.start(7);
        net.runMs(2_000);
        assertThat(net.log(1).ledger().decided(again)).isPresent();
    }

    @Test
    void threeHoldersStopLeadersThatNeverHearOfIt() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        assertThat(hold(inTime, 5, 6, 7)).containsOnly(true);
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @Test
    void itsRepeatFromAfterTheCloseDoesNotTakeItsPlace() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        assertThat(hold(inTime, 5, 6, 7)).containsOnly(true);
        hold(signed(CLOSE_NS + 1, HEIGHT + 1, REVOKE), 1, 2, 3, 4, 5, 6, 7);
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @Test
    void norDoesAPlannedChangeOvertakeIt() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        assertThat(hold(inTime, 5, 6, 7)).containsOnly(true);
        Order planned = signed(1000, HEIGHT, new Instruction.ChangeKey("alice", key(3)));
        net.logs().forEach(log -> log.submit(planned));
        net.msUntil(() -> net.log(1).ledger().decided(planned).isPresent());
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "-1, false", "0, false", "1, true", "-1, true", "0, true"})
    void aSecondRevocationVoidsTheFirstOnesKeyWhateverTheClockSays(long laterNs, boolean heldApart) {
        assumeTrue(ranksByDate, "the second of two drafts lapses");
        Order first = signed(CLOSE_NS - 2, HEIGHT, REVOKE);
        Order second = signed(CLOSE_NS - 2 + laterNs, HEIGHT, REVOKE_AGAIN);
        net.lose = _ -> true;
        assertThat(hold(first, 1, 2, 3)).containsOnly(true);
        if (!heldApart) {
            hold(second, 1, 2, 3);
        }
        assertThat(hold(second, 5, 6, 7)).containsOnly(true);
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);

        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
        assertThat(onceCut(2)).doesNotContain(KeyStatus.ADMITTED);
        // Validators cannot tell this history from the one in which the two were given the other way round.
        assertThat(onceCut(3)).doesNotContain(KeyStatus.ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReturnToAKeyThatAHeldRevocationEndsIsNotPromised(boolean hasThatKey) {
        if (hasThatKey) {
            var _ = order(signed(CLOSE_NS - 4, HEIGHT, new Instruction.ChangeKey("alice", key(2))));
            net.msUntilHeight(HEIGHT + 1);
        }
        long height = net.log(1).ledger().height();
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        if (!hasThatKey) {
            hold(signed(CLOSE_NS - 3, height, REVOKE), 1, 2, 3, 4);
        }
        hold(signed(CLOSE_NS - 2, height, REVOKE_AGAIN), 1, 2, 3, 4);

        assertThat(hold(signed(CLOSE_NS - 1, height, REVOKE), 1, 2, 3, 4)).containsOnly(false);
    }

    @Test
    void theRepeatOfTheSecondOnceAQuorumIsBackAdmitsItsKey() {
        assumeTrue(ranksByDate, "the second of two drafts lapses");
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        Order second = signed(CLOSE_NS - 2, HEIGHT, REVOKE_AGAIN);
        assertThat(hold(signed(CLOSE_NS - 3, HEIGHT, REVOKE), 1, 2, 3, 4)).containsOnly(true);
        assertThat(hold(second, 1, 2, 3, 4)).containsOnly(true);
        net.start(5, 6, 7);
        net.msUntil(() -> net.log(1).ledger().decided(second).isPresent());

        hold(signed(CLOSE_NS - 1, net.log(1).ledger().height(), REVOKE_AGAIN), 1, 2, 3, 4);
        assertThat(onceCut(2)).containsOnly(KeyStatus.REVOKED);
        assertThat(onceCut(3)).containsOnly(KeyStatus.ADMITTED);
    }

    @Test
    void evenIfItWasLoggedFirstAndTheOtherCameAfterIt() {
        for (Order order : List.of(signed(CLOSE_NS - 2, HEIGHT, REVOKE_AGAIN), signed(CLOSE_NS - 3, HEIGHT, REVOKE))) {
            var _ = order(order);
        }
        var _ = order(signed(CLOSE_NS - 1, net.log(1).ledger().height(), REVOKE_AGAIN));
        assertThat(onceCut(3)).containsOnly(KeyStatus.ADMITTED);
    }

    /** Its date may be wrong, and the logged one's key stolen. So the exchange must not be told that it will hold. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tooFewClaimToHoldOneThatALaterDateWillOvertake(boolean isLogged) {
        net.lose = packet -> packet.to().validator() > 5
                || (!isLogged && packet.message() instanceof LogMessage.Voted voted && voted.phase() == Phase.COMMIT);
        Order later = signed(CLOSE_NS - 2, HEIGHT, REVOKE_AGAIN);
        IntStream.rangeClosed(1, 5).forEach(validator -> net.log(validator).submit(later));
        net.msUntil(() -> IntStream.rangeClosed(1, 5)
                .mapToObj(net::log)
                .allMatch(log -> isLogged
                        ? log.ledger().decided(later).isPresent()
                        : log.state().lock().isPresent()));
        assertThat(hold(signed(CLOSE_NS - 3, HEIGHT, REVOKE), 1, 2, 3, 4, 5)).containsOnly(false);
    }

    @Test
    void aWithdrawalOfLotsGoesAheadOfTheCutsToo() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        Instruction withdraw = new Instruction.WithdrawLots(market.id("twin"), List.of(0));
        assertThat(hold(signed(CLOSE_NS - 1, HEIGHT, withdraw), 5, 6, 7)).containsOnly(true);
        onceCut(1);
        assertThat(auctions())
                .allMatch(auction -> auction.isWithdrawn(0) == auction.id().equals(market.id("twin")));
    }

    @Test
    void andAheadOfALaterCancellation() {
        Order withdraw = signed(CLOSE_NS - 2, HEIGHT, new Instruction.WithdrawLots(market.id("twin"), List.of(0)));
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        assertThat(hold(withdraw, 5, 6, 7)).containsOnly(true);
        hold(signed(CLOSE_NS - 1, HEIGHT, new Instruction.Cancel(market.id("twin"), "Storm")), 1, 2, 3, 4, 5, 6, 7);
        net.msUntil(() -> net.log(1).ledger().endedCount() == 1);
        assertThat(net.log(1).ledger().ended(0).withdrawnLots()).containsExactly(0);
    }

    @Test
    void andOfAnEarlierOneThatIsOnlyHeld() {
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        assertThat(cancelAndThenWithdraw(5, 6, 7)).containsOnly(true);
        net.start(1, 2, 3, 4);
        net.msUntil(() -> net.log(1).ledger().endedCount() == 1);
        assertThat(net.log(1).ledger().ended(0).withdrawnLots()).containsExactly(0);
    }

    @Test
    void butNobodyWhoHasVotedForTheCancellationClaimsToHoldIt() {
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        assertThat(cancelAndThenWithdraw(1, 2, 3, 4)).containsOnly(false);
        net.start(5, 6, 7);
        net.msUntil(() -> net.log(1).ledger().endedCount() == 1);
    }

    @Test
    void oneSignedAfterTheCloseHoldsUpNoCut() {
        net.lose = packet -> packet.message() instanceof LogMessage.Submit(Order _);
        Order late = signed(CLOSE_NS, HEIGHT, REVOKE);
        assertThat(hold(late, 5, 6, 7)).containsOnly(true);
        assertThat(onceCut(1)).containsOnly(KeyStatus.ADMITTED);
        assertThat(net.log(1).ledger().decided(late)).isEmpty();
    }

    @Test
    void oneThatFirstComesLongAfterTheCloseIsLoggedAfterTheCutAndSaysSo() {
        net.runMs(11_000);
        assertThat(hold(inTime, 1, 2, 3, 4, 5, 6, 7)).containsOnly(false);
        assertThat(onceCut(1)).containsOnly(KeyStatus.ADMITTED);
        assertThat(order(inTime)).isEqualTo(missedBoth());
    }

    @Test
    void oneHolderIsEnoughIfTheQuorumReturnsWithinTenSeconds() {
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        assertThat(hold(inTime, 5, 6, 7)).containsOnly(true);
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        net.runMs(7_000);
        net.start(1, 2, 3, 4);
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterALongerOutageOneHolderWithThreeSightingsIsEnough(boolean holdersRestart) {
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        assertThat(hold(inTime, 5, 6, 7)).containsOnly(true);
        net.runMs(11_000);
        assertThat(hold(inTime, 5, 6, 7)).containsOnly(true);
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        if (holdersRestart) {
            net.kill(5, 0);
            net.start(5);
        }
        net.start(1, 2, 3, 4);

        submitCuts();
        assertThat(net.msUntil(this::areCut)).isLessThan(2_000);
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    /** Two may both be liars. */
    @Test
    void oneThatOnlyTwoHadInTimeComesAfterTheCutAndHardlyDelaysIt() {
        IntStream.of(1, 2, 3, 4, 5).forEach(validator -> net.kill(validator, 0));
        hold(inTime, 6, 7);
        net.runMs(11_000);
        net.start(1, 2, 3);

        submitCuts();
        assertThat(net.msUntil(this::areCut)).isLessThan(2_000);
        assertThat(onceCut(1)).containsOnly(KeyStatus.ADMITTED);
        assertThat(order(inTime)).isEqualTo(missedBoth());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatAQuorumHoldsCountsHoweverLongItsHoldersAreApart(boolean holdersRestart) {
        net.lose = _ -> true;
        assertThat(hold(inTime, 3, 4, 5, 6, 7)).containsOnly(true);
        net.runMs(11_000);
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        if (holdersRestart) {
            IntStream.of(3, 4, 5).forEach(validator -> net.kill(validator, 0));
            net.start(3, 4, 5);
        }
        net.lose = _ -> false;
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @Test
    void oneThatAllHoldCountsHoweverLongTheOutage() {
        net.lose = _ -> true;
        assertThat(hold(inTime, 1, 2, 3, 4, 5, 6, 7)).containsOnly(true);
        net.runMs(11_000);
        net.lose = _ -> false;
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @Test
    @ExpectedToFail(
            value =
                    "holders that were apart cannot prove an order's age if some of them then deny it and others are gone",
            withExceptions = AssertionError.class)
    void norCanAHolderThatLiesLoseIt() {
        List<KeyStatus> statuses;
        try {
            net.lose = _ -> true;
            assertThat(hold(inTime, 3, 4, 5, 6, 7)).containsOnly(true);
            net.runMs(11_000);
            IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
            net.wipe(5);
            net.start(5);
            net.lose = _ -> false;
            statuses = onceCut(1);
        } catch (AssertionError e) {
            throw new IllegalStateException("the set-up failed", e);
        }
        assertThat(statuses).containsOnly(KeyStatus.REVOKED);
    }

    @Test
    void anEarlierAttemptThatIsOverdueDoesNotKeepOutOneWithAProof() {
        Order earlier = signed(CLOSE_NS - 2, HEIGHT, new Instruction.Suspend("alice", true));
        net.lose = packet -> packet.from().validator() < 5 || packet.to().validator() < 5;
        hold(earlier, 1);
        hold(signed(CLOSE_NS - 1, HEIGHT, earlier.instruction()), 5, 6, 7);
        net.runMs(11_000);
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        net.lose = _ -> false;
        assertThat(onceCut(1)).containsOnly(KeyStatus.SUSPENDED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLiarCanNeitherForgeSightingsNorRepeatItsOwn(boolean forges) {
        net.runMs(11_000);
        Digest signed = new Domain("order-sighting").hash(market.cluster.id(), inTime.subject(), 0L);
        List<LogMessage.Sighting> sightings = IntStream.of(5, 6, 7)
                .mapToObj(it -> new LogMessage.Sighting(
                        forges ? it : 7, 0, market.keys.identity(7).sign(signed)))
                .toList();
        net.logs()
                .forEach(log -> log.onMessage(
                        new Peer(7, 0),
                        new LogMessage.Sighted(List.of(new LogMessage.Seen(inTime.subject(), sightings)), true)));
        net.log(7).submit(inTime);
        net.runMs(1000);
        assertThat(onceCut(1)).containsOnly(KeyStatus.ADMITTED);
    }

    @Test
    void aLiarCannotBringInOneThatIsBackdated() {
        net.runMs(11_000);
        net.log(7).submit(inTime);
        net.runMs(1000);
        assertThat(onceCut(1)).containsOnly(KeyStatus.ADMITTED);
    }

    /** A clock that is set back makes an honest log play the liar: it holds the order, proposes it and votes for it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norCanLiarsThatLead(boolean withdrawsLots) {
        Order backdated = withdrawsLots ? signed(CLOSE_NS - 1, HEIGHT, withdrawal()) : inTime;
        net.runMs(11_000);
        int leader = net.log(1).leader();
        for (int liar : List.of(leader, leader % 7 + 1)) {
            net.node(liar, 0).host().skewNs = -Duration.ofHours(1).toNanos();
            assertThat(hold(backdated, liar)).containsOnly(true);
        }
        net.runMs(5_000);
        assertThat(net.traffic)
                .anyMatch(packet -> packet.message() instanceof LogMessage.Propose proposal
                        && proposal.body().flatMap(Body::order).equals(Optional.of(backdated)));

        assertThat(onceCut(1)).containsOnly(KeyStatus.ADMITTED);
        assertThat(auctions()).noneMatch(auction -> auction.isWithdrawn(0));
    }

    /** It may be committed somewhere, so passing over it would fork the log. */
    @Test
    void oneThatAQuorumHasLockedInTimeCountsHoweverLongTheOutage() {
        net.lose = packet -> packet.message() instanceof LogMessage.Voted voted && voted.phase() == Phase.COMMIT;
        hold(inTime, 1);
        net.msUntil(() -> net.logs().stream().allMatch(log -> log.state().lock().isPresent()));
        net.runMs(11_000);
        IntStream.rangeClosed(1, 7).forEach(validator -> net.kill(validator, 0));
        net.lose = _ -> false;
        net.start(3, 4, 5, 6, 7);
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @Test
    void votesInTimeThatAreOneShortOfALockHoldUpNothing() {
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        hold(inTime, 1, 2, 3, 4);
        net.runMs(11_000);
        assertThat(net.traffic)
                .anyMatch(packet -> packet.message() instanceof LogMessage.Voted voted
                        && voted.header().height() > HEIGHT);
        net.start(5);
        assertThat(onceCut(1)).containsOnly(KeyStatus.REVOKED);
    }

    @ParameterizedTest
    @ValueSource(ints = {-20, 20})
    void aWrongClockInABareQuorumCostsOnlyTime(int aheadS) {
        IntStream.of(6, 7).forEach(validator -> net.kill(validator, 0));
        net.runMs(aheadS < 0 ? 11_000 : 0);
        net.node(3, 0).host().skewNs = Duration.ofSeconds(aheadS).toNanos();
        hold(inTime, 1, 2, 3, 4, 5);

        submitCuts();
        assertThat(net.msUntil(this::areCut)).isLessThan(30_000);
        assertThat(order(inTime))
                .isEqualTo(
                        aheadS < 0
                                ? missedBoth()
                                : new Outcome.Barred(false, List.of(market.id("day"), market.id("twin")), List.of()));
    }

    @Test
    void oneThatIsLostForOneCloseStillReachesTheNextAndNothingOvertakesIt() {
        var _ = order(market.order(market.list("tomorrow", Duration.ofDays(1).toNanos())));
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        net.runMs(11_000);
        hold(inTime, 5, 6, 7);
        net.start(1, 2, 3, 4);
        Order planned = signed(1000, HEIGHT + 1, new Instruction.ChangeKey("alice", key(3)));
        net.logs().forEach(log -> log.submit(planned));
        net.runMs(3_000);

        submitCuts();
        assertThat(order(inTime))
                .isEqualTo(new Outcome.Barred(
                        false, List.of(market.id("tomorrow")), List.of(market.id("day"), market.id("twin"))));
    }

    @Test
    void whileOneIsOverdueTheExchangeCanCancelAndGiveOtherOrders() {
        IntStream.of(1, 2, 3, 4).forEach(validator -> net.kill(validator, 0));
        Order withdrawal = signed(CLOSE_NS - 1, HEIGHT, withdrawal());
        net.runMs(11_000);
        hold(inTime, 5, 6, 7);
        hold(withdrawal, 5, 6, 7);
        net.start(1, 2);

        assertThat(order(market.order(Market.enrol("bob", 9)))).isEqualTo(new Outcome.Applied());
        assertThat(order(signed(CLOSE_NS + 1, HEIGHT, new Instruction.Cancel(market.id("twin"), "Storm"))))
                .isInstanceOf(Outcome.Cancelled.class);
        assertThat(order(withdrawal)).isInstanceOf(Outcome.Refused.class);
        assertThat(net.log(1).ledger().decided(inTime)).isEmpty();
    }

    @Test
    void aLostWithdrawalOfLotsIsRefused() {
        Order withdrawal = signed(CLOSE_NS - 1, HEIGHT, withdrawal());
        net.runMs(11_000);
        hold(withdrawal, 1);
        submitCuts();
        assertThat(order(withdrawal).isRefused(Refusal.PAST_CLOSE)).isTrue();
    }

    @Test
    void nobodyClaimsToHoldOneOnceACutIsLocked() {
        net.lose = packet -> packet.message() instanceof LogMessage.Voted voted && voted.phase() == Phase.COMMIT;
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntil(() -> net.logs().stream().allMatch(log -> log.state().lock().isPresent()));
        assertThat(hold(inTime, 1, 2, 3, 4, 5, 6, 7)).containsOnly(false);
    }

    @Test
    void norOnceOneIsLogged() {
        assertThat(onceCut(1)).containsOnly(KeyStatus.ADMITTED);
        assertThat(hold(inTime, 1, 2, 3, 4, 5, 6, 7)).containsOnly(false);
    }

    private Order signed(long issuedNs, long height, Instruction instruction) {
        return Order.sign(
                market.cluster,
                market.keys.exchange(),
                issuedNs,
                ranksByDate && instruction.isUrgent()
                        ? new Order.AtLeast(height, instruction)
                        : new Order.After(height, instruction));
    }

    private List<Boolean> cancelAndThenWithdraw(int... holders) {
        hold(signed(CLOSE_NS - 2, HEIGHT, new Instruction.Cancel(market.id("twin"), "Storm")), holders);
        net.runMs(100);
        return hold(signed(CLOSE_NS - 1, HEIGHT, new Instruction.WithdrawLots(market.id("twin"), List.of(0))), holders);
    }

    private Outcome order(Order order) {
        List<Outcome> outcomes = new ArrayList<>();
        net.log(1).order(market.keys.verified(order), reply -> outcomes.add(reply.outcome()));
        net.msUntil(() -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private List<Boolean> hold(Order order, int... validators) {
        List<Boolean> replies = new ArrayList<>();
        IntStream.of(validators)
                .forEach(validator -> net.log(validator).hold(market.keys.verified(order), replies::add));
        net.msUntil(() -> replies.size() == validators.length);
        return replies;
    }

    /** What each validator then makes of this key in each auction. */
    private List<KeyStatus> onceCut(int key) {
        submitCuts();
        net.msUntil(this::areCut);
        return auctions().stream()
                .map(auction -> auction.bidders().status(key(key)))
                .toList();
    }

    private void submitCuts() {
        net.logs().forEach(log -> List.of("day", "twin").forEach(name -> log.submit(market.close(name, 0))));
    }

    private boolean areCut() {
        return auctions().stream().allMatch(auction -> auction.cut(0).isPresent());
    }

    private Instruction withdrawal() {
        return new Instruction.WithdrawLots(market.id("twin"), List.of(0));
    }

    private Outcome missedBoth() {
        return new Outcome.Barred(false, List.of(), List.of(market.id("day"), market.id("twin")));
    }

    private List<Auction> auctions() {
        return net.logs().stream()
                .flatMap(log -> log.ledger().unsettled().stream())
                .toList();
    }
}
