package gavel.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.rehearsal.Parts;
import gavel.rehearsal.Plan;
import gavel.rehearsal.Reports;
import gavel.rehearsal.check.RealDay;
import gavel.rehearsal.check.Verdict;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.workload.RealTraders;
import gavel.rehearsal.workload.Recipe;
import gavel.rehearsal.workload.Scenario;
import gavel.rehearsal.workload.StandardDay;
import gavel.rehearsal.workload.Workload;
import java.io.IOException;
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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** It is in this module because the desk is. */
@Timeout(300)
class RealDayTest {
    private static final int ACCOUNTS = 40;
    private static final int LOAD_HOSTS = 2;

    @TempDir
    Path dir;

    @Test
    void aRealDayFollowsABareOneOnTheSameClusterAndEveryAnswerIsRight() throws Exception {
        day(1, 0, ACCOUNTS).write(dir.resolve("bare"));
        RealTraders.of(day(2, RealTraders.AMEND_PERCENT, ACCOUNTS), 2).write(dir.resolve("real"));
        // No launcher is installed yet when the tests run.
        Path accounts = dir.resolve("real/accounts.csv");
        Files.writeString(accounts, Files.readString(accounts).replace("process", "command"));
        Plan plan = plan("bare", "real");
        plan.holdCeremony(_ -> true);

        try (ExecutorService hosts = Executors.newCachedThreadPool();
                Parts parts = new Parts(plan, _ -> {})) {
            var _ = hosts.submit(() -> {
                parts.runValidators("127.0.0.1", dir.resolve("data"), dir.resolve("reports"), false);
                return true;
            });
            try {
                Verdict bare = play(plan, hosts);
                Verdict verdict = play(plan.onDay(2), hosts);

                assertThat(bare.breaches().examples()).isEmpty();
                assertThat(bare.real()).isNull();
                assertThat(verdict.breaches().examples()).isEmpty();
                assertThat(verdict.counts()).containsKeys("won", "applied");
                RealDay real = verdict.real();
                assertThat(real.traders()).containsOnlyKeys("raw", "program", "desk", "command");
                assertThat(real.traders().values()).allMatch(kind -> kind.rush().count() > 0);
                assertThat(real.traders().get("program").requestsPerInstruction())
                        .isGreaterThan(0.5);
                assertThat(real.traders().get("desk").traffic().start().connections() / 10.0)
                        .as("connections of each of the 10 accounts with a desk, against those of the 28 without")
                        .isGreaterThan(
                                real.traders().get("program").traffic().start().connections() / 28.0);
                assertThat(real.traders().get("command").connectionsPerInstruction())
                        .isGreaterThan(0.5);
                assertThat(real.awards().accounts()).isEqualTo(ACCOUNTS);
            } finally {
                hosts.shutdownNow();
            }
        }
    }

    @Test
    void theDaysOfOnePlanNeedTheSameAccounts() throws IOException {
        day(1, 0, ACCOUNTS).write(dir.resolve("first"));
        day(1, 0, ACCOUNTS + 1).write(dir.resolve("second"));

        assertThatThrownBy(() -> plan("first", "second")).hasMessageContaining("the same validators");
    }

    private static Workload day(long seed, double amendPercent, int accounts) {
        return StandardDay.make(
                new Recipe(0.0002, seed, 8_000, true, 0, 0, amendPercent, 0, accounts, 1.0), 3, 2, Scenario.CALM);
    }

    private Plan plan(String first, String second) throws IOException {
        return Plan.create(
                List.of(dir.resolve(first), dir.resolve(second)),
                dir.resolve("plan"),
                new Plan.Choices(1, 1, LOAD_HOSTS, false, false, 100, List.of()),
                Addresses.loopback());
    }

    private Verdict play(Plan day, ExecutorService hosts) throws Exception {
        try (Parts parts = new Parts(day, _ -> {})) {
            List<Future<Parts.LoadReport>> loads = IntStream.range(0, LOAD_HOSTS)
                    .mapToObj(
                            slice -> hosts.submit(() -> parts.runLoad(slice, dir.resolve("reports"), Optional.empty())))
                    .toList();
            parts.enrol(Duration.ZERO);
            parts.list(Optional.of(Duration.ofSeconds(5)));
            for (Future<?> load : loads) {
                load.get();
            }
        }
        return Reports.merge(day, dir.resolve("reports"));
    }
}
