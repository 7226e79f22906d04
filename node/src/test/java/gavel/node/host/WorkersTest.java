package gavel.node.host;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Host.Priority;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WorkersTest {
    @Test
    void backgroundWorkGetsEveryCoreAndKeepsNoUrgentJobWaiting() throws InterruptedException {
        CountDownLatch started = new CountDownLatch(4);
        Semaphore finish = new Semaphore(0);
        try (Workers workers = new Workers(4)) {
            for (int job = 0; job < 4; job++) {
                workers.at(Priority.BACKGROUND).execute(() -> {
                    started.countDown();
                    finish.acquireUninterruptibly();
                });
            }
            assertThat(started.await(1, TimeUnit.MINUTES)).isTrue();
            assertThat(supplyAsync(() -> 7, workers.at(Priority.URGENT)).join()).isEqualTo(7);
        } finally {
            finish.release(4);
        }
    }
}
