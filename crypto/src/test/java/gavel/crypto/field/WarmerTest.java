package gavel.crypto.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WarmerTest {
    private final CountDownLatch calls = new CountDownLatch(10);
    private final AtomicReference<Object> kept = new AtomicReference<>();
    private volatile boolean allocates = true;

    @Test
    void itIsAsSlowAsLongsWhileARoutineAllocates() throws InterruptedException {
        assumeTrue(Warmer.machineSuits(), "this machine does not use the vector field");
        Warmer warmer = new Warmer(() -> List.of(this::routine));
        warmer.start();
        calls.await();
        assertThat(warmer.slowness()).isEqualTo(7);

        allocates = false;
        while (!warmer.isWarm()) {
            Thread.sleep(10);
        }
        assertThat(warmer.slowness()).isBetween(1, 2);
    }

    private void routine() {
        if (allocates) {
            kept.set(new Object());
            calls.countDown();
        }
    }
}
