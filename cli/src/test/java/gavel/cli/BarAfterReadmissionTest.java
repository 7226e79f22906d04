package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A readmission ends every earlier attempt at a suspension, so the next one is no repeat of those. */
class BarAfterReadmissionTest extends Market {
    @Test
    void aNewSuspensionDoesNotAnswerForTheClosesBeforeIt() throws IOException {
        assertTheNextSuspensionSucceeds("day", cluster.folder().exchangeKeyFile());
    }

    @Test
    void norIfAnotherMachineGaveTheReadmission() throws IOException {
        Path elsewhere = Files.createDirectory(folder.resolve("elsewhere")).resolve("exchange.json");
        assertTheNextSuspensionSucceeds("night", Files.copy(cluster.folder().exchangeKeyFile(), elsewhere));
    }

    private void assertTheNextSuspensionSucceeds(String name, Path readmittingKey) throws IOException {
        enrol(name);
        Ran attempt = weather.with(Weather.Fault.OUTAGE, () -> run("exchange suspend " + name));
        assertThat(attempt.exit()).isEqualTo(Exit.UNAVAILABLE.code());
        ok("exchange readmit %s --key %s", name, readmittingKey);
        ok("exchange list %s --name %s --close +1s", file("lots", LOTS), name);
        ok("auction results --wait --auction " + name);

        Ran later = run("exchange suspend " + name);
        assertThat(later.exit()).as(later.toString()).isZero();
    }
}
