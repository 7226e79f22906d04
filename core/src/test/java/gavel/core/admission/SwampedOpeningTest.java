package gavel.core.admission;

import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.lane.ShardLimits;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SwampedOpeningTest {
    private final Bench bench = new Bench();

    @Test
    void aValidatorStopsTakingBidsBeforeItsLanesWouldLoseTheirVotes() {
        Bench behind = AdmissionTest.withRoomFor(500_000);
        assertThat(ChangesTest.send(behind, bidOn(1, 1, 1))).containsExactly("receipt");
        int shared =
                ShardLimits.entriesPerOwner(behind.self) - 500_000 - ShardLimits.unsharedPerOwner(behind.self) + 1_000;
        behind.lanes.setShared(Map.of(1, shared));

        assertThat(ChangesTest.send(behind, bidOn(3, 1, 1))).isEmpty();
        behind.runWithPeers(5_000);
        assertThat(ChangesTest.send(behind, all(bidOn(2, 1, 1), withdrawal(1, 2))))
                .containsExactly("busy", "receipt");
    }

    @Test
    void bidsWaitUntilTheSharesHaveCaughtUpAndWithdrawalsDoNot() {
        assertThat(ChangesTest.send(bench, bidOn(1, 1, 1))).containsExactly("receipt");
        bench.lanes.setShared(Map.of(1, -ShardLimits.openableInTimePerOwner(bench.self)));
        Reply waiting = bench.send(1, bidOn(2, 1, 1));
        assertThat(ChangesTest.send(bench, withdrawal(1, 2))).containsExactly("receipt");
        assertThat(waiting.words()).isEmpty();
        bench.lanes.setShared(Map.of());
        bench.runWithPeers(300);
        assertThat(waiting.words()).containsExactly("receipt");
    }
}
