package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file that is made of a list, or sent again, shows validators nothing of its amounts. */
class ReusedFilesTest {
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
    void aListDoesNotPutUnchangedPricesFirst() {
        Player player = player("hydro");
        for (String rows : new String[] {"north,30\nsouth,30", "north,31\nsouth,30"}) {
            player.run(player.home, "bid set " + venue.file("lot,amount\n" + rows));
        }
        assertThat(Player.listed(player.run(player.home, "bid list --json"), "state", "acknowledged"))
                .containsExactly("north 31", "south 30");
    }

    /** An unchanged price can also keep the rank of an undated entry that no list shows. */
    @Test
    void norDoesAnyOtherRankOrderItsLines() {
        Player player = player("tide");
        for (String bid : List.of("east 30 --line 2", "east 20 --line 1", "north 10")) {
            player.run(player.home, "bid place " + bid);
        }
        assertThat(Player.listed(player.run(player.home, "bid list --json"), "state", "acknowledged"))
                .containsExactly("north 10", "east 20", "east 30");
    }

    @Test
    void afterACreditLimitRowsGetTheirOwnDepositWhicheverTheStandardOneCovers() {
        Player player = player("wind");
        String send = "bid send " + venue.file("lot,amount,deposit\nsouth,199,400\neast,201,400");
        player.run(player.home, send);
        relist("lot,reserve\nsouth,1\neast,1", "+2h", "limit");
        assertThat(player.run(player.home, "bid again").exit())
                .as(player::story)
                .isZero();
        relist("lot,reserve,deposit\nsouth,1,200\neast,1,200", "+3h", "deposit");

        assertThat(Venue.json(player.run(player.home, send + " --json").out()).findValuesAsText("deposit"))
                .containsExactly("400.00", "400.00");
    }

    private static void relist(String lots, String close, String collateral) {
        String id = Futures.await(venue.client().reader().auction("wind")).id().toString();
        venue.ok("exchange", "cancel", id, "--reason", "Gale");
        venue.ok("exchange", "list", venue.file(lots), "--name", "wind", "--close", close, "--collateral", collateral);
    }

    private static Player player(String name) {
        return new Player(
                venue, name, 10_000, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
    }
}
