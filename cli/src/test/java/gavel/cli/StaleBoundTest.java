package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Weather.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change that fits the bounds that the folder knows goes before a slow read. So one that goes after it would be known not to fit. */
class StaleBoundTest {
    private static Venue venue;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @Test
    void aChangeThatOnlyItsAmountHeldBackIsNotSentWithoutTheTrader() throws IOException {
        Player player = withABid("hydro", 10_000);
        player.run(player.bareKey(player.home), "bid replace south 200 --deposit 5000");

        assertGoesOnlyWhenGivenAgain(player, "bid replace south 501");
    }

    @Test
    void norIfTheReadShowsANewListing() {
        Player player = withABid("wind", 10_000);
        player.postpone("lot,reserve,deposit\nsouth,1,1000");

        assertGoesOnlyWhenGivenAgain(player, "bid replace south 501");
    }

    @Test
    void norIfAnExposureInAnotherAuctionHeldItBack() {
        Player player = withABid("solar", 1_500);
        Path lots = venue.file("lot,reserve\nwest,1");
        venue.ok("exchange", "list", lots, "--name", "limit", "--close", "+1h", "--collateral", "limit");
        venue.ok("bid", "place", "west", "901", "--account", player.home, "--auction", "limit");
        venue.ok("exchange", "credit", venue.file("account,amount\nsolar,9000"), "--reference", "more");

        assertGoesOnlyWhenGivenAgain(player, "bid replace south 200 --deposit 600");
    }

    /** It would otherwise lie in the folder, for a desk to send later. */
    @Test
    void aChangeThatIsOnItsWayFollowsAPostponementWhateverTheNewRange() throws IOException {
        Player player = withABid("tide", 10_000);
        player.postpone("lot,reserve,deposit,highest\nsouth,1,500,300");
        player.run(player.bareKey(player.home), "bid again");

        player.run(player.home, Set.of(Fault.LATE_READ), List.of("bid", "replace", "south", "301"));

        assertThat(Player.listed(player.run(player.bareKey(player.home), "bid list --json"), "state", "acknowledged"))
                .as(player::story)
                .containsExactly("south 301");
    }

    private static Player withABid(String name, int euros) {
        Player player = new Player(venue, name, euros, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        assertThat(player.run(player.home, "bid place south 100").exit()).isZero();
        return player;
    }

    private static void assertGoesOnlyWhenGivenAgain(Player player, String command) {
        var slow = player.run(player.home, Set.of(Fault.BUSY), List.of(command.split(" ")));

        assertThat(slow.exit()).as(player::story).isEqualTo(Exit.UNAVAILABLE.code());
        assertThat(slow.err()).contains("nothing was sent or stored", "give it again");
        assertThat(player.run(player.home, command).exit()).as(player::story).isZero();
    }
}
