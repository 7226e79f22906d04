package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.sim.check.Violation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuLimitTest {
    private static final Duration LIMIT = Duration.ofMillis(100);

    @Test
    void workThatSpinsFailsAndSaysWhere() {
        assertThatThrownBy(() -> CpuLimit.call(LIMIT, CpuLimitTest::spin))
                .isInstanceOf(Violation.class)
                .cause()
                .hasStackTraceContaining("CpuLimitTest.spin");
    }

    @Test
    void workThatOnlyWaitsIsLeftToFinish() {
        assertThat(CpuLimit.call(LIMIT, () -> {
                    Thread.sleep(LIMIT.multipliedBy(3));
                    return "done";
                }))
                .isEqualTo("done");
    }

    private static boolean spin() {
        while (!Thread.currentThread().isInterrupted()) {
            Thread.onSpinWait();
        }
        return true;
    }
}
