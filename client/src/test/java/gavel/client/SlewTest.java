package gavel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SlewTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void theRawClockRunsWithTheStopwatch() throws InterruptedException {
        long beganNs = System.nanoTime();
        long firstNs = Slew.ns().orElseThrow();
        Thread.sleep(100);
        long slewedNs = Slew.ns().orElseThrow() - firstNs;
        assertThat(Math.abs(slewedNs)).isLessThan((System.nanoTime() - beganNs) / 2);
    }
}
