package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    private static final long FIRST_NS = Duration.ofMillis(300).toNanos();

    private final ManualHost host = new ManualHost();
    private final Self self = TestCluster.of(4, 3, 1).self(1, host);
    private final Backoff backoff = new Backoff(self, Repeat.REPORT);
    private String subject = "first";
    private int heard = 4;

    @Test
    void eachRepeatDoublesTheWaitUpToTheLongest() {
        assertThat(sendsWithinMs(7_000)).containsExactly(0, 300, 900, 2_100, 4_100, 6_100);
    }

    @Test
    void anotherSubjectIsNoRepeat() {
        var _ = sendsWithinMs(2_200);
        subject = "second";
        assertThat(sendsWithinMs(1_200)).containsExactly(200, 500, 1_100);
    }

    @Test
    void aNewLinkBringsBackTheFirstWait() {
        var _ = sendsWithinMs(2_200);
        self.liveness().sendNextBeat();
        assertThat(sendsWithinMs(1_000)).containsExactly(200, 800);
    }

    @Test
    void soDoesAPeersRestart() {
        var _ = sendsWithinMs(2_200);
        self.learnBoot(2, 5);
        assertThat(sendsWithinMs(1_000)).containsExactly(200, 800);
    }

    @Test
    void itDoesNotBackOffWithoutAQuorum() {
        heard = 2;
        assertThat(sendsWithinMs(1_000)).containsExactly(0, 300, 600, 900);
    }

    private List<Integer> sendsWithinMs(int limitMs) {
        List<Integer> sentMs = new ArrayList<>();
        for (int ms = 0; ms < limitMs; ms += 100) {
            IntStream.rangeClosed(1, heard).forEach(self.liveness()::heard);
            if (backoff.isDue(FIRST_NS, subject)) {
                sentMs.add(ms);
            }
            host.runMs(100);
        }
        return sentMs;
    }
}
