package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Shows that the simulator's faults reach each known mistake, and that its ordinary invariants then notice. */
@OnAllCores
class PlantedBugTest {
    private static final int MOST_DAYS = 300;

    @ParameterizedTest
    @FieldSource("gavel.sim.PlantedBug#ALL")
    void isCaught(PlantedBug bug, @TempDir Path folder) throws IOException {
        try (PatchedBuild build = PatchedBuild.compile(bug.patches(), folder)) {
            Optional<Integer> caught = bug.candidates()
                    .limit(MOST_DAYS)
                    .boxed()
                    .filter(seed ->
                            build.play(bug.scene(), seed).filter(bug::isShownBy).isPresent())
                    .findFirst();

            assertThat(caught)
                    .as("a day on which %s shows as %s", bug, bug.symptom())
                    .isPresent();

            assertThat(PlantedBug.play(bug.scene().map(Scene::name), caught.get()))
                    .as("the same day without the bug")
                    .isEmpty();
        }
    }
}
