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

    private long ownNs;

    /** Loads are in hundredths of a core. The process may run on four cores, and a fifth is always idle. */
    @ParameterizedTest
    @CsvSource({"0, 0, 3.36", "150, 0, 1.86", "230, 0, 1.06", "150, 100, 0.86", "350, 0, 0"})
    void jobsGetWhatOtherWorkAndNeighboursLeaveOfFiveSixths(int other, int stolen, double expected) throws IOException {
        assertThat(meanJobs(other, 400 - stolen)).isCloseTo(expected, within(0.05));
    }

    @Test
    void aQuotaCountsHoweverIdleTheHostIs() throws IOException {
        assertThat(meanJobs(150, 6400)).isCloseTo(1.86, within(0.05));
    }

    private double meanJobs(int other, int free) throws IOException {
        Files.writeString(
                Files.createDirectory(folder.resolve("self")).resolve("status"), "Cpus_allowed_list:\t1-3,7\n");
        SpareCores spare = new SpareCores(new CpuTimes(folder, () -> ownNs), 4);
        long idle = 1;
        int jobs = 0;
        int total = 0;
        for (int second = 1; second <= 150; second++) {
            int used = Math.min(100 * jobs + other, Math.min(400, free));
            ownNs += used * 10_000_000L;
            idle += free - used;
            Files.writeString(
                    folder.resolve("stat"),
                    "cpu  0\ncpu0 0 0 0 %d 0\ncpu3 0 0 0 %d 0\nintr 0\n".formatted(100 * second, idle));
            jobs = spare.jobs(second * 1_000_000_000L);
            total += second > 50 ? jobs : 0;
        }
        return total / 100.0;
    }

    /** Each of 21 processes has four workers. The machine has 32 cores, of which receipts use 28. */
    @Test
    void processesOnOneMachineDoNotEachTakeItsIdleCores() throws IOException {
        Files.writeString(
                Files.createDirectory(folder.resolve("self")).resolve("status"), "Cpus_allowed_list:\t0-31\n");
        SpareCores each = new SpareCores(new CpuTimes(folder, () -> ownNs), 4);
        long idle = 1;
        int jobs = 0;
        int total = 0;
        for (int second = 1; second <= 150; second++) {
            int used = Math.min(32, 28 + 21 * jobs);
            ownNs += used * 1_000_000_000L / 21;
            idle += 100L * (32 - used);
            Files.writeString(folder.resolve("stat"), "cpu  0\ncpu0 0 0 0 %d 0\n".formatted(idle));
            jobs = each.jobs(second * 1_000_000_000L);
            total += second > 50 ? jobs : 0;
        }
        assertThat(total).isZero();
    }

    @Test
    void nothingIsHeldBackWhereTheKernelDoesNotSay() {
        assertThat(new SpareCores(new CpuTimes(folder.resolve("absent"), () -> 0), 4).jobs(0))
                .isEqualTo(4);
    }
}
