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
    private boolean fails;

    @Test
    void itBeginsInTheRushAndStopsAtThePeak() throws Exception {
        assertThat(hold(Duration.ofSeconds(100), 2, true)).isTrue();
        assertThat(validators).hasValue(4);
    }

    @Test
    void aStartInTheLastMomentsKeepsItsCompiler() throws Exception {
        assertThat(hold(Duration.ofSeconds(15), 2, true)).isFalse();
        assertThat(validators).hasValue(0);
    }

    @Test
    void aBusyMachineAndAProcessThatIsNotReadyDoNotPractise() throws Exception {
        assertThat(hold(Duration.ofSeconds(100), 1, true)).isTrue();
        assertThat(hold(Duration.ofSeconds(100), 2, false)).isTrue();
        assertThat(validators).hasValue(0);
    }

    /** Otherwise the warm-up would not be tried again after the close, and the process would stay cold for good. */
    @Test
    void aPracticeThatFailsEndsNothingElse() throws Exception {
        fails = true;
        assertThat(hold(Duration.ofSeconds(100), 2, true)).isTrue();
        assertThat(validators).hasValue(1);
    }

    /** Each look at the cores takes 32 s, and the peak comes as soon as a practice validator is made. */
    private boolean hold(Duration untilTheClose, double idleCores, boolean ready) throws Exception {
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
                    if (fails) {
                        throw new IllegalStateException("the practice has failed");
                    }
                    return host;
                },
                () -> {
                    left = left.minusSeconds(32);
                    return idleCores;
                });
    }
}
