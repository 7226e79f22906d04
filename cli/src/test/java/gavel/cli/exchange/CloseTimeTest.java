package gavel.cli.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CloseTimeTest {
    private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

    @ParameterizedTest
    @CsvSource({
        "2027-03-01 11:00 Europe/Berlin, 2027-03-01T10:00:00Z",
        "2027-07-01 11:00 Europe/Berlin, 2027-07-01T09:00:00Z",
        "2027-10-31T02:30+02:00, 2027-10-31T00:30:00Z",
        "2027-03-01T11:00:05Z, 2027-03-01T11:00:05Z",
        "+90s, 2027-01-01T00:01:30Z"
    })
    void reads(String text, Instant expected) {
        assertThat(CloseTime.parse(text, NOW)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-10-31 02:30 Europe/Berlin, happen twice",
        "2027-03-28 02:30 Europe/Berlin, not exist",
        "2027-03-01 11:00, and a zone",
        "2027-02-30 11:00 UTC, is not a time",
        "2027-03-01 11:00 Mars/Olympus, is not a time",
        "9999-03-01 11:00 UTC, ten years"
    })
    void refuses(String text, String why) {
        assertThatThrownBy(() -> CloseTime.parse(text, NOW)).hasMessageContaining(why);
    }
}
