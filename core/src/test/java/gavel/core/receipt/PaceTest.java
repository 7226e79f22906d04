package gavel.core.receipt;

import static gavel.core.bidding.Batches.AUCTION;
import static gavel.core.receipt.Pace.State.CUT_OFF;
import static gavel.core.receipt.Pace.State.FLOWING;
import static gavel.core.receipt.Pace.State.STALLED;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.lane.Held;
import gavel.core.lane.Replica;
import gavel.protocol.lane.Batch;
import gavel.core.lane.Ticker;
import java.util.OptionalLong;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each of the transitions in {@link Pace}'s table. */
class PaceTest {
    private final Bench bench = new Bench();
    private final Ticker ticker = new Ticker(bench.self, new Ticker.Steps() {
        @Override
        public void prepare() {}

        @Override
        public void tick(long number) {}
    });
    private final Pace pace = new Pace(bench.self, new Replica(bench.self, AUCTION, bench.heap), () -> ticker);

    @Test
    void aLaneStallsOnItsOldestBatchAndFlowsWithItsReceipts() {
        Pace.Flight flight = propose();

        assertThat(stateAfter(590)).isEqualTo(FLOWING);
        assertThat(stateAfter(20)).isEqualTo(STALLED);
        acknowledge(flight);
        assertThat(pace.state()).isEqualTo(FLOWING);
    }

    @Test
    void aLaneThatIsAlwaysSlowWaitsLonger() {
        Pace.Flight first = propose();
        bench.run(450);
        acknowledge(first);
        propose();

        assertThat(stateAfter(890)).isEqualTo(FLOWING);
        assertThat(stateAfter(20)).isEqualTo(STALLED);
    }

    @Test
    void silenceCutsOffOnlyWithABatchOutAndOnlyWhileItLasts() {
        bench.inEarshot = List.of();
        assertThat(stateAfter(200)).isEqualTo(FLOWING);

        propose();
        assertThat(stateAfter(150)).isEqualTo(FLOWING);
        assertThat(stateAfter(20)).isEqualTo(CUT_OFF);

        bench.inEarshot = Bench.PEERS;
        assertThat(stateAfter(20)).isEqualTo(FLOWING);
    }

    @Test
    void aCutOffOutranksAStall() {
        propose();
        assertThat(stateAfter(610)).isEqualTo(STALLED);

        bench.inEarshot = List.of();
        assertThat(stateAfter(170)).isEqualTo(CUT_OFF);

        bench.inEarshot = Bench.PEERS;
        assertThat(stateAfter(20)).isEqualTo(STALLED);
    }

    @Test
    void aProcessThatStoodStillDoesNotBlameItsPeers() {
        propose();
        assertThat(pace.startLooking(bench.host.monotonicNs())).isTrue();
        bench.host.standStillMs(300);

        assertThat(pace.state()).isEqualTo(FLOWING);
    }

    @Test
    void aSlowReceiptStrainsTheProcessUntilBiddingEnds() {
        propose();
        bench.run(210);

        assertThat(pace.endLook(bench.host.monotonicNs(), true, true)).isTrue();
        assertThat(bench.self.strain().isHigh()).isTrue();
        assertThat(Duration.ofNanos(bench.self.strain().receiptsTakeNs())).hasMillis(210);

        assertThat(pace.endLook(bench.host.monotonicNs(), false, false)).isFalse();
        assertThat(bench.self.strain().isHigh()).isFalse();
    }

    @Test
    void aProcessThatWaitsForTheOthersTicksHasNoDelayOfItsOwn() {
        propose();
        for (long tick = 1; tick <= 3; tick++) {
            ticker.finish(OptionalLong.of(tick));
            peersTick(tick);
        }
        assertThat(ownDelayAfter(210)).isZero();

        bench.inEarshot = List.of();
        assertThat(ownDelayAfter(100)).as("unless it no longer hears them").hasMillis(310);
    }

    @Test
    void theOneThatTheyWaitForHas() {
        propose();
        for (long tick = 1; tick <= 3; tick++) {
            peersTick(tick);
            ticker.finish(OptionalLong.of(tick));
        }
        assertThat(ownDelayAfter(210)).hasMillis(210);
    }

    @Test
    void soHasOneWhoseBatchTheyTickPast() {
        propose();
        for (long tick = 1; tick <= 6; tick++) {
            ticker.finish(OptionalLong.of(tick));
            peersTick(tick);
        }
        assertThat(ownDelayAfter(210)).hasMillis(210);
    }

    private void peersTick(long number) {
        Bench.PEERS.forEach(peer -> ticker.heard(peer, number));
    }

    private Duration ownDelayAfter(long ms) {
        bench.run(ms);
        pace.endLook(bench.host.monotonicNs(), true, true);
        return Duration.ofNanos(bench.self.strain().ownDelayNs());
    }

    private Pace.Flight propose() {
        Batch batch = Batches.first(Batches.bid(1));
        return pace.onProposed(new Held(batch, batch.id()), bench.host.monotonicNs());
    }

    private void acknowledge(Pace.Flight flight) {
        pace.onWaitEnded(flight);
        pace.onReceipts(flight);
    }

    private Pace.State stateAfter(long ms) {
        bench.run(ms);
        return pace.state();
    }
}
