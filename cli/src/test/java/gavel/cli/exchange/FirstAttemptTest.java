package gavel.cli.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.exchange.FirstAttempt.Attempt;
import gavel.client.clock.Moment;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstAttemptTest {
    private static final long DAY_NS = Duration.ofDays(1).toNanos();

    @Test
    void aReadmissionEndsOnlyTheAttemptsBeforeIt(@TempDir Path folder) {
        Attempt first = new Attempt(Digest.ZERO, daysAgo(5, 5));
        Attempt second = new Attempt(Digest.ZERO, daysAgo(2, 2));
        Path file = folder.resolve("hydro.suspend");
        FirstAttempt.FORMAT.write(file, new FirstAttempt.Given(List.of(first, second)));
        var _ = new FirstAttempt(file, Digest.ZERO, Assertions::fail);
        FirstAttempt repeat = new FirstAttempt(file, Digest.ZERO, Assertions::fail);

        assertThat(repeat.within(6 * DAY_NS)).isEqualTo(first);
        assertThat(repeat.within(3 * DAY_NS)).isEqualTo(second);
        assertThat(repeat.within(DAY_NS)).isNotIn(first, second);
    }

    @Test
    void neitherACorrectedClockNorARestartMakesItYounger() {
        for (Moment given : List.of(daysAgo(-1, 2), daysAgo(2, -1))) {
            assertThat(new Attempt(Digest.ZERO, given).ageNs()).isGreaterThan(DAY_NS);
        }
    }

    private static Moment daysAgo(int byWallClock, int byStopwatch) {
        Moment now = Moment.now();
        return new Moment(now.wallNs() - byWallClock * DAY_NS, now.stopwatchNs() - byStopwatch * DAY_NS);
    }
}
