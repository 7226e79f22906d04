package gavel.client.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final Moment start = Moment.now();

    @ParameterizedTest
    @ValueSource(strings = {"PT24H", "-PT24H"})
    void settingTheClockChangesNoAge(Duration step) {
        assertThat(start.until(after(MINUTE.plus(step), MINUTE))).isEqualTo(MINUTE);
    }

    @Test
    void aStopwatchRunsThroughNeitherASleepNorARestart() {
        assertThat(start.runsTo(after(MINUTE, MINUTE))).isTrue();
        assertThat(start.runsTo(after(MINUTE, Duration.ofSeconds(1)))).isFalse();
        assertThat(start.runsTo(after(MINUTE, MINUTE.negated()))).isFalse();
        assertThat(Moment.UNKNOWN.runsTo(start)).isFalse();
    }

    private Moment after(Duration wall, Duration stopwatch) {
        return new Moment(start.wallNs() + wall.toNanos(), start.stopwatchNs() + stopwatch.toNanos());
    }
}
