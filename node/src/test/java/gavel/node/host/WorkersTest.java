package gavel.node.host;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.Host.Priority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkersTest {
    @Test
    void aHoldKeepsBackOnlyBackgroundJobs() {
        try (Workers workers = new Workers(2)) {
            workers.holdBackground(Duration.ofHours(1));
            CompletableFuture<Long> held = supplyAsync(System::nanoTime, workers.at(Priority.BACKGROUND));
            supplyAsync(System::nanoTime, workers.at(Priority.NORMAL)).join();
            assertThat(held).isNotDone();
        }
    }

    @Test
    void aHeldJobRunsWhenTheHoldEnds() {
        try (Workers workers = new Workers(2)) {
            long startNs = System.nanoTime();
            workers.holdBackground(Duration.ofMillis(100));
            long ranNs = supplyAsync(System::nanoTime, workers.at(Priority.BACKGROUND))
                    .join();
            assertThat(Duration.ofNanos(ranNs - startNs)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
        }
    }
}
