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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An upgraded cluster: 7 validators in two shards, of which 5 are a quorum and 2 may lie. */
class AdoptionTest {
    private final Market market = new Market(TestCluster.of(7, 5, 2, Edition.V4));

    @ParameterizedTest
    @EnumSource(names = {"V4", "V5", "V6"})
    void aQuorumAdoptsTheNewestRulesAndThenSaysNoMore(Edition first) {
        LogNet net = new LogNet(TestCluster.of(7, 5, 2, first));
        net.kill(6, 0);
        net.kill(7, 0);
        assertSettlesOn(net, Edition.NEWEST);

        net.traffic.clear();
        net.runMs(3000);
        assertThat(net.traffic).noneMatch(AdoptionTest::isVote);
    }

    @Test
    void nothingIsListedBeforeThatButOtherOrdersGoAhead() {
        LogNet net = new LogNet(market.keys, AdoptionTest::isVote);
        assertThat(order(net, market.list("first"))).isEqualTo(new Outcome.Refused(Refusal.BUSY, ""));
        assertThat(order(net, Market.enrol("alice", 1))).isEqualTo(new Outcome.Applied());

        net.lose = _ -> false;
        assertSettlesOn(net, Edition.NEWEST);
        order(net, market.list("first"));
        assertThat(AuctionInfo.of(net.log(1).ledger(), market.id("first")).rules())
                .isEqualTo(Edition.NEWEST);
    }

    @Test
    void liarsAloneCannotChangeTheRules() {
        LogNet net = new LogNet(market.keys, AdoptionTest::isVote);
        List<Vote> votes = Stream.of(1, 2)
                .map(liar -> market.keys.vote(liar, Command.AdoptRules.statement(Edition.NEWEST), 1))
                .toList();
        for (int honest = 3; honest <= 7; honest++) {
            for (Vote vote : votes) {
                net.log(honest)
                        .onMessage(new Peer(vote.validator(), 0), new LogMessage.RulesVote(Edition.NEWEST, vote));
            }
        }
        net.log(net.log(1).leader()).submit(new Command.AdoptRules(Edition.NEWEST, Certificate.of(votes)));
        assertSettlesOn(net, Edition.V4);
    }

    @Test
    void aNewClusterHasThemFromItsFirstListingWithValidatorsDown() {
        Market fresh = new Market(TestCluster.of(7, 5, 1));
        LogNet net = new LogNet(fresh.keys);
        net.kill(6, 0);
        net.kill(7, 0);
        net.log(1).submit(fresh.order(fresh.list("first")));
        net.msUntilHeight(1);
        assertThat(AuctionInfo.of(net.log(2).ledger(), fresh.id("first")).rules())
                .isEqualTo(Edition.NEWEST);
    }

    @Test
    void aSnapshotKeepsTheRulesOfEachAuction() {
        Ledger ledger = new Ledger(market.cluster);
        Stream.of(
                        market.order(market.list("before")),
                        adoption(Edition.V5),
                        market.order(market.list("after")),
                        adoption(Edition.V6),
                        market.order(market.list("later")),
                        adoption(Edition.V7),
                        market.order(market.list("last")),
                        market.order(Market.enrol("alice", 1)),
                        market.close("before", 0),
                        market.close("before", 1),
                        market.settle("before", "alice", 0))
                .forEach(command -> ledger.apply(List.of(command)));
        Ledger restored = new Ledger(market.cluster);
        restored.restore(Snapshot.of(ledger.snapshot().pages()));
        assertEachKeepsItsRules(restored);
        assertThat(restored.wants(adoption(Edition.V7))).isFalse();
        assertThat(restored.snapshot().pages())
                .containsExactlyElementsOf(ledger.snapshot().pages());
    }

    @ParameterizedTest
    @CsvSource({"V4, V5", "V4, V6", "V5, V6", "V4, V7", "V5, V7", "V6, V7"})
    void aSuccessorRefusesTheNewStateAsTheOldReleaseDoesUntilItHasTheRules(Edition old, Edition adopted) {
        Market next = market.with(market.next(1).cluster.roster().under(old));
        Ledger ledger = new Ledger(market.cluster);
        ledger.apply(List.of(adoption(adopted)));
        ledger.apply(List.of(market.order(Instruction.HandOver.to(next.cluster))));
        Instruction page = market.inheritance(ledger).getFirst();

        Ledger heir = new Ledger(next.cluster);
        assertThat(heir.judge(next.order(page))).isEqualTo(new Outcome.Refused(Refusal.BAD_INHERITANCE, ""));
        heir.apply(List.of(adoption(adopted)));
        assertThat(heir.judge(next.order(page))).isEqualTo(new Outcome.Applied());
    }

    private Command adoption(Edition rules) {
        return new Command.AdoptRules(rules, market.certify(0, Command.AdoptRules.statement(rules)));
    }

    private void assertEachKeepsItsRules(Ledger ledger) {
        assertThat(List.of("before", "after", "later", "last"))
                .map(name -> AuctionInfo.of(ledger, market.id(name)).rules())
                .containsExactly(Edition.V4, Edition.V5, Edition.V6, Edition.V7);
    }

    private Outcome order(LogNet net, Instruction instruction) {
        List<OrderReply> replies = new ArrayList<>();
        net.log(1).order(market.keys.verified(market.order(instruction)), replies::add);
        net.msUntil(() -> !replies.isEmpty());
        return replies.getFirst().outcome();
    }

    private static boolean isVote(LogNet.Packet packet) {
        return packet.message() instanceof LogMessage.RulesVote;
    }

    private static void assertSettlesOn(LogNet net, Edition rules) {
        net.runMs(6000);
        assertThat(net.logs()).map(log -> log.ledger().rules()).containsOnly(rules);
    }
}
