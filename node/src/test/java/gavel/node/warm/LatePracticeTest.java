package gavel.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.watch.Warming;
import gavel.node.watch.Warmth;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LatePracticeTest {
    private final AtomicInteger validators = new AtomicInteger();
    private volatile Duration left;

    @Test
    void itBeginsInTheRushAndStopsAtThePeak() throws Exception {
        assertThat(hold(Duration.ofSeconds(40), 4, true)).isTrue();
        assertThat(validators).hasValue(4);
    }

    @Test
    void itLeavesAloneALastMomentAndASmallMachine() throws Exception {
        assertThat(hold(Duration.ofSeconds(15), 4, true)).isFalse();
        assertThat(hold(Duration.ofSeconds(40), 3, true)).isFalse();
        assertThat(validators).hasValue(0);
    }

    @Test
    void itDoesNotWaitPastTheCloseForAProcessThatIsNotReady() throws Exception {
        assertThat(hold(Duration.ZERO, 4, false)).isFalse();
    }

    /** The peak comes as soon as a practice validator is made. */
    private boolean hold(Duration untilTheClose, int cores, boolean ready) throws Exception {
        left = untilTheClose;
        Warming monitor = new Warming() {
            @Override
            public boolean mayPractise() {
                return ready;
            }

            @Override
            public boolean closesWithin(Duration soon) {
                return left.compareTo(soon) < 0;
            }

            @Override
            public void warmth(Warmth reached) {
                throw new AssertionError("a late practice makes nothing warm");
            }
        };
        return LatePractice.hold(
                monitor,
                (_, host) -> {
                    validators.incrementAndGet();
                    left = Duration.ofSeconds(5);
                    return host;
                },
                cores);
    }
}
