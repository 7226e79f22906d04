package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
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

    /** The stopped book has two rows and a commit. Each book needs all the funds, and moves a deposit to another lot. */
    @Test
    void aBookThatFitsIsSetHoweverMuchOfTheOneBeforeItArrived() throws Exception {
        try (Venue venue = new Venue(folder)) {
            List<Player> players = new ArrayList<>();
            for (int arrived = 0; arrived <= 3; arrived++) {
                Player player = player(venue, "hydro-" + arrived);
                players.add(player);
                set(venue, player, player.home, "north,50\nsouth,60");
                if (arrived < 2) {
                    set(venue, player, player.home, "east,70\neast,80", Fault.HELD);
                } else {
                    set(venue, player, player.home, "east,70\neast,80", Fault.HELD, Fault.COMMIT);
                }
                assertThat(player.deliver(arrived % 2)).as(player::story).isEqualTo(arrived % 2);
                player.awaitCounted();
                assertThat(set(venue, player, player.home, "north,20\nnorth,30").exit())
                        .as(player::story)
                        .isZero();
                player.deliver(Integer.MAX_VALUE);
            }
            for (Player player : players) {
                assertThat(player.charged()).as(player::story).containsExactlyInAnyOrder("north 30", "north 20 lost");
            }
        }
    }

    @Test
    void fundsAreKeptForABookOnlyWhileItsCommitMayCome() throws Exception {
        try (Venue venue = new Venue(folder)) {
            Player player = player(venue, "hydro");
            String elsewhere = "bid place west 10 --auction " + player.listSide();
            set(venue, player, player.home, "north,50\nsouth,60", Fault.HELD, Fault.COMMIT);
            Ran refused = player.run(player.home, elsewhere);
            assertThat(refused.exit()).as(player::story).isEqualTo(2);
            assertThat(refused.err()).contains("1000.00 is kept for a book in hydro");

            set(venue, player, player.home, "north,50");
            set(venue, player, player.home, "north,50\nsouth,60", Fault.HELD);
            assertThat(player.run(player.home, elsewhere).exit())
                    .as(player::story)
                    .isZero();
            player.deliver(Integer.MAX_VALUE);
            assertThat(player.charged()).as(player::story).containsExactly("north 50", "west 10");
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
