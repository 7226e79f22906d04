package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

@OnAllCores
class PlacementDaysTest {
    private static final int DAYS = 16;

    @Test
    void everyInvariantHoldsWhileShardsComeAndGo() throws InterruptedException {
        Sweep.Summary summary = Sweep.run(
                Simulation::run,
                Placing.FIRST_SEED,
                DAYS,
                Runtime.getRuntime().availableProcessors(),
                () -> true,
                _ -> {});

        assertThat(summary.failures()).isEmpty();
        assertThat(summary.counts().daysWithLiars()).isPositive();
        assertThat(summary.counts().settled()).isGreaterThan(2 * DAYS);
        assertThat(LongStream.range(Placing.FIRST_SEED, Placing.FIRST_SEED + DAYS)
                        .mapToObj(Simulation::describe))
                .anyMatch(day -> day.contains("from 1 shards to 2"))
                .anyMatch(day -> day.contains("from 2 shards to 1"));
    }
}
