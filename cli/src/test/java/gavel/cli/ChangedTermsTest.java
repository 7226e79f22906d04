package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.Weather.Fault;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.BookNotSet;
import gavel.client.trader.Caller;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Progress;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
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

/** A bid's deposit or its listing has changed since the folder last read them. */
class ChangedTermsTest {
    private static Venue venue;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    /** One that went sooner would be known to fit the deposit that the folder knew. */
    @Test
    void aChangeWaitsForItsReadWhateverItsAmount() throws IOException {
        Player player = withABid("hydro");
        player.run(player.bareKey(player.home), "bid replace south 200 --deposit 5000");

        for (String amount : List.of("499", "501")) {
            var raise = player.run(player.home, Set.of(Fault.LATE_READ), List.of("bid", "replace", "south", amount));
            assertThat(raise.exit()).as(player::story).isEqualTo(Exit.UNAVAILABLE.code());
            assertThat(raise.err()).contains("nothing was sent or stored");
        }
        assertThat(player.run(player.home, "bid replace south 501").out()).contains("501.00");
    }

    @Test
    void aChangeWhoseReadShowsANewListingIsRefused() {
        Player player = withABid("wind");
        Bids bids = bids(player);
        player.postpone("lot,reserve,deposit\nsouth,1,1000");

        assertThatThrownBy(() -> bids.send(raise(501), Consent.NONE, Progress.NONE))
                .hasMessageStartingWith("nothing was sent or stored")
                .hasMessageContaining("bid again");
        assertThat(Player.listed(player.run(player.home, "bid list --json"), "state", "waiting"))
                .containsExactly("south 100");
    }

    @Test
    void aChangeThatIsOnItsWayDoesNotFollowAPostponement() throws IOException {
        Player player = withABid("tide");
        Path other = player.bareKey(player.home);
        Arrival arrival = AccountFolder.open(player.home).arrive();
        Caller justAfterItsRead = new Caller() {
            @Override
            public Arrival arrival() {
                return arrival;
            }

            @Override
            public boolean goesAhead() {
                player.postpone("lot,reserve,deposit,highest\nsouth,1,500,300");
                player.run(other, "bid again");
                return true;
            }
        };

        Outcome outcome = bids(player).send(raise(301), Consent.NONE, Progress.NONE, justAfterItsRead);
        player.resend(player.home);

        assertThat(outcome.conclusion()).isEqualTo(Outcome.Conclusion.NEEDS_ATTENTION);
        for (Path machine : List.of(player.home, other)) {
            assertThat(Player.listed(player.run(machine, "bid list --json"), "state", "acknowledged"))
                    .as(player::story)
                    .containsExactly("south 100");
        }
    }

    @Test
    void norDoesABookWhoseRowsHaveArrived() {
        Player player = withABid("peat");
        Wish row = Wish.of("south", new Money(30_100), Optional.empty(), "");
        AuctionInfo first = player.auction();
        Progress beforeItsCommit = (done, total) -> {
            if (done > 0 && player.auction().id().equals(first.id())) {
                player.postpone("lot,reserve,deposit,highest\nsouth,1,500,300");
            }
        };

        try {
            assertThat(bids(player)
                            .set(List.of(row), Consent.NONE, beforeItsCommit)
                            .conclusion())
                    .isEqualTo(Outcome.Conclusion.NEEDS_ATTENTION);
        } catch (BookNotSet notSet) {
            assertThat(notSet.isRefusal()).isTrue();
        }
        player.resend(player.home);
        // A validator that has yet to hear of the cancellation may take the commit, so either amount may wait.
        assertThat(Venue.json(player.run(player.home, "bid list --json").out()).findValuesAsText("state"))
                .containsExactly("waiting");
    }

    private static Bids bids(Player player) {
        return new Trader(venue.client(), AccountFolder.open(player.home)).bids(player.auction());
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
