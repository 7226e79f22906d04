package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.Weather.Fault;
import gavel.client.ClusterException;
import gavel.client.clock.Moment;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Caller;
import gavel.client.trader.Consent;
import gavel.client.trader.NotSent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Progress;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.protocol.Money;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A program tries one request until a quorum answers. Its account has a bid of 100 on north. */
class WaitingForAQuorumTest {

    private static final Request LOWER =
            new Request.Replace(List.of(new Repricing(BidName.of("north"), new Money(5_000), Optional.empty())));
    private static final Request WITHDRAW = new Request.Withdraw(List.of(BidName.of("north")));

    private final Venue venue;

    private final Player player;
    private final Bids bids;
    private final Path outbox;

    WaitingForAQuorumTest(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        player = new Player(
                venue, "hydro", 10_000, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        player.run(player.home, "bid place north 100");
        bids = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
        outbox = player.home.resolve(Path.of("auctions", player.auction().id().toString(), "outbox"));
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTryWithoutTheTimeStoresNothingAndTheNextCounts(boolean withdraws) throws IOException {
        Request request = withdraws ? WITHDRAW : LOWER;
        Caller caller = givenNow(player.home);
        byte[] before = Files.readAllBytes(outbox);

        assertThatThrownBy(() -> venue.weather.with(Fault.UNREAD, () -> send(request, caller)))
                .isInstanceOf(NotSent.class);

        assertThat(outbox).hasBinaryContent(before);
        assertThat(send(request, caller).conclusion()).isEqualTo(Outcome.Conclusion.CONFIRMED);
        assertThat(standing()).isEqualTo(withdraws ? List.of() : List.of("north 50"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itDoesNotOverrideWhatAnotherMachineSaidMeanwhile(boolean withdraws) throws Exception {
        Caller caller = givenNow(player.home);
        Thread.sleep(200);
        player.run(player.bareKey(player.home), "bid replace north 70");

        assertThatThrownBy(() -> send(withdraws ? WITHDRAW : LOWER, caller)).isInstanceOf(NothingSent.class);
        assertThat(standing()).containsExactly("north 70");
    }

    @Test
    void aWithdrawalNeedsOnlyTheTimeUnlessItHasWaited() throws IOException {
        Path bare = player.bareKey(player.home);
        Bids standby = new Trader(venue.newClient(), AccountFolder.open(bare)).bids(player.auction());
        Arrival longAgo = AccountFolder.open(bare).arrive(Moment.now().minus(Duration.ofMinutes(1)), Duration.ZERO);

        assertThatThrownBy(() -> venue.weather.with(
                        Fault.UNLISTED, () -> standby.send(WITHDRAW, Consent.NONE, Progress.NONE, () -> longAgo)))
                .isInstanceOf(NotSent.class);
        assertThat(standing()).containsExactly("north 100");

        var _ = venue.weather.with(
                Fault.UNLISTED, () -> standby.send(WITHDRAW, Consent.NONE, Progress.NONE, givenNow(bare)));
        assertThat(standing()).isEmpty();
    }

    /** With lower amounts it might have gone at once, so to send it after the read would tell validators of them. */
    @Test
    void aBookThatOnlyAStaleFolderStopsIsNotSentLate() throws IOException {
        Player rich = new Player(venue, "rich", 3_000_000, player.close());
        String side = rich.listSide();
        Path other = rich.bareKey(rich.home);
        venue.ok("bid", "place", "west", "10", "--deposit", "2999900", "--auction", side, "--account", rich.home);
        for (String rows : List.of("west,70\n".repeat(4_500), "")) {
            venue.ok("bid", "set", venue.file("lot,amount\n" + rows), "--auction", side, "--account", other);
        }
        String set = "bid set " + venue.file("lot,amount\nnorth,50");

        var stopped = rich.run(rich.home, set);

        assertThat(stopped.err()).contains("nothing was sent", "give it again");
        assertThat(stopped.exit()).isOne();
        assertThat(rich.run(rich.home, set).exit()).as(rich::story).isZero();
    }

    @Test
    void aCallerThatHasLeftGetsNothingStored() throws IOException {
        Arrival arrival = AccountFolder.open(player.home).arrive();
        byte[] before = Files.readAllBytes(outbox);
        Caller gone = new Caller() {
            @Override
            public Arrival arrival() {
                return arrival;
            }

            @Override
            public boolean goesAhead() {
                return false;
            }
        };

        assertThatThrownBy(() -> send(LOWER, gone)).isExactlyInstanceOf(ClusterException.class);
        assertThat(outbox).hasBinaryContent(before);
    }

    @Test
    void aListSaysThatItCannotReadTheOutbox() throws IOException {
        player.run(player.home, Set.of(Fault.HELD), List.of("bid", "replace", "north", "50"));
        Files.delete(outbox);
        Files.createSymbolicLink(outbox, outbox);

        var list = player.run(player.home, "bid list");

        assertThat(list.err()).contains(outbox + " cannot be read");
        assertThat(list.exit()).isOne();
    }

    @Test
    void bidsArePlacedAgainOnlyOnAQuorumsWordOfTheCancellation() {
        player.postpone(Player.LOTS);

        var doubted = player.run(player.home, Set.of(Fault.FEW_CONFIRM), List.of("bid", "again"));

        assertThat(doubted.err()).contains("nothing was sent", "was cancelled");
        assertThat(standing()).isEmpty();
        assertThat(player.run(player.home, "bid again").exit()).isZero();
        assertThat(standing()).containsExactly("north 100");
    }

    /** Liars can say as much of a settled auction with the same name, and then watch whether anything comes. */
    @Test
    @ExpectedToFail(
            value = "a row that was replaced in that listing stops its command, on the word of 2q - n",
            withExceptions = AssertionError.class)
    void afterACancellationThatNoQuorumConfirmsTheAmountDoesNotDecideWhetherABidIsSent() {
        try {
            assertThat(player.run(player.home, "bid replace north 50").exit()).isZero();
            player.postpone(Player.LOTS);
        } catch (AssertionError e) {
            throw new IllegalStateException("the set-up failed", e);
        }
        int exitOfTheReplacedPrice = placeWhileFewConfirm("100");

        assertThat(exitOfTheReplacedPrice).isEqualTo(placeWhileFewConfirm("101"));
    }

    private int placeWhileFewConfirm(String amount) {
        return player.run(player.home, Set.of(Fault.FEW_CONFIRM), List.of("bid", "place", "north", amount))
                .exit();
    }

    @Test
    void aListOfASecondCancelledListingShowsThatItsCopyDoesNotCompete() {
        player.postpone(Player.LOTS);
        player.run(player.home, "bid again");
        venue.ok("exchange", "cancel", player.auction().id(), "--reason", "Fog");

        var list = player.run(player.home, "bid list --json");

        assertThat(Player.listed(list, "state", "excluded")).containsExactly("north 100");
        assertThat(list.exit()).isOne();
    }

    private static Caller givenNow(Path folder) {
        Arrival arrival = AccountFolder.open(folder).arrive();
        return () -> arrival;
    }

    private Outcome send(Request request, Caller caller) {
        return bids.send(request, Consent.NONE, Progress.NONE, caller);
    }

    private List<String> standing() {
        return Player.listed(player.run(player.home, "bid list --json"), "state", "acknowledged");
    }
}
