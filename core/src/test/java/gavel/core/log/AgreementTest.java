package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.Peer;
import gavel.core.TestCluster;
import gavel.core.message.LogMessage;
import gavel.core.message.LogMessage.Propose;
import gavel.core.message.LogMessage.Voted;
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
import gavel.wire.Digest;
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
    void aWipedValidatorTakesItsPeersLock() {
        net.lose = packet -> isVote(packet, Phase.COMMIT);
        net.log(9).submit(order());
        net.runMs(10);
        net.kill(21, 0);
        net.wipe(21);
        net.start(21);
        assertThat(net.log(21).state().lock()).isPresent();
    }

    @Test
    void recoveryIgnoresClaimsThatAreNotProved() {
        BlockHeader header = new BlockHeader(99, Digest.ZERO, Digest.ZERO, Optional.empty());
        Certificate wrong = KEYS.certify(Digest.ZERO, 1);
        var wish = new ViewProof.Wish(99, KEYS.vote(1, ViewProof.Wish.statement(99), 1));
        LogState before = net.log(21).state();
        net.log(21)
                .adopt(List.of(new LogState(
                        Optional.of(new Commit(1, header, wrong)),
                        new ViewProof(Collections.nCopies(14, wish)),
                        Optional.of(new Lock(1, header, wrong)))));
        assertThat(net.log(21).state()).isEqualTo(before);
        assertThat(net.log(21).caughtUp()).isTrue();
    }

    @Test
    void sixLiarsAskingForLaterViewsChangeNothing() {
        var barred = Optional.of(new LogMessage.Bar(Long.MAX_VALUE, Long.MAX_VALUE));
        net.lose = packet -> packet.from().validator() > 15;
        for (int liar = 16; liar <= 21; liar++) {
            var wish = new ViewProof.Wish(1000, KEYS.vote(liar, ViewProof.Wish.statement(1000), 1));
            for (ControlLog log : net.logs()) {
                log.onMessage(new Peer(liar, 0), new LogMessage.Status(0, 1, barred, Optional.empty(), true));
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
