package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Weather.Fault;
import gavel.protocol.api.Limits;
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

/** Whatever came before, a trader can withdraw or lower its bids, and set a book that fits its funds. */
class GettingOutTest {
    private static Instant close;
    private static Venue venue;
    private static Player refused;
    private static Player stepped;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        close = Instant.now().plus(Duration.ofHours(3)).truncatedTo(ChronoUnit.SECONDS);
        venue = new Venue(folder);
        refused = new Player(venue, "refused", 100_000, close);
        stepped = new Player(venue, "stepped", 100_000, close);
        venue.ok("exchange", "allow", venue.file("account,bids\nrefused,2\nstepped,2"));
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @Test
    void aChangeToAWithdrawnBidHoldsNoFunds() throws Exception {
        Player player = new Player(venue, "lapsed", 500, close);
        String side = player.listSide();
        give(0, player, player.home, "bid place north 100");
        give(0, player, player.bareKey(player.home), "bid withdraw north");
        player.run(player.home, Set.of(Fault.LATE_READ), List.of("bid", "replace", "north", "50"));
        player.awaitCounted();

        assertSucceeds(player, book("west,70,") + " --auction " + side);
    }

    @Test
    void aWithdrawalDoesNotAskAboutEachRowThatFoundNoRoom() {
        Player player = new Player(venue, "crowded", 10_000_000, close);
        give(0, player, player.home, "bid place north 100");
        Path rows = venue.file("lot,amount\n" + "east,70\n".repeat(16 * Limits.SLOTS));
        player.run(player.home, Set.of(Fault.FULL), List.of("bid", "send", rows.toString()));
        venue.weather.lookUps.set(0);

        give(0, player, player.home, "bid withdraw north");

        assertThat(venue.weather.lookUps).hasValueLessThan(16);
    }

    @Test
    void amongManyRowsInDoubtItFindsTheReceiptOfOneThatArrivedLate() {
        Player player = new Player(venue, "late", 10_000_000, close);
        Path rows = venue.file("lot,amount\n" + "east,70\n".repeat(2 * Limits.SLOTS));
        player.run(player.home, Set.of(Fault.HELD), List.of("bid", "send", rows.toString()));
        assertThat(player.deliver(1)).isOne();

        assertThat(Player.listed(player.run(player.home, "bid list --json"), "state", "acknowledged"))
                .containsExactly("east 70");
    }

    @Test
    void pricesCanBeLoweredAfterABookThatPassedTheAllowance() throws Exception {
        give(0, refused, refused.home, book("north,90,\nsouth,90,"));
        refused.awaitCounted();
        give(3, refused, refused.home, book("north,90,\nsouth,90,\neast,90,"));
        refused.awaitCounted();

        assertSucceeds(refused, book("north,20,\nsouth,20,"));
    }

    @Test
    void pastTheAllowanceABookCanLowerEveryDeposit() throws Exception {
        give(0, stepped, stepped.home, book("south,15,100\nsouth,30,300"));
        stepped.awaitCounted();

        assertSucceeds(stepped, book("south,20,200\nsouth,8,50"));
    }

    @Test
    void underACreditLimitAWithdrawalNeedsNoFunds() throws IOException {
        Player player = new Player(venue, "limited", 1_000, close);
        cancel(player);
        listUnderALimit(player);
        give(0, player, player.home, "bid place north 100");
        cancel(player);
        give(1, player, player.home, "bid replace north 800");
        listUnderALimit(player);
        Path other = player.bareKey(player.home);
        give(0, player, other, "bid again");
        give(0, player, other, "bid place south 500");

        player.run(player.home, "bid withdraw south");

        assertThat(Player.listed(player.run(other, "bid list --json"), "state", "withdrawn"))
                .as(player::story)
                .containsExactly("south 500");
    }

    private static void cancel(Player player) {
        venue.ok("exchange", "cancel", player.auction().id(), "--reason", "Fog");
    }

    private static void listUnderALimit(Player player) {
        Path lots = venue.file("lot,reserve\nnorth,1\nsouth,1");
        Instant later = player.close().plus(Duration.ofHours(1));
        venue.ok("exchange", "list", lots, "--name", player.name, "--close", later, "--collateral", "limit");
    }

    private static String book(String rows) {
        return "bid set " + venue.file("lot,amount,deposit\n" + rows);
    }

    /** A step that fails must not pass for the expected failure. */
    private static void give(int exit, Player player, Path folder, String command) {
        if (player.run(folder, command).exit() != exit) {
            throw new IllegalStateException(player.story());
        }
    }

    private static void assertSucceeds(Player player, String command) {
        assertThat(player.run(player.home, command).exit()).as(player::story).isZero();
    }
}
