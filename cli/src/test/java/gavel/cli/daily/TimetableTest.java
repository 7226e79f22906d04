package gavel.cli.daily;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimetableTest {
    private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

    @ParameterizedTest
    @CsvSource({
        "2027-03-01T05:59:59Z, ''",
        "2027-03-01T06:00:00Z, 2027-03-01 2027-03-01T10:00:00Z",
        "2027-03-28T04:59:59Z, 2027-03-27 2027-03-27T10:00:00Z",
        "2027-03-28T05:00:00Z, 2027-03-27 2027-03-27T10:00:00Z 2027-03-28 2027-03-28T09:00:00Z",
        "2027-03-28T09:00:00Z, 2027-03-28 2027-03-28T09:00:00Z",
        "2037-10-25T09:30:00Z, 2037-10-24 2037-10-24T09:00:00Z 2037-10-25 2037-10-25T10:00:00Z"
    })
    void theCloseKeepsItsTimeOnTheClock(Instant now, String due) {
        Timetable daily = new Timetable(
                LocalDateTime.parse("2027-03-01T11:00"), BERLIN, Timetable.DAY, Duration.ofHours(4), Duration.ZERO);
        assertThat(daily.due(now).stream()
                        .map(day -> day.name() + " " + day.close())
                        .collect(Collectors.joining(" ")))
                .isEqualTo(due);
    }

    @Test
    void shortDaysHaveNamesOfTheirOwnInTheHourThatHappensTwice() {
        Duration hour = Duration.ofHours(1);
        Timetable hourly = new Timetable(LocalDateTime.parse("2027-10-31T01:00"), BERLIN, hour, hour, Duration.ZERO);
        assertThat(IntStream.range(0, 4).mapToObj(number -> hourly.day(number).name()))
                .startsWith("2027-10-31-010000")
                .doesNotHaveDuplicates();
    }
}
