package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LivenessTest {
    private final ManualHost host = new ManualHost();
    private final Liveness liveness = new Liveness(TestCluster.of(4, 3, 1).cluster(), 1, host);

    @Test
    void aShardOpensAsFastAsTheSlowestOfItsQuickestQuorum() {
        int[] rates = {60_000, Integer.MAX_VALUE, 0, 40_000};
        for (int validator = 1; validator <= rates.length; validator++) {
            liveness.heard(validator);
            liveness.heartbeat(
                    validator, new Message.Heartbeat(host.wallNs(), true, 0, false, 0, rates[validator - 1]));
        }
        liveness.beat(true, 0, false, 0, _ -> {});
        assertThat(liveness.quorumHeadsPerSecond()).isEqualTo(40_000);
    }

    @Test
    void aRestingPeerMayBeSilentForLonger() {
        hear(2, true, true);
        hear(3, true, true);
        hear(4, true, false);

        host.runMs(3_000);
        assertThat(liveness.living()).containsExactly(1, 2, 3);
        assertThat(liveness.hasQuorum()).isTrue();

        host.runMs(300);
        assertThat(liveness.living()).containsExactly(1);
        assertThat(liveness.hasQuorum()).isFalse();
    }

    @Test
    void aPauseOfThisProcessDoesNotMakeItsClockSeemFast() {
        List.of(2, 3, 4).forEach(peer -> hear(peer, true, false));
        Message.Heartbeat waiting = new Message.Heartbeat(host.wallNs(), true, 0, false, 0, 0);
        host.runMs(5_000);
        for (int peer : List.of(2, 3, 4)) {
            liveness.heard(peer);
            liveness.heartbeat(peer, waiting);
        }
        assertThat(liveness.medianClockAheadNs()).isZero();
    }

    @Test
    void norDoHeartbeatsThatWaitedInALink() {
        hear(2, true, false);
        Message.Heartbeat waiting = new Message.Heartbeat(host.wallNs(), true, 0, false, 0, 0);
        host.runMs(5_000);
        beats(20, false);
        liveness.heartbeat(2, waiting);
        assertThat(liveness.clockAheadNs(2)).isZero();
    }

    @Test
    void aPeersClockThatIsSetBackShowsWithinThreeSeconds() {
        long minuteNs = Duration.ofMinutes(1).toNanos();
        hear(2, true, false);
        for (int beat = 0; beat < 12; beat++) {
            host.runMs(Timer.HEARTBEAT.duration().toMillis());
            beats(1, false);
            liveness.heartbeat(2, new Message.Heartbeat(host.wallNs() - minuteNs, true, 0, false, 0, 0));
        }
        assertThat(liveness.clockAheadNs(2)).isEqualTo(-minuteNs);
    }

    @Test
    void itRestsUntilSomethingIsNearOrAPeerIsRecovering() {
        hear(2, true, true);
        assertThat(beats(5, true)).containsExactly(true, true);
        assertThat(beats(2, false)).containsExactly(false, false);

        hear(3, false, false);
        assertThat(beats(2, true)).containsExactly(false, false);
    }

    @Test
    void aQuestionGoesRoundEveryLivingPeerWhateverElseIsAskedMeanwhile() {
        hear(2, true, false);
        hear(4, true, false);
        List<Integer> asked = new ArrayList<>(List.of(liveness.otherAfter(0)));

        while (asked.size() < 4) {
            liveness.otherAfter(0);
            asked.add(liveness.otherAfter(asked.getLast()));
        }

        assertThat(asked).containsExactly(2, 4, 2, 4);
    }

    @Test
    void newQuestionsAreSpreadOverTheOthersEvenIfAllAreSilent() {
        assertThat(List.of(liveness.otherAfter(0), liveness.otherAfter(0), liveness.otherAfter(0)))
                .containsExactlyInAnyOrder(2, 3, 4);
    }

    private void hear(int validator, boolean active, boolean resting) {
        liveness.heard(validator);
        liveness.heartbeat(validator, new Message.Heartbeat(host.wallNs(), active, 0, resting, 0, 0));
    }

    /** Whether each heartbeat that so many beats send says that it rests. */
    private List<Boolean> beats(int count, boolean mayRest) {
        List<Boolean> sent = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            liveness.beat(true, 0, mayRest, 0, message -> sent.add(((Message.Heartbeat) message).resting()));
        }
        return sent;
    }
}
