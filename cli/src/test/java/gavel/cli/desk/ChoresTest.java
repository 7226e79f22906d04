package gavel.cli.desk;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.wire.Digest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChoresTest {
    @Test
    void anAuctionsWorkIsStartedAgainAfterAnError() throws InterruptedException {
        Chores chores = new Chores();
        Digest auction = Digest.fromHex("ab".repeat(Digest.SIZE));
        CompletableFuture<Thread> first = new CompletableFuture<>();
        chores.start(auction, () -> {
            first.complete(Thread.currentThread());
            throw new OutOfMemoryError("thrown by a test");
        });
        first.join().join();

        CompletableFuture<Boolean> second = new CompletableFuture<>();
        chores.start(auction, () -> second.complete(true));
        assertThat(second).succeedsWithin(Duration.ofSeconds(30));
    }
}
