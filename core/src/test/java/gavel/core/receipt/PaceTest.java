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
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each of the transitions in {@link Pace}'s table. */
class PaceTest {
    private final Bench bench = new Bench();
    private final Pace pace = new Pace(bench.self, new Replica(bench.self, AUCTION, bench.heap), () -> this.quorumsTick);
    private long quorumsTick;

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
    void aSlowReceiptIsRememberedOnlyIfTheOthersTickedOnMeanwhile() {
        assertThat(expectedMsASecondAfterAReceiptThatTook(3)).isZero();
        assertThat(expectedMsASecondAfterAReceiptThatTook(12)).isEqualTo(200);

        bench.run(2_000);
        assertThat(pace.endLook(bench.host.monotonicNs(), true, false)).isFalse();
        assertThat(bench.self.strain().receiptsTakeNs()).isZero();
    }

    private long expectedMsASecondAfterAReceiptThatTook(int ticks) {
        Pace.Flight flight = propose();
        bench.run(200);
        quorumsTick += ticks;
        acknowledge(flight);
        bench.run(1_000);
        pace.endLook(bench.host.monotonicNs(), true, false);
        return Duration.ofNanos(bench.self.strain().receiptsTakeNs()).toMillis();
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
