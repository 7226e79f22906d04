package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.bid.Sealer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An auction takes the older of a folder's two keys. The folder cannot tell that from seven liars who name a revoked key, so that key
 * alone must read nothing that it seals.
 */
class NewerKeyTest {

    private static Venue venue;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"send", "set"})
    void theOlderKeyReadsTheBidsOnlyTogetherWithTheNewer(String command) throws IOException {
        Player player = player("hydro-" + command);
        Path older = player.bareKey(player.home);
        var _ = AccountFolder.open(player.home).addKey();

        player.run(player.home, "bid " + command + " " + venue.file("lot,amount\nnorth,50\nsouth,60"));

        assertThat(standing(player, older)).containsExactlyInAnyOrder("north ?", "south ?");
        player.addKeys(player.home, older);
        assertThat(standing(player, older)).containsExactlyInAnyOrder("north 50", "south 60");
    }

    @Test
    void norDoesTheNewerKeyAloneWhichMayBeTheStolenOne() throws IOException {
        Player player = player("wind");
        var stolen = AccountFolder.open(player.home).addKey();
        player.run(player.home, "bid place north 50");
        var auction = player.auction();
        var key = AccountFolder.open(player.home).keys().getLast();

        var entries = Futures.await(
                        venue.client().reader().entries(auction, player.name, key, List.of(), Duration.ofMinutes(1)))
                .entries();

        assertThat(new Sealer(venue.client().cluster(), auction.id()).bidKeys(stolen, entries))
                .singleElement()
                .matches(Optional::isEmpty);
    }

    /** Were the later bid linked to the earlier, the older key's folder would take that link for a false one. */
    @Test
    void aProgramThatGetsANewKeyKeepsItsEarlierBidsReadable() throws IOException {
        Player player = player("tide");
        Path older = player.bareKey(player.home);
        var bids = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());

        place(bids, "north", 50);
        var _ = AccountFolder.open(player.home).addKey();
        place(bids, "south", 60);

        assertThat(standing(player, older)).containsExactlyInAnyOrder("north 50", "south ?");
    }

    /** A folder leaves a large book on its disk once a later one has ended it. */
    @Test
    void theOlderKeyAloneBringsBackNoRowOfALargeEarlierBook() throws IOException {
        Player player = player("peat");
        Path older = player.bareKey(player.home);
        var _ = AccountFolder.open(player.home).addKey();
        player.run(player.home, "bid set " + venue.file("lot,amount\nnorth,190\n" + "east,70\n".repeat(1_000)));
        player.run(older, "bid list");
        player.run(older, "bid set " + venue.file("lot,amount\nsouth,60"));

        var stale = player.run(older, "bid place north 190");

        assertThat(stale.err()).as(player::story).contains("cannot tell", "--allow unread");
        assertThat(standing(player, older)).containsExactly("south 60");
    }

    private static void place(Bids bids, String lot, int euros) {
        var wish = Wish.of(lot, new Money(euros * 100L), Optional.empty(), "");
        var _ = bids.place(List.of(wish), false, Progress.NONE);
    }

    private static Player player(String name) {
        return new Player(
                venue, name, 1_000_000, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
    }

    private static List<String> standing(Player player, Path machine) {
        return Player.listed(player.run(machine, "bid list --json"), "state", "acknowledged");
    }
}
