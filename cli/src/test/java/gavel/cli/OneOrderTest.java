package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.Weather.Fault;
import gavel.client.Futures;
import gavel.client.clock.Moment;
import gavel.client.clock.Times;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Caller;
import gavel.client.trader.Consent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Outcome.Conclusion;
import gavel.client.trader.Progress;
import gavel.client.trader.Put;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Saved;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder's instructions that overlap. The account has the bid "peak" of 100 on line 1 of north. */
class OneOrderTest {
    private static final Request MOVING_BOOK = new Request.Book(List.of(wish("top", 1, 40), wish("peak", 2, 100)));
    private static final Request WITHDRAW_PEAK = new Request.Withdraw(List.of(BidName.of("north", "peak")));
    private static final Request RAISE =
            new Request.Replace(List.of(new Repricing(BidName.of("north"), new Money(39_000), Optional.empty())));

    private final Venue venue;
    private final Player player;
    private final AccountFolder folder;
    private final Bids bids;

    OneOrderTest(@TempDir Path path) throws Exception {
        venue = new Venue(path);
        player = new Player(
                venue, "hydro", 10_000, Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        player.run(player.home, "bid place north 100 --reference peak");
        folder = AccountFolder.open(player.home);
        bids = new Trader(venue.newClient(), folder).bids(player.auction());
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @Test
    void aWithdrawalBehindABookEndsTheBidWhereThatBookPutsIt() {
        CompletableFuture<Outcome> withdrawal = new CompletableFuture<>();
        try (Arrival arrival = folder.arrive()) {
            var _ = bids.send(MOVING_BOOK, Consent.NONE, Progress.NONE, new Caller() {
                @Override
                public Arrival arrival() {
                    return arrival;
                }

                @Override
                public void stored(List<Digest> slots) {
                    // It has every chance to go before the commit.
                    var _ = withdrawal
                            .completeAsync(() -> send(WITHDRAW_PEAK), Thread::startVirtualThread)
                            .handle((_, _) -> true)
                            .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                            .join();
                }
            });
        }

        // On a machine that is slow enough it gives up its wait, and then stops.
        boolean isConfirmed = withdrawal
                .handle((outcome, _) -> outcome != null && outcome.conclusion() == Conclusion.CONFIRMED)
                .join();
        assertThat(player.charged())
                .containsExactlyInAnyOrderElementsOf(
                        isConfirmed ? List.of("north 40") : List.of("north 100", "north 40 lost"));
    }

    @Test
    void anEarlierChangeDoesNotOverrideABookThatHasNoCommitYet() {
        try (Arrival earlier = folder.arrive()) {
            var _ = player.during(Set.of(Fault.HELD, Fault.COMMIT), () -> send(new Request.Book(List.of())));

            assertThatThrownBy(() -> bids.send(RAISE, Consent.NONE, Progress.NONE, () -> earlier))
                    .isInstanceOfSatisfying(
                            NothingSent.class, e -> assertThat(e.isOvertaken()).isTrue());
        }
        player.deliver(1);
        assertThat(player.charged()).isEmpty();
    }

    @Test
    void putsThatReachTheTraderOutOfOrderAllCountInOrder() {
        List<Arrival> arrivals =
                IntStream.range(0, 20).mapToObj(_ -> folder.arrive()).toList();
        List<CompletableFuture<Saved>> answers = IntStream.range(0, 20)
                .map(i -> 19 - i)
                .mapToObj(i -> bids.put(
                        new Request.Puts(List.of(Put.bid(wish("", 1, 20 + i)))), Consent.NONE, () -> arrivals.get(i)))
                .toList();

        assertThat(Futures.join(Futures.all(answers))).allMatch(it -> it.conclusion() == Conclusion.CONFIRMED);
        assertThat(player.charged()).containsExactly("north 39");
    }

    @Test
    void aPutThatWasHeldUpIsRefusedUnlessItCanRead() {
        Request other = new Request.Puts(List.of(Put.bid(Wish.of("south", new Money(5_000), Optional.empty(), ""))));
        try (Arrival late = folder.arrive(Moment.now(), Duration.ofSeconds(2))) {
            assertThatThrownBy(() -> venue.weather.with(
                            Fault.UNLISTED, () -> Futures.join(bids.put(other, Consent.NONE, () -> late))))
                    .isInstanceOf(NothingSent.class)
                    .hasMessageContaining("held up");
        }
        assertThat(player.charged()).containsExactly("north 100");
    }

    @Test
    void moreThanOneForEachMillisecondEndOnlyOnceTheirDatesAreNear() {
        int count = 4_000;
        assertThat(Futures.join(bids.put(List.of(Put.bid(wish("", 1, 20))), Consent.NONE))
                        .conclusion())
                .isEqualTo(Conclusion.CONFIRMED);
        long startNs = Times.nowNs();
        var _ = Futures.join(Futures.all(IntStream.range(0, count)
                .mapToObj(i -> bids.put(List.of(Put.bid(wish("", 1, 20 + i % 300))), Consent.NONE))
                .toList()));

        // Each has raised the line's date by a millisecond at least.
        assertThat(Duration.ofNanos(Times.nowNs() - startNs)).isGreaterThan(Duration.ofMillis(count - 1_000));
    }

    private Outcome send(Request request) {
        return bids.send(request, Consent.NONE, Progress.NONE);
    }

    private static Wish wish(String reference, int line, int euros) {
        return Wish.of("north", new Money(100L * euros), Optional.empty(), reference)
                .onLine(String.valueOf(line));
    }
}
