package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Weather.Fault;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Statement;
import gavel.client.trader.Trader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An account has set a large book, and then one of two rows. A folder that is made from its key then takes over. */
class StandbyTest {
    private static Venue venue;
    private static Player player;

    @BeforeAll
    static void setTwoBooks(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        player = new Player(
                venue,
                "hydro",
                10_000_000,
                Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        for (String rows : List.of("east,70\n".repeat(4_500), "north,50\nsouth,60")) {
            assertThat(player.run(player.home, "bid set " + venue.file("lot,amount\n" + rows))
                            .exit())
                    .isZero();
        }
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @Test
    void itWithdrawsABidWithoutReadingTheSweptBookThoughAValidatorShowsNothing() throws IOException {
        Path standby = player.bareKey(player.home);
        assertThat(player.run(standby, Set.of(Fault.LIAR_BEHIND), List.of("bid", "withdraw", "north"))
                        .exit())
                .isZero();
        for (Path machine : List.of(standby, player.home)) {
            assertThat(Player.listed(player.run(machine, "bid list --json"), "state", "acknowledged"))
                    .containsExactly("south 60");
        }
        assertThat(rowsIn(standby)).isEqualTo(2);
    }

    @Test
    void aRowOfTheSweptBookThatItSendsAgainDoesNotComeBack() throws IOException {
        Path standby = player.bareKey(player.home);
        player.run(standby, "bid list");
        player.run(standby, "bid place east 70");
        assertThat(Player.listed(player.run(standby, "bid list --json"), "state", "acknowledged"))
                .contains("south 60")
                .doesNotContain("east 70");
    }

    @Test
    void itSendsABidWithoutReadingTheSweptBook() throws IOException {
        Path standby = player.bareKey(player.home);
        player.run(standby, "bid place south 60");
        assertThat(rowsIn(standby)).isEqualTo(2);
    }

    @Test
    void afterAPostponementItReadsOnlyTheLastBooksAndStillKnowsARepeat() throws IOException {
        Player wind = new Player(venue, "wind", 10_000_000, player.close().plusSeconds(600));
        for (String rows : List.of("south,80\n" + "east,70\n".repeat(4_500), "north,40", "north,50")) {
            assertThat(wind.run(wind.home, "bid set " + venue.file("lot,amount\n" + rows))
                            .exit())
                    .isZero();
        }
        wind.postpone(Player.LOTS);
        Path standby = wind.bareKey(wind.home);
        for (Path machine : List.of(standby, wind.home)) {
            assertThat(wind.run(machine, "bid again").exit()).as(wind::story).isZero();
            assertThat(wind.run(machine, "bid place south 80").err()).contains("given before");
        }
        assertThat(Player.listed(wind.run(standby, "bid list --json"), "state", "acknowledged"))
                .containsExactly("north 50");
        try (Stream<Path> files = Files.walk(standby)) {
            assertThat(files.mapToLong(file -> file.toFile().length()).sum())
                    .as("bytes, of which each row takes over 100")
                    .isLessThan(450_000);
        }
    }

    @Test
    @ExpectedToFail(
            value = "only the lot's swept rows can tell whether a new bid is a repeat",
            withExceptions = AssertionError.class)
    void itSendsABidWithoutReadingItsOwnLotsPast() throws IOException {
        Path standby = player.bareKey(player.home);
        player.run(standby, "bid place east 70");
        assertThat(rowsIn(standby)).isLessThan(4_500);
    }

    private static int rowsIn(Path machine) {
        Statement stored = new Trader(venue.client(), AccountFolder.open(machine))
                .bids(player.auction())
                .storedStatement();
        return stored.bids().size() + stored.earlier().size();
    }
}
