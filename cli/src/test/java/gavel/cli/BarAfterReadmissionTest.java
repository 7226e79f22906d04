package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A readmission ends every earlier attempt at a suspension, so the next one is no repeat of those. */
class BarAfterReadmissionTest extends Market {
    @Test
    void aNewSuspensionDoesNotAnswerForTheClosesBeforeIt() throws IOException {
        assertTheNextSuspensionSucceeds("day", cluster.folder().exchangeKeyFile());
    }

    @Test
    @ExpectedToFail(value = "the first machine keeps its note of the attempt", withExceptions = AssertionError.class)
    void norIfAnotherMachineGaveTheReadmission() throws IOException {
        Path elsewhere = Files.createDirectory(folder.resolve("elsewhere")).resolve("exchange.json");
        assertTheNextSuspensionSucceeds("night", Files.copy(cluster.folder().exchangeKeyFile(), elsewhere));
    }

    private void assertTheNextSuspensionSucceeds(String name, Path readmittingKey) throws IOException {
        enrol(name);
        Ran attempt = weather.with(Weather.Fault.OUTAGE, () -> run("exchange suspend " + name));
        assertThat(attempt.exit()).isEqualTo(Exit.UNAVAILABLE.code());
        ok("exchange readmit %s --key %s", name, readmittingKey);
        ok("exchange list %s --name %s --close +10m", file("lots", LOTS), name);
        weather.advanceClocks(Duration.between(Instant.now(), weather.now()).plusMinutes(10));
        ok("auction results --wait");

        Ran later = run("exchange suspend " + name);
        assertThat(later.exit()).as(later.toString()).isZero();
    }
}
