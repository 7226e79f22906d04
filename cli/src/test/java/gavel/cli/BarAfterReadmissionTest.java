package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A readmission ends every earlier attempt at a suspension, so the next one is no repeat of those. */
class BarAfterReadmissionTest extends Market {
    @Test
    void aNewSuspensionDoesNotAnswerForTheClosesBeforeIt() throws IOException {
        enrol("day");
        Ran attempt = weather.with(Weather.Fault.OUTAGE, () -> run("exchange suspend day"));
        assertThat(attempt.exit()).isEqualTo(Exit.UNAVAILABLE.code());
        ok("exchange readmit day");
        ok("exchange list %s --name day --close +10m", file("lots", LOTS));
        weather.advanceClocks(Duration.ofMinutes(10));
        ok("auction results --wait");

        Ran later = run("exchange suspend day");
        assertThat(later.exit()).as(later.toString()).isZero();
    }
}
