package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A book that never got its commit is in the way of no later one. */
class StoppedBooksTest {
    @TempDir
    Path folder;

    @Test
    void withNoRoomForAnotherEmptyBookAnyMachineCommitsOneThatStopped() throws Exception {
        try (Venue venue = new Venue(folder)) {
            Player player = player(venue, "hydro");
            assertThat(set(venue, player, player.home, "north,50\nsouth,60").exit())
                    .isZero();
            set(venue, player, player.home, "", Fault.HELD, Fault.COMMIT);
            set(venue, player, player.bareKey(player.home), "", Fault.FULL);
            assertThat(player.charged()).as(player::story).isEmpty();
        }
    }

    /** It has the funds for two deposits. */
    private static Player player(Venue venue, String name) {
        return new Player(
                venue, name, 1_000, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
    }

    private static Ran set(Venue venue, Player player, Path machine, String rows, Fault... faults) {
        return player.run(
                machine,
                Set.of(faults),
                List.of("bid", "set", venue.file("lot,amount\n" + rows).toString()));
    }
}
