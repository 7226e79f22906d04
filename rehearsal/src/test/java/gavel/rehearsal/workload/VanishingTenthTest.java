package gavel.rehearsal.workload;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.check.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VanishingTenthTest {
    @Test
    void ofEightHundredAndFortyMachinesEightyFourFallSilentWithTheLeader(@TempDir Path folder) throws IOException {
        Day day = StandardDay.make(new Recipe(0.001, 1, 120_000, false, 0, 0, 0, 0), 21, 14, Scenario.CALM)
                .day();
        Fault.write(folder.resolve("faults.csv"), VanishingTenth.faults(day, 40, 1));
        List<Fault> silences = Fault.read(folder.resolve("faults.csv"), 21).stream()
                .filter(fault -> fault.action() == Fault.Action.SILENCE)
                .map(fault -> fault.resolve(5, 21, List.of()))
                .toList();

        assertThat(silences).flatExtracting(Fault::shards).hasSize(84);
        assertThat(new Timeline(day, silences).runningAtEnd()).doesNotContain(5).hasSizeBetween(14, 20);
    }
}
