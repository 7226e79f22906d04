package gavel.rehearsal.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Shows that the simulator's faults reach each known mistake, and that its ordinary invariants then notice. */
@OnAllCores
class PlantedBugTest {
    private static final int MOST_DAYS = 1_800;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    @ParameterizedTest
    @FieldSource("gavel.rehearsal.sim.PlantedBug#ALL")
    void isCaught(PlantedBug bug, @TempDir Path folder) throws IOException {
        try (PatchedBuild build = PatchedBuild.compile(bug.patches(), folder)) {
            Optional<Integer> caught = firstCatch(bug, build, bug.likelySeeds().stream(), 1)
                    .or(() -> firstCatch(
                            bug, build, bug.candidates().limit(MOST_DAYS).boxed(), CORES));

            assertThat(caught)
                    .as("a day on which %s shows as %s", bug, bug.symptom())
                    .isPresent();
            if (!bug.likelySeeds().contains(caught.get())) {
                System.out.printf("To save a search, add %d to the likely seeds of \"%s\".%n", caught.get(), bug);
            }
            assertThat(Simulation.run(caught.get()).violation())
                    .as("the same day without the bug")
                    .isEmpty();
        }
    }

    private static Optional<Integer> firstCatch(
            PlantedBug bug, PatchedBuild build, Stream<Integer> seeds, int daysAtOnce) {
        return seeds.gather(Gatherers.mapConcurrent(
                        daysAtOnce, seed -> Optional.of(seed).filter(_ -> bug.isShownBy(build.simulate(seed)))))
                .flatMap(Optional::stream)
                .findFirst();
    }
}
