package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.message.LogMemory;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Propose;
import gavel.core.message.LogMessage.Voted;
import gavel.protocol.Roster;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Stage;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import gavel.protocol.log.Chain;
import gavel.protocol.log.Commit;
import gavel.protocol.log.Lock;
import gavel.protocol.log.LogState;
import gavel.protocol.log.Phase;
import gavel.protocol.log.ViewProof;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are simulated: a message takes one millisecond, and nothing else takes any. */
class AgreementTest {
    private static final TestCluster KEYS = TestCluster.of(21, 14, 1);

    private final Market market = new Market(KEYS);
    private final LogNet net = new LogNet(KEYS);
    private int accounts;

    @Test
    void aCommandIsCommittedEverywhereAfterFourMessageDelays() {
        net.log(9).submit(order());
        assertThat(net.msUntilHeight(1)).isEqualTo(4);
    }

    @Test
    void aCutThatTheLeaderLacksTakesNoLonger() {
        listClosingInMs(0);
        net.log(9).submit(market.close("day", 0));
        assertThat(net.msUntilHeight(2)).isEqualTo(4);
    }

    @Test
    void anIdleLogIsSilent() {
        commit(9);
        net.runMs(1000);
        net.traffic.clear();
        net.runMs(5000);
        assertThat(net.traffic).isEmpty();
    }

    @Test
    void sevenDeadLeadersInARowCostOneViewChange() {
        killFrom(leader(), 7);
        assertThat(commit(21)).isLessThan(1000);
        assertThat(leader()).isEqualTo(9);
    }

    @Test
    void thirteenCommitNothingUntilAFourteenthReturns() {
        killFrom(1, 8);
        net.log(21).submit(order());
        net.runMs(10_000);
        assertThat(net.logs()).allMatch(log -> log.ledger().height() == 0);
        net.start(8);
        assertThat(net.msUntilHeight(1)).isLessThan(1000);
    }

    @Test
    void sixStallingLeadersAreEachDeposedWithoutBackingOff() {
        net.lose =
                packet -> packet.message() instanceof Propose && packet.from().validator() <= 7;
        assertThat(commit(21)).isBetween(9_000L, 10_500L);
    }

    @Test
    void waitsLengthenOnlyAfterAFullRotation() {
        net.lose = packet -> packet.message() instanceof Propose;
        net.log(21).submit(order());
        net.msUntil(() -> net.log(21).view() == 21);
        assertThat(net.msUntil(() -> net.log(21).view() == 22)).isBetween(1500L, 1700L);
        assertThat(net.msUntil(() -> net.log(21).view() == 23)).isBetween(3000L, 3200L);
    }

    @Test
    void aNewLeaderIsNotSentAFullPoolThatEveryoneHas() {
        int stalling = leader();
        net.lose =
                packet -> packet.message() instanceof Propose && packet.from().validator() == stalling;
        IntStream.range(0, Pool.MAX_ORDERS).forEach(_ -> net.log(21).submit(order()));
        net.runMs(1000);
        net.traffic.clear();
        net.msUntil(() -> net.logs().stream().allMatch(log -> log.leader() != stalling));
        net.runMs(5);
        assertThat(net.traffic)
                .filteredOn(
                        packet -> packet.to().validator() == leader() && packet.message() instanceof LogMessage.Submit)
                .hasSizeLessThanOrEqualTo(Pool.MAX_ORDERS);
        assertThat(net.msUntilHeight(Pool.MAX_ORDERS)).isLessThan(1000);
    }

    @Test
    void aLeaderThatCommitsOtherBlocksIsStillDeposedForIgnoringACut() {
        net.log(21).submit(market.order(market.list("day")));
        net.msUntilHeight(1);
        int censor = leader();
        net.lose = packet -> packet.to().validator() == censor && packet.message() instanceof LogMessage.Submit;
        net.log(21).submit(market.close("day", 0));
        for (int second = 0; second < 8; second++) {
            net.log(censor).submit(order());
            net.runMs(1000);
        }
        assertThat(net.log(21).ledger().auction(market.id("day")).orElseThrow().stage())
                .isEqualTo(Stage.CLOSED);
    }

    @Test
    void noVoteLeavesBeforeTheDiskHasSynced() {
        net.node(5, 0).host().diskStalled = true;
        commit(9);
        assertThat(votesOf(5)).isEmpty();
        net.node(5, 0).host().diskStalled = false;
        net.runMs(2);
        assertThat(votesOf(5)).isNotEmpty();
    }

    @Test
    void aBlockThatOneValidatorCommittedSurvivesItAndAPowerCut() {
        Order first = order();
        net.lose = packet -> isVote(packet, Phase.COMMIT) && packet.to().validator() != 1;
        net.log(1).submit(first);
        net.msUntil(() -> net.log(1).ledger().height() == 1);
        killFrom(1, 21);
        net.lose = _ -> false;
        net.start(IntStream.rangeClosed(8, 21).toArray());
        net.log(21).submit(order());
        net.msUntilHeight(2);
        assertThat(net.log(21).ledger().decided(first).orElseThrow().height()).isEqualTo(1);
    }

    @Test
    void aLockedValidatorVotesForNoOtherBlockInALaterView() {
        int old = leader();
        net.lose = packet -> isVote(packet, Phase.COMMIT) || (packet.message() instanceof Propose p && p.view() > 1);
        net.log(old).submit(order());
        net.msUntil(() -> net.log(21).view() == 2);
        net.traffic.clear();
        net.log(21).onMessage(new Peer(old + 1, 0), proposal(2, order()));
        net.runMs(500);
        assertThat(votesOf(21)).isEmpty();
    }

    @Test
    void aValidatorVotesOnlyForItsLeadersFirstProposal() {
        Propose first = proposal(1, order());
        net.log(21).onMessage(new Peer(leader() + 1, 0), proposal(1, order()));
        net.log(21).onMessage(new Peer(leader(), 0), first);
        net.log(21).onMessage(new Peer(leader(), 0), proposal(1, order()));
        net.runMs(1000);
        assertThat(votesOf(21)).isNotEmpty().allMatch(vote -> vote.header().equals(first.header()));
    }

    @Test
    void nobodyVotesForAForgedOrderOrAFalseOutcome() {
        Order real = order();
        Order forged = new Order(real.issuedNs(), Market.enrol("mallory", 666), real.signature());
        net.log(20).onMessage(new Peer(leader(), 0), proposal(1, forged));
        Propose honest = proposal(1, real);
        var lie = new BlockHeader.Decision(real.subject(), new Outcome.Cancelled(Digest.ZERO, "a lie"));
        var header =
                new BlockHeader(1, honest.header().parent(), honest.header().commands(), Optional.of(lie));
        net.log(21).onMessage(new Peer(leader(), 0), new Propose(1, header, Optional.empty(), honest.body()));
        net.runMs(1000);
        assertThat(net.traffic).noneMatch(packet -> packet.message() instanceof Voted);
    }

    @Test
    void aForgedCopyDoesNotKeepTheRealCommandOut() {
        Order real = order();
        Order forged = new Order(real.issuedNs(), Market.enrol("mallory", 666), real.signature());
        net.log(leader()).onMessage(new Peer(20, 0), new LogMessage.Submit(forged));
        net.log(leader()).onMessage(new Peer(21, 0), new LogMessage.Submit(real));
        assertThat(net.msUntilHeight(1)).isEqualTo(3);
        assertThat(net.log(1).ledger().account("mallory")).isEmpty();
    }

    @Test
    void aWipedValidatorDoesNotVoteAgainInTheRoundThatItForgot() {
        net.lose = packet -> packet.message() instanceof Voted;
        net.log(9).submit(order());
        net.runMs(10);
        assertThat(votesOf(21)).isNotEmpty();
        net.kill(21, 0);
        net.wipe(21);
        net.start(21);
        net.traffic.clear();
        net.log(21).onMessage(new Peer(leader(), 0), proposal(1, order()));
        net.runMs(1000);
        assertThat(votesOf(21)).isEmpty();
    }

    @Test
    void aWipedValidatorTakesItsPeersLockWithItsBody() {
        net.lose = packet -> isVote(packet, Phase.COMMIT);
        net.log(9).submit(order());
        net.runMs(10);
        net.kill(21, 0);
        net.wipe(21);
        net.start(21);
        assertThat(net.log(21).state().lock()).isPresent();
        assertThat(net.log(21).memory()).isEqualTo(net.log(1).memory());
        assertThat(net.log(21).memory().lockedBody()).isPresent();
    }

    @Test
    void anInheritedBodySurvivesAPowerCutOfAllWhoHadIt() {
        Propose proposal = proposal(1, order());
        LogMemory inherited = memory(lock(1, proposal), proposal.body());
        net.lose = _ -> true;
        net.log(21)
                .adopt(List.of(inherited), () -> net.node(21, 0).self().store().afterSync(() -> {}));
        net.runMs(1);
        net.kill(21, 0);
        net.start(21);
        assertThat(net.log(21).memory().lockedBody()).isEqualTo(proposal.body());
    }

    /** Or every liar could leave a body of 24 MiB here, for a view that it will lead one day. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aProposalsBodyIsKeptForTheNextViewAndFetchedForALaterOne(int viewsAhead) {
        long view = net.log(21).state().view().view() + viewsAhead;
        Peer leader = new Peer(Views.leader(KEYS.cluster(), view), 0);
        net.lose = _ -> true;
        net.log(21).onMessage(leader, proposal(view, order()));
        List<ViewProof.Wish> wishes = IntStream.rangeClosed(1, 14)
                .mapToObj(wisher -> new ViewProof.Wish(view, KEYS.vote(wisher, ViewProof.Wish.statement(view), 1)))
                .toList();
        net.log(21).onMessage(leader, new LogMessage.NewView(new ViewProof(wishes)));
        net.runMs(1_000);

        assertThat(net.traffic.stream().anyMatch(packet -> packet.message() instanceof LogMessage.FetchBody))
                .isEqualTo(viewsAhead > 1);
    }

    @Test
    void noCertificateCanBePaddedToSwellAStatus() {
        List<Vote> padded = Collections.nCopies(Roster.MAX_VALIDATORS + 1, KEYS.vote(1, Digest.ZERO, 1));
        assertThatIllegalArgumentException().isThrownBy(() -> Certificate.of(padded));
    }

    @Test
    void aLockBindsOnlyOnceItsOwnBodyHasCome() {
        Propose proposal = proposal(1, order());
        Body other = new Body(List.of(market.order(Market.enrol("other", 97))));
        net.lose = _ -> true;
        show(net.log(21), 20, lock(1, proposal));
        net.log(21).onMessage(new Peer(20, 0), new LogMessage.FetchedBody(other));
        net.runMs(10);
        assertThat(net.log(21).state().lock()).isEmpty();
        assertThat(votesOf(21)).isEmpty();
        net.log(21)
                .onMessage(
                        new Peer(20, 0),
                        new LogMessage.FetchedBody(proposal.body().orElseThrow()));
        net.runMs(10);
        assertThat(net.log(21).state().lock()).contains(lock(1, proposal));
        assertThat(votesOf(21)).extracting(Voted::phase).containsOnly(Phase.COMMIT);
    }

    @Test
    void aTrueLockWhoseBodyNobodyHasDoesNotStopTheLog() {
        Lock lost = lock(1, proposal(1, market.order(Market.enrol("lost", 99))));
        net.logs().forEach(log -> show(log, 20, lost));
        assertThat(commit(9)).isLessThan(500);
    }

    @Test
    void suchALockDoesNotHideAnEarlierOneThatBindsAValidatorWhomTheQuorumNeeds() {
        killFrom(1, 7);
        net.msUntil(() -> net.log(21).view() == 7);
        Order held = market.order(Market.enrol("held", 98));
        Propose proposal = proposal(1, held);
        show(net.log(21), 1, lock(1, proposal));
        net.log(21)
                .onMessage(
                        new Peer(1, 0),
                        new LogMessage.FetchedBody(proposal.body().orElseThrow()));
        net.runMs(1);
        Lock lost = lock(2, proposal(2, market.order(Market.enrol("lost", 99))));
        net.logs().forEach(log -> show(log, 1, lost));
        net.msUntilHeight(1);
        assertThat(net.log(9).ledger().decided(held)).isPresent();
    }

    @Test
    void recoveryTakesTheLatestLockThatComesWithItsOwnBodyAndHashesItInAJob() {
        List<Propose> views = IntStream.rangeClosed(1, 3)
                .mapToObj(view -> proposal(view, order()))
                .toList();
        List<LogMemory> memories = List.of(
                memory(lock(3, views.get(2)), Optional.empty()),
                memory(lock(2, views.get(1)), views.get(0).body()),
                memory(lock(1, views.get(0)), views.get(0).body()));
        net.lose = _ -> true;
        List<LogMemory> adopted = new ArrayList<>();
        net.log(21).adopt(memories, () -> adopted.add(net.log(21).memory()));
        assertThat(adopted).isEmpty();
        net.runMs(1);
        assertThat(adopted).singleElement().satisfies(memory -> {
            assertThat(memory.state().lock())
                    .isEqualTo(memories.getLast().state().lock());
            assertThat(memory.lockedBody()).isEqualTo(views.get(0).body());
        });
    }

    @Test
    void sevenLeadersLostHalfASecondBeforeACloseCostTheCutNothing() {
        listClosingInMs(6_000);
        net.runMs(5_500);
        killFrom(leader(), 7);
        net.runMs(500);
        assertThat(commit(21)).isEqualTo(4);
    }

    @Test
    void sevenLeadersLostAtTheCloseCostTheCutUnderAFifthOfASecond() {
        listClosingInMs(6_000);
        net.runMs(6_000);
        killFrom(leader(), 7);
        assertThat(logCut()).isLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {6_000, 20_000})
    void sixLeadersThatStallACutAndWithholdTheirLocksCostItUnderASecond(int cutAfterMs) {
        listClosingInMs(6_000);
        net.runMs(cutAfterMs);
        net.lose = packet -> packet.from().validator() >= 2
                && packet.from().validator() <= 7
                && (packet.message() instanceof Propose || packet.message() instanceof LogMessage.Status);
        assertThat(logCut()).isLessThan(1_000);
        assertThat(leader()).isEqualTo(8);
    }

    @Test
    void aSlowNetworkCostsAnHonestLeaderNeitherItsPlaceNorItsCut() {
        listClosingInMs(6_000);
        net.delayMs = 150;
        net.runMs(6_000);
        assertThat(logCut()).isBetween(450L, 460L);
        assertThat(net.log(21).view()).isEqualTo(1);
    }

    @Test
    void hurriedWaitsLengthenOnceAnHonestLeaderHasFailedToo() {
        listClosingInMs(6_000);
        net.runMs(6_000);
        net.lose = packet -> packet.message() instanceof Propose;
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        net.msUntil(() -> net.log(21).view() == 7);
        assertThat(net.msUntil(() -> net.log(21).view() == 8)).isBetween(80L, 120L);
        assertThat(net.msUntil(() -> net.log(21).view() == 9)).isBetween(160L, 220L);
    }

    @Test
    void aLeaderThatIsHeardButHearsNothingIsReplacedBeforeAClose() {
        listClosingInMs(6_000);
        net.runMs(5_000);
        int deaf = leader();
        net.lose = packet -> packet.to().validator() == deaf;
        net.runMs(1_000);
        net.log(21).submit(order());
        assertThat(net.msUntil(() -> net.log(21).ledger().height() == 2)).isEqualTo(4);
    }

    @Test
    void aCloseChangesNoLeaderIfItIsPromptOrNobodyIsAndTheLogThenFallsSilent() {
        listClosingInMs(6_000);
        net.runMs(3_000);
        net.lose = packet ->
                packet.message() instanceof LogMessage.Echo && !packet.from().equals(packet.to());
        net.runMs(4_000);
        assertThat(net.log(21).view()).isEqualTo(1);
        net.traffic.clear();
        net.runMs(1_000);
        assertThat(net.traffic).isEmpty();
    }

    @Test
    void recoveryIgnoresClaimsThatAreNotProved() {
        Body body = new Body(List.of(order()));
        BlockHeader header = new BlockHeader(99, Digest.ZERO, body.digest(), Optional.empty());
        Certificate wrong = KEYS.certify(Digest.ZERO, 1);
        var wish = new ViewProof.Wish(99, KEYS.vote(1, ViewProof.Wish.statement(99), 1));
        LogState before = net.log(21).state();
        net.log(21)
                .adopt(
                        List.of(new LogMemory(
                                new LogState(
                                        Optional.of(new Commit(1, header, wrong)),
                                        new ViewProof(Collections.nCopies(14, wish)),
                                        Optional.of(new Lock(1, header, wrong))),
                                Optional.of(body))),
                        () -> {});
        net.runMs(1);
        assertThat(net.log(21).state()).isEqualTo(before);
        assertThat(net.log(21).caughtUp()).isTrue();
    }

    @Test
    void sixLiarsAskingForLaterViewsChangeNothing() {
        var abstention = Optional.of(new LogMessage.Abstention(Long.MAX_VALUE, Long.MAX_VALUE));
        net.lose = packet -> packet.from().validator() > 15;
        for (int liar = 16; liar <= 21; liar++) {
            var wish = new ViewProof.Wish(1000, KEYS.vote(liar, ViewProof.Wish.statement(1000), 1));
            for (ControlLog log : net.logs()) {
                log.onMessage(new Peer(liar, 0), new LogMessage.Status(0, 1, abstention, Optional.empty(), true));
                log.onMessage(new Peer(liar, 0), new LogMessage.Wished(wish));
            }
        }
        net.runMs(5000);
        assertThat(net.log(1).view()).isEqualTo(1);
        assertThat(commit(1)).isEqualTo(4);
    }

    @Test
    void aRollingRestartNeverDelaysABlockByATimeout() {
        for (int validator = 1; validator <= 21; validator++) {
            net.kill(validator, 0);
            net.start(validator);
            assertThat(commit(validator)).isLessThan(500);
        }
    }

    @Test
    void validatorsThatReturnedGetALaterViewWhenTheQuorumNeedsThem() {
        killFrom(15, 7);
        net.start(15, 16, 17, 18, 19, 20, 21);
        net.runMs(1000);
        assertThat(net.log(1).view()).isEqualTo(1);
        killFrom(5, 7);
        assertThat(commit(1)).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyLogAgreesDespiteLossAndRestarts(int seed) {
        Random random = new Random(seed);
        net.lose = _ -> random.nextInt(4) == 0;
        for (int block = 0; block < 6; block++) {
            net.log(1).submit(order());
            net.runMs(random.nextInt(700));
            int victim = 2 + random.nextInt(20);
            net.kill(victim, 0);
            net.wipe(victim);
            net.start(victim);
        }
        net.msUntilHeight(6);
        assertThat(net.logs().stream()
                        .map(log -> log.state().commit().orElseThrow().header())
                        .distinct())
                .hasSize(1);
    }

    private Order order() {
        return market.order(Market.enrol("trader-" + ++accounts, accounts));
    }

    private long commit(int through) {
        net.log(through).submit(order());
        return net.msUntilHeight(accounts);
    }

    /** Every process makes the cut itself. */
    private long logCut() {
        net.logs().forEach(log -> log.submit(market.close("day", 0)));
        return net.msUntilHeight(2);
    }

    /** The market's auctions close at time zero, so the clocks go back instead. */
    private void listClosingInMs(long ms) {
        accounts++;
        net.log(21).submit(market.order(market.list("day")));
        net.msUntilHeight(1);
        for (int validator = 1; validator <= 21; validator++) {
            var host = net.node(validator, 0).host();
            host.skewNs = -host.monotonicNs() - ms * 1_000_000;
        }
    }

    @Test
    void aBlindWithNoProofIsLoggedNeitherThroughAnHonestLeaderNorByALyingOne() {
        net.log(21).submit(market.order(market.list("day")));
        net.msUntilHeight(1);
        int first = leader();
        net.log(9).submit(market.unprovedBlind("day", 9));
        net.runMs(2000);
        assertThat(leader()).isEqualTo(first);
        net.log(first).submit(market.unprovedBlind("day", first));
        net.runMs(2000);
        assertThat(net.logs()).allMatch(log -> log.ledger().height() == 1);

        net.log(21).submit(market.blind("day", 21, 1));
        net.msUntilHeight(2);
        assertThat(net.log(21).ledger().auction(market.id("day")).orElseThrow().blinds())
                .isNotEmpty()
                .allMatch(copy -> copy.validator() == 21);
    }

    private static Lock lock(long view, Propose proposal) {
        return new Lock(view, proposal.header(), KEYS.certify(Phase.PREPARE.statement(view, proposal.header()), 1));
    }

    private static void show(ControlLog to, int sender, Lock lock) {
        to.onMessage(new Peer(sender, 0), new LogMessage.Status(0, 1, Optional.empty(), Optional.of(lock), false));
    }

    private static LogMemory memory(Lock lock, Optional<Body> body) {
        return new LogMemory(new LogState(Optional.empty(), LogState.EMPTY.view(), Optional.of(lock)), body);
    }

    private int leader() {
        return net.log(21).leader();
    }

    private void killFrom(int first, int count) {
        IntStream.range(first, first + count).forEach(validator -> net.kill(validator, 0));
    }

    private Propose proposal(long view, Order order) {
        Body body = new Body(List.of(order));
        BlockHeader header = new Chain(KEYS.cluster()).next(body, body.digest()).orElseThrow();
        return new Propose(view, header, Optional.empty(), Optional.of(body));
    }

    private List<Voted> votesOf(int validator) {
        return net.traffic.stream()
                .filter(packet -> packet.from().validator() == validator && packet.message() instanceof Voted)
                .map(packet -> (Voted) packet.message())
                .toList();
    }

    private static boolean isVote(LogNet.Packet packet, Phase phase) {
        return packet.message() instanceof Voted voted && voted.phase() == phase;
    }
}
