package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Stage;
import gavel.protocol.log.BlockHeader;
import gavel.protocol.log.Body;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two auctions with one close, in two shards. The cuts of the one listed second are ready first. */
class SameCloseTest {
    private final Market market = new Market(TestCluster.of(4, 3, 2));
    private final LogNet net = new LogNet(market.keys);

    @BeforeEach
    void list() {
        net.log(1).submit(market.order(market.list("first", 2)));
        net.msUntilHeight(1);
        net.log(1).submit(market.order(market.list("second", 2)));
        net.msUntilHeight(2);
    }

    @Test
    void theSecondWaitsForEveryShardOfTheFirstAndNoLeaderIsDeposedForThat() {
        long view = net.log(1).view();
        cut("second", 0);
        cut("second", 1);
        cut("first", 0);
        net.runMs(10_000);
        assertThat(stages()).containsExactly(Stage.OPEN, Stage.OPEN);
        cut("first", 1);
        net.runMs(1000);
        assertThat(stages()).containsExactly(Stage.CLOSED, Stage.OPEN);
        assertThat(net.log(1)
                        .ledger()
                        .auction(market.id("second"))
                        .orElseThrow()
                        .cut(1))
                .isPresent();
        assertThat(net.log(1).view()).isEqualTo(view);
    }

    @Test
    void auctionsCloseInTheOrderOfTheirClosesHoweverTheyWereListedOrCut() {
        net.log(1).submit(market.order(market.list("earlier", 1)));
        net.msUntilHeight(3);
        cut("first", 0);
        cut("first", 1);
        cut("earlier", 0);
        net.runMs(10_000);
        assertThat(stages()).containsOnly(Stage.OPEN);

        cut("earlier", 1);
        net.runMs(1000);
        assertThat(stages()).containsExactly(Stage.OPEN, Stage.OPEN, Stage.CLOSED);
    }

    /** The ledger takes the first listed of those that have all their cuts when a settlement comes. */
    @Test
    void aLaterCloseGetsNoCutWhileAnEarlierOneQueuesForItsCloseEntry() {
        net.log(1).submit(market.order(market.list("late", 9)));
        net.msUntilHeight(3);
        net.log(1).submit(market.order(market.list("early", 5)));
        net.msUntilHeight(4);
        for (String name : List.of("first", "second", "late", "early")) {
            cut(name, 0);
            cut(name, 1);
        }
        net.runMs(2000);
        assertThat(net.log(1).ledger().unsettled())
                .map(auction -> auction.cut(0).isPresent())
                .containsExactly(true, true, false, true);
    }

    @Test
    void theSecondClosesIfTheFirstIsCancelled() {
        cut("second", 0);
        cut("second", 1);
        net.runMs(1000);
        net.log(1).submit(market.order(new Instruction.Cancel(market.id("first"), "Storm")));
        net.runMs(1000);
        assertThat(stages()).containsExactly(Stage.CLOSED);
    }

    @Test
    void nobodyVotesForALeaderThatPutsTheSecondFirst() {
        ControlLog log = net.log(4);
        Body body = new Body(List.of(market.close("second", 0), market.close("second", 1)));
        BlockHeader header = new BlockHeader(
                3, log.state().commit().orElseThrow().header().digest(), body.digest(), Optional.empty());
        net.runMs(10);
        net.traffic.clear();
        log.onMessage(
                new Peer(log.leader(), 0),
                new LogMessage.Propose(log.view(), header, Optional.empty(), Optional.of(body)));
        net.runMs(1000);
        assertThat(net.traffic).noneMatch(packet -> packet.message() instanceof LogMessage.Voted);
    }

    private void cut(String name, int shard) {
        for (int validator = 1; validator <= 4; validator++) {
            net.node(validator, shard).log().submit(market.close(name, shard));
        }
    }

    private List<Stage> stages() {
        return net.log(1).ledger().unsettled().stream().map(Auction::stage).toList();
    }
}
