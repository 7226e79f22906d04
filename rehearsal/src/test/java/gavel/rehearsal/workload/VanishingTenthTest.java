package gavel.rehearsal.workload;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.check.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VanishingTenthTest {
    @Test
    void ofEightHundredAndFortyMachinesEightyFourFallSilentWithTheLeader(@TempDir Path folder) throws IOException {
        Day day = StandardDay.make(new Recipe(0.001, 1, 120_000, false, 0, 0, 0, 0), 21, 14, Scenario.CALM)
                .day();
        Fault.write(folder.resolve("faults.csv"), VanishingTenth.faults(day, 40, 0, 1));
        List<Fault> silences = Fault.read(folder.resolve("faults.csv"), 21).stream()
                .filter(fault -> fault.action() == Fault.Action.SILENCE)
                .map(fault -> fault.resolve(5, 21, List.of()))
                .toList();

        assertThat(silences).flatExtracting(Fault::shards).hasSize(84);
        assertThat(new Timeline(day, silences).runningAtEnd()).doesNotContain(5).hasSizeBetween(14, 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oneShardCanLoseItsQuorumAndNoOther(int shortBy, @TempDir Path folder) throws IOException {
        Day day = StandardDay.make(new Recipe(0.001, 1, 120_000, false, 0, 0, 0, 0), 21, 14, Scenario.CALM)
                .day();
        for (int seed = 0; seed < 50; seed++) {
            Fault.write(folder.resolve("faults.csv"), VanishingTenth.faults(day, 41, shortBy, seed));
            int[] lost = new int[41];
            Fault.read(folder.resolve("faults.csv"), 21).stream()
                    .filter(fault -> fault.atMs() < 0)
                    .map(fault -> fault.resolve(5, 21, List.of()))
                    .forEach(fault -> fault.shards()
                            .forEach(shard -> lost[shard] += fault.validators().size()));

            assertThat(IntStream.of(lost).sum()).isEqualTo(86);
            assertThat(IntStream.of(lost).filter(count -> count > 7)).containsExactly(7 + shortBy);
        }
    }
}
