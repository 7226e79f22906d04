package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.core.message.LogMessage;
import gavel.protocol.log.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that follows a committed order sees it, at any process. */
class ReadBarrierTest {
    private final Market market = new Market(TestCluster.of(7, 5, 2));
    private final LogNet net = new LogNet(market.keys);

    /** The height that each read saw, or -1 if it was turned away. */
    private final List<Long> seen = new ArrayList<>();

    private final List<Freshness> told = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aProcessThatMissedTheBlockWaitsForIt(int shard) {
        commitBehindTheBackOf(7);
        read(7, shard);
        net.runMs(1500);
        assertThat(seen).isEmpty();
        net.lose = _ -> false;
        net.msUntil(() -> !seen.isEmpty());
        assertThat(seen).containsExactly(1L);
        assertThat(told).containsExactly(Freshness.CURRENT);
    }

    @Test
    void aProcessThatCannotCatchUpTurnsTheReadAway() {
        commitBehindTheBackOf(7);
        read(7, 0);
        net.msUntil(() -> !seen.isEmpty());
        assertThat(seen).containsExactly(-1L);
    }

    @Test
    void aCommitThatOnlyOneProcessHasSeenIsWaitedFor() {
        net.lose = packet -> packet.to().validator() != 1
                && (packet.message() instanceof LogMessage.Blocks
                        || (packet.message() instanceof LogMessage.Voted voted && voted.phase() == Phase.COMMIT));
        net.log(1).submit(market.order(market.list("day")));
        net.msUntil(() -> net.log(1).ledger().height() == 1);
        read(4, 0);
        net.runMs(200);
        assertThat(seen).isEmpty();
        net.lose = _ -> false;
        net.msUntil(() -> !seen.isEmpty());
        assertThat(seen).containsExactly(1L);
    }

    @Test
    void readsShareOneQuestionAndCostOneRoundTrip() {
        net.traffic.clear();
        IntStream.range(0, 100).forEach(_ -> read(3, 0));
        assertThat(net.msUntil(() -> seen.size() == 100)).isLessThan(5);
        assertThat(net.traffic)
                .filteredOn(packet -> packet.message() instanceof LogMessage.AskHeight)
                .hasSize(7);
    }

    @Test
    void readsThatNeverStopCostFewQuestionsAndWaitLittle() {
        net.traffic.clear();
        for (int ms = 0; ms < 1000; ms++) {
            read(3, 0);
            net.runMs(1);
        }
        assertThat(net.msUntil(() -> seen.size() == 1000)).isLessThan(50);
        assertThat(net.traffic)
                .filteredOn(packet -> packet.message() instanceof LogMessage.AskHeight)
                .hasSizeLessThan(7 * 40);
    }

    @Test
    void anotherShardDoesWithoutItsOwnValidatorsFirstProcess() {
        net.kill(7, 0);
        net.log(1).submit(market.order(market.list("day")));
        net.msUntil(() -> net.log(1).ledger().height() == 1);
        read(7, 1);
        net.msUntil(() -> !seen.isEmpty());
        assertThat(seen).containsExactly(1L);
    }

    @Test
    void withoutAQuorumAReadIsAnsweredLate() {
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        read(1, 0);
        assertThat(net.msUntil(() -> !seen.isEmpty())).isBetween(1000L, 1200L);
        assertThat(seen).containsExactly(0L);
        assertThat(told).containsExactly(Freshness.WITHOUT_QUORUM);
    }

    @Test
    void anotherShardSaysSoIfTheFirstHasNoQuorum() {
        IntStream.of(5, 6, 7).forEach(validator -> net.kill(validator, 0));
        read(1, 1);
        net.msUntil(() -> !seen.isEmpty());
        assertThat(told).containsExactly(Freshness.WITHOUT_QUORUM);
    }

    @Test
    void readsPastTheLimitAreTurnedAwayAtOnceAndOnlyWhileTheOthersWait() {
        commitBehindTheBackOf(7);
        for (int reads = 0; reads <= ReadBarrier.MAX_READERS; reads++) {
            read(7, 0);
            net.runMs(reads % 4096 == 0 ? 100 : 0);
        }
        assertThat(told).containsExactly(Freshness.BEHIND);
        net.lose = _ -> false;
        net.msUntil(() -> told.size() > ReadBarrier.MAX_READERS);
        read(7, 0);
        net.runMs(100);
        assertThat(told.getLast()).isEqualTo(Freshness.CURRENT);
    }

    private void commitBehindTheBackOf(int validator) {
        net.lose = packet -> packet.to().validator() == validator
                && !(packet.message() instanceof LogMessage.AskHeight || packet.message() instanceof LogMessage.Height);
        net.log(1).submit(market.order(market.list("day")));
        net.msUntil(() -> net.log(1).ledger().height() == 1);
    }

    private void read(int validator, int shard) {
        ControlLog log = net.node(validator, shard).log();
        log.whenCurrent(freshness -> {
            seen.add(freshness == Freshness.BEHIND ? -1 : log.ledger().height());
            told.add(freshness);
        });
    }
}
