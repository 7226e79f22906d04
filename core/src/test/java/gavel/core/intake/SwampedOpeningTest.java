package gavel.core.intake;

import static gavel.core.bidding.Batches.all;
import static gavel.core.bidding.Batches.bidOn;
import static gavel.core.bidding.Batches.withdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.bidding.Bench;
import gavel.core.bidding.Reply;
import gavel.core.host.Self;
import gavel.core.lane.ShardLimits;
import gavel.core.message.Message;
import gavel.core.room.ChangesTest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SwampedOpeningTest {
    /** With 512-bit vectors. */
    private static final int HEADS_PER_CORE_SECOND = 20_000;

    /** The cut, the release and the tally need the rest of the 30. */
    private static final double SECONDS_FOR_SHARES = 27;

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

    @Test
    void anOverloadLeavesNoMoreThanOneCoreOpensInTimeOrTwoWithSixLiars() {
        assertThat(secondsOfSharesLeft(1, 0)).isLessThan(SECONDS_FOR_SHARES);
        assertThat(secondsOfSharesLeft(2, 6)).isLessThan(SECONDS_FOR_SHARES);
    }

    @Test
    void anOverloadWithSixLiarsLeavesNoMoreThanOneCoreOpensInTime() {
        assertThat(secondsOfSharesLeft(1, 6)).isLessThan(SECONDS_FOR_SHARES);
    }

    @Test
    void anOverloadWithNoLiarLeavesNoMoreThanACoreOfHalfTheSpeedOpensInTime() {
        assertThat(secondsOfSharesLeft(0.5, 0)).isLessThan(SECONDS_FOR_SHARES);
    }

    /** Four cores turn about 120,000 heads a second into keys, and only after the close. */
    @Test
    @ExpectedToFail(value = "a head counts only until it has its shares", withExceptions = AssertionError.class)
    void aValidatorStopsTakingBidsWithoutLinksOnceTheirKeysWouldTakeAMinute() {
        Bench full = AdmissionTest.withRoomFor(300_000);
        full.lanes.setShared(Map.of(1, ShardLimits.entriesPerOwner(full.self) - 300_000));

        assertThat(ChangesTest.send(full, bidOn(1, 1, 1))).doesNotContain("receipt");
    }

    /** Of 21 validators, the honest ones have taken all that they will, and the liars all that gets a vote. */
    private static double secondsOfSharesLeft(double cores, int liars) {
        int rate = (int) (cores * HEADS_PER_CORE_SECOND);
        Self self = TestCluster.of(21, 14, 1).self(1, new ManualHost());
        for (int validator = 1; validator <= 21; validator++) {
            self.liveness().heard(validator);
            self.liveness()
                    .heartbeat(validator, new Message.Heartbeat(self.host().wallNs(), true, 0, false, 0, rate));
        }
        self.liveness().beat(true, 0, false, 0, _ -> {});
        double heads =
                (21 - liars) * ShardLimits.openableInTimePerOwner(self) + liars * ShardLimits.unsharedPerOwner(self);
        return heads / rate;
    }
}
