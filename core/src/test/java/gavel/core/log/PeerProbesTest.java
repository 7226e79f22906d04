package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.message.LogMessage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerProbesTest {
    @Test
    void echoesOfProbesThatWereNeverSentCannotMakeEveryLeaderLate() {
        ManualHost host = new ManualHost();
        PeerProbes probes = new PeerProbes(TestCluster.of(5, 4, 1).self(1, host));
        probes.sendIfDue();
        host.runMs(20);
        long sentNs = host.take(LogMessage.Probe.class).getFirst().sentNs();

        IntStream.of(1, 2, 3).forEach(honest -> probes.onEcho(honest, sentNs));
        IntStream.of(4, 5).forEach(liar -> probes.onEcho(liar, sentNs - Long.MAX_VALUE / 4 * 3));

        assertThat(Duration.ofNanos(probes.roundTripNs())).isEqualTo(Duration.ofMillis(20));
        assertThat(IntStream.rangeClosed(1, 5).filter(probes::isLate)).isEmpty();
    }
}
