package gavel.core.lane;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.bidding.Batches.after;
import static gavel.core.bidding.Batches.bid;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Bench.PEERS;
import static gavel.core.bidding.Bench.TICK_MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.host.Threshold;
import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TickerTest {
    private static final int SPACING_MS = Threshold.TICK_SPACING_MS.standard();
    private static final int GATHERING_MS = Threshold.TICK_GATHERING_MS.standard();
    private static final int PATIENCE_MS = Threshold.TICK_PATIENCE_MS.standard();

    private final Bench bench = new Bench();
    private final List<Batch> lane = new ArrayList<>(List.of(first(bid(1))));

    @BeforeEach
    void tickOnce() {
        bench.deliver(2, lane.getFirst());
        bench.run(GATHERING_MS);
        assertThat(numbers()).containsExactly(1L);
    }

    @Test
    void itCountsItselfInTheQuorumThatStartsTheNextTick() {
        hearBatch(1);
        hearTick(3, 1);
        bench.run(SPACING_MS + GATHERING_MS);
        assertThat(numbers()).containsExactly(1L, 2L);
    }

    @Test
    void ticksKeepTheirDistanceHoweverQuickThePeersAre() {
        for (int ms = 0; ms < 5 * SPACING_MS; ms++) {
            hearBatch(numbers().getLast());
            List.of(3, 4).forEach(peer -> hearTick(peer, numbers().getLast()));
            bench.run(1);
        }
        assertThat(numbers()).hasSizeBetween(4, 6);
    }

    @Test
    void withSomethingToSayItTicksWithoutAQuorumInTheEndAndKeepsItsNumber() {
        hearBatch(1);
        bench.run(PATIENCE_MS - GATHERING_MS);
        assertThat(numbers()).containsExactly(1L);
        bench.run(SPACING_MS + 2L * GATHERING_MS);
        assertThat(numbers()).containsExactly(1L, 1L);
    }

    @Test
    void itSkipsAheadOnlyToANumberThatAnHonestPeerHasReached() {
        hearBatch(Long.MAX_VALUE);
        hearTick(3, 40);
        bench.run(TICK_MS);
        assertThat(numbers()).containsExactly(1L, 40L);
    }

    @Test
    void itFallsInWithPeersThatHaveAllStartedAgain() {
        hearBatch(40);
        hearTick(3, 40);
        bench.run(TICK_MS);

        List.of(3, 4).forEach(peer -> hearTick(peer, 1));
        hearBatch(1);
        bench.run(PATIENCE_MS + TICK_MS);

        assertThat(numbers()).containsExactly(1L, 40L, 2L);
    }

    @Test
    void aLateTickCountsInFull() {
        List.of(3, 4).forEach(peer -> hearTick(peer, 40));
        hearBatch(0);
        assertThat(bench.run(TICK_MS)).containsExactly("vote 2.1#2");
    }

    @Test
    void withNothingToSayItSendsNothing() {
        PEERS.forEach(peer -> hearTick(peer, 1));
        bench.run(1_000);
        assertThat(numbers()).containsExactly(1L);
    }

    private void hearBatch(long number) {
        lane.add(after(lane.getLast(), Entries.NONE));
        bench.lanes.onMessage(
                2, new LaneMessage.Tick(AUCTION, number, Optional.of(lane.getLast()), List.of(), Optional.empty()));
    }

    private void hearTick(int peer, long number) {
        bench.lanes.onMessage(
                peer, new LaneMessage.Tick(AUCTION, number, Optional.empty(), List.of(), Optional.empty()));
    }

    private List<Long> numbers() {
        return bench.ticks.stream().map(LaneMessage.Tick::number).toList();
    }
}
