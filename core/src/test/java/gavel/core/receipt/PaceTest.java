package gavel.core.receipt;

import static gavel.core.bidding.Batches.AUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.core.bidding.Bench;
import gavel.core.lane.Held;
import gavel.core.lane.Replica;
import gavel.protocol.lane.Batch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PaceTest {
    private final Bench bench = new Bench();
    private final Pace pace = new Pace(bench.self, new Replica(bench.self, AUCTION, bench.heap));

    @Test
    void silenceCutsOffOnlyWithABatchOutAndOnlyWhileItLasts() {
        bench.inEarshot = List.of();
        assertThat(isCutOffAfter(200)).isFalse();

        propose();
        assertThat(isCutOffAfter(150)).isFalse();
        assertThat(isCutOffAfter(20)).isTrue();

        bench.inEarshot = Bench.PEERS;
        assertThat(isCutOffAfter(20)).isFalse();
    }

    @Test
    void aProcessThatStoodStillDoesNotBlameItsPeers() {
        propose();
        assertThat(pace.startLooking(bench.host.monotonicNs())).isTrue();
        bench.host.standStillMs(300);

        assertThat(pace.isCutOff()).isFalse();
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

    private Pace.Flight propose() {
        Batch batch = Batches.first(Batches.bid(1));
        return pace.onProposed(new Held(batch, batch.id()), bench.host.monotonicNs());
    }

    private boolean isCutOffAfter(long ms) {
        bench.run(ms);
        return pace.isCutOff();
    }
}
