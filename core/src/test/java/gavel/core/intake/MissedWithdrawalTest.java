package gavel.core.intake;

import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.first;
import static gavel.core.bidding.Batches.tip;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.protocol.lane.Batch;
import org.junit.jupiter.api.Test;

class MissedWithdrawalTest {
    @Test
    void aWithdrawalThatTheCutLeavesOutFreesNothing() {
        Bench bench = new Bench();
        Batch recording = bench.makeFirm(first(bidOn(1, 1, 7)), 5);
        bench.submit(withdrawal(1, 2));
        bench.logCut(tip(recording, 6));
        bench.run(2_500);

        assertThat(bench.heldCents(0)).isEqualTo(7);
    }
}
