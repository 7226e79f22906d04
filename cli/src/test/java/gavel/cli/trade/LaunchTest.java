package gavel.cli.trade;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.clock.Moment;
import gavel.client.clock.Times;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LaunchTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aCommandDatesFromItsLaunch() throws Exception {
        Moment before = Moment.now();
        double uptime =
                Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]);
        Moment given = Launch.moment(String.valueOf(uptime - 5));
        assertThat(given.until(before)).isLessThan(Duration.ofMillis(5001));
        assertThat(given.until(Moment.now())).isGreaterThan(Duration.ofMillis(4980));
    }

    @Test
    void orByTheWallClockWithEitherDecimalMark() {
        for (String mark : List.of(".", ",")) {
            long second = Instant.now().getEpochSecond() - 60;
            Moment given = Launch.moment("@" + second + mark + "250000");
            assertThat(Times.instant(given.wallNs()))
                    .isAfter(Instant.ofEpochSecond(second))
                    .isBefore(Instant.ofEpochSecond(second + 60));
        }
    }

    @Test
    void orElseFromThePresent() {
        Moment before = Moment.now();
        assertThat(before.until(Launch.moment(""))).isGreaterThanOrEqualTo(Duration.ZERO);
    }
}
