package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.message.LogMessage;
import gavel.protocol.Edition;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.OrderReply;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cluster that 4.0.0 made: 7 validators in two shards, of which 5 are a quorum and 2 may lie. */
class AdoptionTest {
    private final Market market = new Market(TestCluster.of(7, 5, 2, Edition.V4));

    @Test
    void theRulesChangeOnceTheLastProcessHasUpgraded() {
        LogNet net = new LogNet(market.keys, new Peer(7, 1));
        order(net, market.list("before"));
        assertSettlesOn(net, Edition.V4);

        net.outdated.clear();
        assertSettlesOn(net, Edition.V5);
        order(net, market.list("after"));
        net.runMs(3000);
        net.logs().forEach(log -> assertEachKeepsItsRules(log.ledger()));

        net.traffic.clear();
        net.runMs(3000);
        assertThat(net.traffic).isEmpty();
    }

    @Test
    void aProcessOfTheOldReleaseIsSentNothingNew() {
        LogNet net = new LogNet(market.keys, new Peer(7, 0));
        assertSettlesOn(net, Edition.V4);
        assertThat(net.traffic)
                .filteredOn(packet -> packet.message() instanceof LogMessage.Knows)
                .isNotEmpty()
                .noneMatch(packet -> packet.to().validator() == 7);
    }

    @Test
    void liarsCannotBringThemEarly() {
        LogNet net = new LogNet(market.keys, new Peer(7, 0));
        List<Vote> votes = Stream.of(1, 2)
                .map(liar -> market.keys.vote(liar, Command.AdoptRules.statement(Edition.V5), 1))
                .toList();
        Command forged = new Command.AdoptRules(Edition.V5, Certificate.of(votes));
        for (int honest = 3; honest <= 6; honest++) {
            for (Vote vote : votes) {
                Peer liar = new Peer(vote.validator(), 0);
                net.log(honest).onMessage(liar, new LogMessage.Knows(Edition.V5, Optional.of(vote)));
            }
        }
        net.log(net.log(1).leader()).submit(forged);
        assertSettlesOn(net, Edition.V4);
    }

    @Test
    void asManyAsMayLieHoldThemOffForAWeekThoughTheOthersRestart() {
        LogNet net = new LogNet(market.keys, new Peer(6, 0), new Peer(7, 0));
        net.kill(7, 0);
        assertSettlesOn(net, Edition.V4);
        IntStream.rangeClosed(1, 5).forEach(validator -> net.kill(validator, 0));
        net.start(1, 2, 3, 4, 5);
        setClocksAhead(net, 6, 6);
        assertSettlesOn(net, Edition.V4);
        setClocksAhead(net, 4, 7);
        assertSettlesOn(net, Edition.V4);
        setClocksAhead(net, 6, 7);
        assertSettlesOn(net, Edition.V5);
    }

    @Test
    void moreThanMayLieAreAlwaysWaitedFor() {
        LogNet net = new LogNet(TestCluster.of(6, 4, 1, Edition.V4), new Peer(5, 0), new Peer(6, 0));
        net.runMs(3000);
        setClocksAhead(net, 6, 365);
        assertSettlesOn(net, Edition.V4);
    }

    @Test
    void aNewClusterHasThemFromItsFirstListingWithValidatorsDown() {
        Market fresh = new Market(TestCluster.of(7, 5, 1));
        LogNet net = new LogNet(fresh.keys, new Peer(6, 0), new Peer(7, 0));
        net.kill(6, 0);
        net.kill(7, 0);
        net.log(1).submit(fresh.order(fresh.list("first")));
        net.msUntilHeight(1);
        assertThat(AuctionInfo.of(net.log(2).ledger(), fresh.id("first")).rules())
                .isEqualTo(Edition.V5);
    }

    @Test
    void aSnapshotKeepsTheRulesOfEachAuction() {
        Ledger ledger = new Ledger(market.cluster);
        Stream.of(
                        market.order(market.list("before")),
                        adoption(),
                        market.order(market.list("after")),
                        market.order(Market.enrol("alice", 1)),
                        market.close("before", 0),
                        market.close("before", 1),
                        market.settle("before", "alice", 0))
                .forEach(command -> ledger.apply(List.of(command)));
        Ledger restored = new Ledger(market.cluster);
        restored.restore(Snapshot.of(ledger.snapshot().pages()));
        assertEachKeepsItsRules(restored);
        assertThat(restored.wants(adoption())).isFalse();
        assertThat(restored.snapshot().pages())
                .containsExactlyElementsOf(ledger.snapshot().pages());
    }

    @Test
    void aHandoverToANewClusterWaitsOnlyForAQuorum() {
        LogNet net = new LogNet(market.keys, new Peer(5, 0), new Peer(6, 0), new Peer(7, 0));
        var handOver = Instruction.HandOver.to(market.next(1).cluster);
        net.runMs(3000);
        assertThat(order(net, handOver)).isEqualTo(new Outcome.Refused(Refusal.NOT_UPGRADED, ""));
        net.outdated.remove(new Peer(5, 0));
        net.runMs(3000);
        assertThat(order(net, handOver)).isEqualTo(new Outcome.Applied());
    }

    @Test
    void aSuccessorRefusesTheNewStateAsTheOldReleaseDoesUntilItHasTheRules() {
        Market next = market.with(market.next(1).cluster.roster().under(Edition.V4));
        Ledger ledger = new Ledger(market.cluster);
        ledger.apply(List.of(adoption()));
        ledger.apply(List.of(market.order(Instruction.HandOver.to(next.cluster))));
        Instruction page = market.inheritance(ledger).getFirst();

        Ledger heir = new Ledger(next.cluster);
        assertThat(heir.judge(next.order(page))).isEqualTo(new Outcome.Refused(Refusal.BAD_INHERITANCE, ""));
        heir.apply(List.of(adoption()));
        assertThat(heir.judge(next.order(page))).isEqualTo(new Outcome.Applied());
    }

    private Command adoption() {
        return new Command.AdoptRules(Edition.V5, market.certify(0, Command.AdoptRules.statement(Edition.V5)));
    }

    private void assertEachKeepsItsRules(Ledger ledger) {
        assertThat(List.of("before", "after"))
                .map(name -> AuctionInfo.of(ledger, market.id(name)).rules())
                .containsExactly(Edition.V4, Edition.V5);
    }

    private Outcome order(LogNet net, Instruction instruction) {
        List<OrderReply> replies = new ArrayList<>();
        net.log(1).order(market.order(instruction), replies::add);
        net.msUntil(() -> !replies.isEmpty());
        return replies.getFirst().outcome();
    }

    private static void setClocksAhead(LogNet net, int validators, int days) {
        for (int validator = 1; validator <= validators; validator++) {
            net.node(validator, 0).host().skewNs = Duration.ofDays(days).toNanos();
        }
    }

    private static void assertSettlesOn(LogNet net, Edition rules) {
        net.runMs(6000);
        assertThat(net.logs()).map(log -> log.ledger().rules()).containsOnly(rules);
    }
}
