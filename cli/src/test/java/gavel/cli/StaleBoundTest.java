package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.Weather.Fault;
import gavel.client.Moment;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Caller;
import gavel.client.trader.Consent;
import gavel.client.trader.Progress;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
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
        Player player = withABid("hydro");
        player.run(player.bareKey(player.home), "bid replace south 200 --deposit 5000");

        var raise = player.run(player.home, Set.of(Fault.BUSY), List.of("bid", "replace", "south", "501"));

        assertThat(raise.exit()).isEqualTo(Exit.UNAVAILABLE.code());
        assertThat(raise.err()).contains("nothing was sent or stored");
        assertThat(player.run(player.home, "bid replace south 501").out()).contains("501.00");
    }

    @Test
    void norIfANewListingTurnsUpMeanwhile() {
        Player player = withABid("wind");
        Trader trader = new Trader(venue.client(), AccountFolder.open(player.home));
        Bids bids = trader.bids(player.auction());
        venue.weather.whileAwaited(() -> {
            player.postpone("lot,reserve,deposit\nsouth,1,1000");
            var _ = trader.auctions();
        });

        assertThatThrownBy(
                        () -> venue.weather.with(Fault.BUSY, () -> bids.send(raise(501), Consent.NONE, Progress.NONE)))
                .hasMessageStartingWith("nothing was sent or stored");
    }



    private static Request raise(int euros) {
        return new Request.Replace(
                List.of(new Repricing(BidName.of("south"), new Money(euros * 100L), Optional.empty())));
    }

    private static Player withABid(String name) {
        Player player = new Player(
                venue, name, 10_000, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        assertThat(player.run(player.home, "bid place south 100").exit()).isZero();
        return player;
    }
}
