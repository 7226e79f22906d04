package gavel.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.rehearsal.check.Promise;
import gavel.rehearsal.check.Verdict;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.workload.Recipe;
import gavel.rehearsal.workload.Scenario;
import gavel.rehearsal.workload.StandardDay;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rehearsal in parts, with more load hosts than validators. */
class SeveralDaysTest {
    private static final int LOAD_HOSTS = 4;

    @TempDir
    Path dir;

    @Test
    void aCalmDayAndOneWithFaultsRunOnOneClusterAndALostReportFailsItsDay() throws Exception {
        StandardDay.make(new Recipe(0.001, 1, 3_000, true, 0, 0, 0, 0), 3, 2, Scenario.KILL_LEADER)
                .write(dir.resolve("day"));
        Plan plan = Plan.create(
                dir.resolve("day"),
                dir.resolve("plan"),
                new Plan.Choices(1, 2, LOAD_HOSTS, false, false, 100, List.of()),
                Addresses.loopback());
        plan.holdCeremony(_ -> true);

        try (ExecutorService hosts = Executors.newCachedThreadPool();
                Parts parts = new Parts(plan, _ -> {})) {
            var _ = hosts.submit(() -> {
                parts.runValidators("127.0.0.1", dir.resolve("data"), reports(), false);
                return true;
            });
            try {
                for (Plan day : List.of(plan, plan.onDay(2))) {
                    Verdict verdict = replay(day, hosts);
                    assertThat(verdict.breaches().examples()).isEmpty();
                    assertThat(verdict.counts()).containsKey("won").containsEntry("bids", 1_500L);
                    assertThat(ProcessHandle.current().children()).hasSize(day.dayNumber() == 1 ? 3 : 2);
                }
            } finally {
                hosts.shutdownNow();
            }
        }

        for (int slice = 0; slice < LOAD_HOSTS; slice++) {
            Path report = reports().resolve("slice-" + slice + ".json");
            Path aside = Files.move(report, dir.resolve("aside"));
            Verdict lacking = Reports.merge(plan, reports());
            assertThat(lacking.passed()).isFalse();
            assertThat(lacking.breaches().examples().toString()).contains("slice " + slice + " has no report");
            assertThat(lacking.breaches().counts()).containsOnlyKeys(Promise.COMPLETE);
            assertThat(lacking.timeToResultsMs()).isPositive();
            Files.move(aside, report);
        }
    }

    private Verdict replay(Plan day, ExecutorService hosts) throws Exception {
        try (Parts parts = new Parts(day, _ -> {})) {
            List<Future<Parts.LoadReport>> loads = IntStream.range(0, LOAD_HOSTS)
                    .mapToObj(slice -> hosts.submit(() -> parts.runLoad(slice, reports(), Optional.empty())))
                    .toList();
            parts.enrol(Duration.ZERO);
            parts.list(Optional.of(Duration.ofSeconds(4)));
            for (Future<?> load : loads) {
                load.get();
            }
        }
        return Reports.merge(day, reports());
    }

    private Path reports() {
        return dir.resolve("reports");
    }
}
