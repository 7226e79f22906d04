package gavel.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.protocol.Cluster;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StrainTest {
    private static final Cluster CLUSTER = TestCluster.of(21, 14, 1).cluster();
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final ManualHost host = new ManualHost();
    private final Liveness liveness = new Liveness(CLUSTER, 1, host);
    private final Strain strain = new Strain(CLUSTER, liveness, host);

    @Test
    void thoseThatHoldUpTicksAreToldOnlyByAProcessThatTakesBids() {
        IntStream.rangeClosed(2, 14).forEach(liveness::heard);
        assertThat(strain.reportHoldup(1 << 1 | 1 << 20)).isEmpty();
        assertThat(strain.isHeldUp()).isFalse();

        strain.report(0, 2 * Timer.STRAIN.ns());
        assertThat(strain.reportHoldup(1 << 1 | 1 << 20)).containsExactly(2);
        assertThat(strain.isHeldUp()).isTrue();
    }

    @Test
    void sixLiarsCannotMakeAProcessShedItsReadsHoweverOftenTheySayIt() {
        IntStream.rangeClosed(2, 7).forEach(liveness::heard);
        IntStream.range(0, 60).forEach(i -> strain.onLagging(2 + i % 6));

        assertThat(strain.hasLaggedWithin(SECOND)).isFalse();
    }

    @Test
    void halfOfTheLivingCanUntilTheyStopSayingIt() {
        IntStream.rangeClosed(2, 21).forEach(liveness::heard);
        IntStream.rangeClosed(2, 11).forEach(strain::onLagging);
        assertThat(strain.hasLaggedWithin(SECOND)).isFalse();

        strain.onLagging(12);
        assertThat(strain.hasLaggedWithin(SECOND)).isTrue();

        host.runMs(1_000);
        strain.onLagging(2);
        assertThat(strain.hasLaggedWithin(SECOND)).isFalse();
    }
}
