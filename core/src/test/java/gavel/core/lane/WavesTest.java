package gavel.core.lane;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WavesTest {
    private final ManualHost host = new ManualHost();
    private final Waves waves = new Waves(
            host, host.wallNs() + Timer.WAVES_END.ns() + Duration.ofSeconds(1).toNanos());

    @BeforeEach
    void proposeOnce() {
        assertThat(waves.takeTurn(3, true, 1)).isTrue();
    }

    @Test
    void anOwnerProposesOnceInEachWaveEvenIfItSkipsThatWavesFirstTick() {
        assertThat(LongStream.of(4, 5, 6, 7, 8, 10, 11, 12).filter(tick -> waves.takeTurn(tick, true, 1)))
                .containsExactly(6L, 10L, 12L);
    }

    @Test
    void aBurstAndABidInAQuietAuctionGoAtOnce() {
        assertThat(waves.takeTurn(4, true, Threshold.SLICE.standard())).isTrue();
        assertThat(waves.takeTurn(5, false, 1)).isTrue();
    }

    @Test
    void aNumberThatStandsStillHoldsNoBidBackForLong() {
        assertThat(waves.takeTurn(3, true, 1)).isFalse();
        host.runMs(50);
        assertThat(waves.takeTurn(3, true, 1)).isTrue();
    }

    @Test
    void nearTheCloseEveryTickProposes() {
        host.runMs(1_000);
        assertThat(LongStream.range(4, 10)).allMatch(tick -> waves.takeTurn(tick, true, 1));
    }
}
