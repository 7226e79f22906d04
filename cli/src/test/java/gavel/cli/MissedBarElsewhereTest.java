package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** As {@link MissedBarTest}, but the repeat is given on a machine that has only the exchange's key. */
class MissedBarElsewhereTest extends Market {
    @Test
    @ExpectedToFail(
            value = "only the first machine knows that the suspension was first given before the close",
            withExceptions = AssertionError.class)
    void aSuspensionThatMissedACloseFails() throws IOException {
        close = "+10m";
        open("day");
        Path key = Files.copy(
                cluster.folder().exchangeKeyFile(),
                Files.createDirectory(folder.resolve("elsewhere")).resolve("exchange.json"));
        Ran attempt = weather.with(Weather.Fault.OUTAGE, () -> run("exchange suspend day"));
        assertThat(attempt.exit()).isEqualTo(Exit.UNAVAILABLE.code());
        weather.advanceClocks(Duration.ofMinutes(10));
        ok("auction results --wait");

        Ran repeat = run("exchange suspend day --key %s", key);
        assertThat(repeat.exit()).as(repeat.toString()).isEqualTo(Exit.FAILED.code());
    }
}
