package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file of lots that was made for another day. */
class StaleLotsTest {
    private final LocalDate day = LocalDate.now(ZoneOffset.UTC).plusDays(3);

    private Venue venue;
    private Path monday;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        monday = lots("A", day + "T01:00+01:00", 60, "DE>FR");
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @Test
    void aDeliveryThatWasSoldIsNotListedAgainUnderAnyNameOrZone() {
        assertThat(list(monday, "monday").exit()).isZero();
        venue.advanceTo(venue.weather.now().plus(Duration.ofHours(1)));
        venue.ok("auction", "results", "--wait");
        Path same = lots("B", day + "T00:00Z", 60, "DE>FR");

        for (String name : List.of("tuesday", "monday")) {
            var refused = list(same, name);
            assertThat(refused.exit()).isEqualTo(2);
            assertThat(refused.err()).contains("the auction monday", "lot B", "--allow resale");
        }
        assertThat(venue.ok("auction", "list")).doesNotContain("tuesday");
        assertThat(list(same, "tuesday", "--allow", "resale").exit()).isZero();
        assertThat(postpone(same, "tuesday").err()).contains("the auction monday", "--allow resale");
        assertThat(postpone(same, "tuesday", "--allow", "resale").exit()).isZero();
    }

    @Test
    void aCancelledNameDoesNotSellWhatAnotherAuctionHasOfferedSince() {
        assertThat(list(monday, "monday").exit()).isZero();
        assertThat(postpone(monday, "monday").exit()).isZero();
        venue.ok("exchange", "cancel", "monday", "--reason", "Storm");
        assertThat(list(monday, "fallback").exit()).isZero();

        assertThat(list(monday, "monday").err()).contains("the auction fallback", "--allow resale");
    }

    @Test
    void nextYearIsNotSoldAgainAQuarterLater() {
        Path year = lots("A", day.plusYears(1) + "T00:00Z", 365 * 24 * 60, "DE>FR");
        venue.ok("exchange", "list", year, "--name", "first", "--close", "+1h");

        assertThat(venue.run(
                                Map.of(),
                                List.of("exchange", "list", year.toString(), "--name", "second", "--close", "+2160h"))
                        .err())
                .contains("the auction first");
    }

    @Test
    void otherDeliveriesAndThoseOfACancelledAuctionNeedNoConsent() {
        assertThat(list(monday, "monday").exit()).isZero();
        assertThat(list(lots("A", day + "T02:00+01:00", 60, "DE>FR"), "later").exit())
                .isZero();
        assertThat(list(lots("A", day + "T01:00+01:00", 60, "FR>DE"), "back").exit())
                .isZero();
        assertThat(list(lots("A", day + "T01:00+01:00", 1440, "DE>FR"), "day").exit())
                .isZero();
        assertThat(list(monday, "again").exit()).isEqualTo(2);

        venue.ok("exchange", "cancel", "monday", "--reason", "Fog");

        assertThat(list(monday, "again").exit()).isZero();
    }

    @Test
    void aDeliveryBeforeTheCloseStopsAListingAndAPostponement() {
        Path old = lots("A", "2020-01-11T00:00+01:00", 60, "DE>FR");
        assertThat(list(old, "replay").err()).contains("lot A starts before the close", "--allow past");
        assertThat(list(old, "replay", "--allow", "past").exit()).isZero();

        assertThat(list(monday, "monday").exit()).isZero();
        var late = venue.run(
                Map.of(),
                List.of(
                        "exchange",
                        "postpone",
                        monday.toString(),
                        "--name",
                        "monday",
                        "--close",
                        day + "T12:00Z",
                        "--reason",
                        "Fog"));

        assertThat(late.exit()).isEqualTo(2);
        assertThat(late.err()).contains("--allow past");
        assertThat(venue.ok("auction", "list")).doesNotContain("cancelled");
    }

    private Path lots(String lot, String start, int minutes, String border) {
        return venue.file("lot,reserve,quantity,delivery_start,minutes,border\n%s,1,60,%s,%d,%s"
                .formatted(lot, start, minutes, border));
    }

    private Ran postpone(Path file, String name, String... options) {
        Stream<String> words =
                Stream.of("exchange", "postpone", file.toString(), "--name", name, "--close", "+2h", "--reason", "Fog");
        return venue.run(Map.of(), Stream.concat(words, Stream.of(options)).toList());
    }

    private Ran list(Path file, String name, String... options) {
        Stream<String> words = Stream.of("exchange", "list", file.toString(), "--name", name, "--close", "+1h");
        return venue.run(Map.of(), Stream.concat(words, Stream.of(options)).toList());
    }
}
