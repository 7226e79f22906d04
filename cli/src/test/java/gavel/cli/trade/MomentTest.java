package gavel.cli.trade;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentTest {
    @ParameterizedTest
    @ValueSource(strings = {"PT24H", "-PT24H"})
    void settingTheClockDoesNotChangeACommandsAge(Duration step) throws InterruptedException {
        AtomicReference<Instant> clock = new AtomicReference<>(Instant.now());
        Moment typed = new Moment(clock::get);
        Thread.sleep(10);
        Instant now = clock.updateAndGet(before -> before.plus(step));
        assertThat(typed.instant().until(now)).isBetween(Duration.ofMillis(10), Duration.ofHours(1));
    }
}
