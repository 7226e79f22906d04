package gavel.rehearsal.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DayClockTest {
    private long wallNs = 5_000_000_000L;
    private final DayClock clock = new DayClock(9_000_000_000L, () -> wallNs);

    @Test
    void itAgreesWithAStampOfTheSameMomentHoweverTheWallClockHasRun() {
        assertThat(clock.nowUs()).isEqualTo(-4_000_000);
        wallNs += 3_000_000_000L;
        assertThat(clock.nowUs()).isEqualTo(clock.stampUs(wallNs)).isEqualTo(-1_000_000);
    }

    @Test
    void whatHappensLaterIsNeverRecordedAsEarlier() {
        long beforeUs = clock.nowUs();
        wallNs -= 1_000_000_000L;
        assertThat(clock.nowUs()).isEqualTo(beforeUs);
    }
}
