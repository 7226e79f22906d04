package gavel.rehearsal.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Shows that the simulator's faults reach each known mistake, and that its ordinary invariants then notice. */
class PlantedBugTest {
    private static final int MOST_DECADES = 200;

    @ParameterizedTest
    @FieldSource("gavel.rehearsal.sim.PlantedBug#ALL")
    void isCaught(PlantedBug bug, @TempDir Path folder) throws IOException {
        try (PatchedBuild build = PatchedBuild.compile(bug.patches(), folder)) {
            Predicate<Integer> catches = seed -> bug.isShownBy(build.simulate(seed));

            Optional<Integer> caught =
                    bug.likelySeeds().stream().filter(catches).findFirst().or(() -> search(catches));

            assertThat(caught)
                    .as("a day on which %s shows as %s", bug, bug.symptom())
                    .isPresent();
            System.out.println(bug + " is caught by seed " + caught.get());
            assertThat(Simulation.run(caught.get()).violation())
                    .as("the same day without the bug")
                    .isEmpty();
        }
    }

    /** Nine days at a time. The tenth is 14 of 21, which costs as much as those nine. */
    private static Optional<Integer> search(Predicate<Integer> catches) {
        return IntStream.range(0, MOST_DECADES)
                .mapToObj(decade -> IntStream.rangeClosed(10 * decade + 1, 10 * decade + 9)
                        .boxed()
                        .parallel()
                        .filter(catches)
                        .findFirst())
                .flatMap(Optional::stream)
                .findFirst();
    }
}
