package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.sim.world.Agenda.Detail;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@OnAllCores
class SimulationTest {
    private static final int DAYS = 40;

    @Test
    void everyInvariantHoldsOnTheFirstDays() throws InterruptedException {
        Sweep.Summary summary =
                Sweep.run(Simulation::run, 1, DAYS, Runtime.getRuntime().availableProcessors(), () -> true, _ -> {});

        assertThat(summary.failures()).isEmpty();
        assertThat(summary.daysBySize()).containsEntry("14 of 21", 4L).hasSizeGreaterThan(4);
        assertThat(summary.shardedDays()).isPositive();
        Report.Counts counts = summary.counts();
        assertThat(counts.days()).isEqualTo(DAYS);
        assertThat(counts.daysWithLiars()).isPositive();
        assertThat(counts.daysWithCabals()).isPositive();
        assertThat(summary.reach())
                .allSatisfy((mark, reach) ->
                        assertThat(reach.days()).as("days with %s", mark).isPositive());
        assertThat(counts.faults()).isGreaterThan(3 * DAYS);
        assertThat(counts.settled()).isGreaterThan(DAYS);
        assertThat(counts.receipts()).isGreaterThan(20 * DAYS);
    }

    @Test
    void everyInvariantHoldsOnTheFirstConfidentialDays() throws InterruptedException {
        Sweep.Summary summary =
                Sweep.run(Simulation::run, 84, 5, Runtime.getRuntime().availableProcessors(), () -> true, _ -> {});

        assertThat(summary.failures()).isEmpty();
        assertThat(summary.shardedDays()).isPositive();
        assertThat(summary.counts().settled()).isPositive();
    }

    @Test
    void aBidThatALiarPutsInTheWrongShardStaysSealed() {
        assertThat(Simulation.run(1_162).violation()).isEmpty();
    }

    @Test
    void aSeedReplaysByteForByteWhetherOrNotItIsTraced() {
        for (long seed = 2; seed <= 5; seed++) {
            List<String> trace = new ArrayList<>();

            assertThat(Simulation.run(seed, size -> size, Detail.MESSAGES, trace::add))
                    .isEqualTo(Simulation.run(seed));
            assertThat(trace)
                    .anyMatch(line -> line.contains("FAULT"))
                    .anyMatch(line -> line.contains(" Tick[auction="));
        }
    }
}
