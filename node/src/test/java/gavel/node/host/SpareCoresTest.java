package gavel.node.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareCoresTest {
    @TempDir
    private Path folder;

    /** Loads are in hundredths of a core, on four cores. */
    @ParameterizedTest
    @CsvSource({"0, 0, 3.36", "150, 0, 1.86", "230, 0, 1.06", "150, 100, 0.86", "350, 0, 0"})
    void jobsGetWhatOtherWorkAndNeighboursLeaveOfFiveSixths(int other, int stolen, double expected) throws IOException {
        Path stat = folder.resolve("stat");
        SpareCores spare = new SpareCores(stat, 4);
        long nice = 0;
        long idle = 0;
        int jobs = 0;
        int total = 0;
        for (int period = 1; period <= 150; period++) {
            int used = Math.min(100 * jobs, 400 - other - stolen);
            nice += used;
            idle += 400 - other - stolen - used;
            Files.writeString(
                    stat,
                    "cpu  %d %d 0 %d 0 0 0 %d 0 0\ncpu0\n".formatted(period * other, nice, idle, period * stolen));
            jobs = spare.jobs(period * 50_000_000L);
            total += period > 50 ? jobs : 0;
        }
        assertThat(total / 100.0).isCloseTo(expected, within(0.05));
    }

    @Test
    void nothingIsHeldBackWhereTheKernelDoesNotSay() {
        assertThat(new SpareCores(folder.resolve("absent"), 4).jobs(0)).isEqualTo(4);
    }
}
