package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.client.read.Watch;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Put;
import gavel.client.trader.Request;
import gavel.client.trader.Slip;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.protocol.roll.Extract;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a trader asks of real validators once one's extract takes the place of a quorum's answers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExtractsTest {
    private final Semaphore changes = new Semaphore(0);
    private Venue venue;
    private Player player;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
        player = new Player(venue, "hydro", 10_000, close);
        assertThat(player.run(player.home, "bid place north 20").exit()).isZero();
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @Test
    void aColdCommandAsksOnlyForExtracts() {
        venue.weather.asked.clear();
        assertThat(player.run(player.home, "bid place south 30").exit()).isZero();

        assertThat(asked()).containsOnly("roll", "entries");
        assertThat(player.charged()).containsExactlyInAnyOrder("north 20", "south 30");
    }

    @Test
    void inTheRushACommandDoesNotAskForTheReceiptOfOneThatOverlapsIt() {
        Player late =
                new Player(venue, "wind", 10_000, Instant.now().plusSeconds(100).truncatedTo(ChronoUnit.SECONDS));
        assertThat(late.run(late.home, "bid place north 20").exit()).isZero();
        var _ = late.run(late.home, Set.of(Weather.Fault.HELD), List.of("bid", "place", "south", "30"));
        venue.weather.asked.clear();

        assertThat(late.run(late.home, "bid place east 40").exit()).isZero();
        assertThat(asked()).containsOnly("roll", "entries");
    }

    @Test
    void aFolderThatLacksMoreThanAnExtractHasFindsItAllAndThenGoesByExtracts() throws Exception {
        Bids main = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
        List<Wish> rows = largeBook();
        Futures.join(main.putBook(rows, Consent.of(Slip.Kind.values())));
        Bids standby =
                new Trader(venue.newClient(), AccountFolder.open(player.bareKey(player.home))).bids(player.auction());
        assertThat(standby.refresh(Progress.NONE)).hasSize(1 + rows.size());

        venue.weather.asked.clear();
        assertThat(standby.refresh(Progress.NONE)).hasSize(1 + rows.size());
        assertThat(asked()).containsOnly("roll");
    }

    @Test
    void aLargeBookIsReadBackWithoutASearch() {
        Bids bids = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
        venue.weather.asked.clear();
        Outcome outcome = bids.send(new Request.Book(largeBook()), Consent.of(Slip.Kind.values()), Progress.NONE);

        assertThat(outcome.conclusion()).isEqualTo(Outcome.Conclusion.CONFIRMED);
        assertThat(asked()).doesNotContain("account-entries");
    }

    @Test
    void aWatchShowsAnotherMachinesBidAndACancellationForOneRequest() throws Exception {
        Trader standby = new Trader(venue.newClient(), AccountFolder.open(player.bareKey(player.home)));
        Bids bids = standby.bids(player.auction());
        venue.weather.asked.clear();
        try (Watch watch = standby.watch(true, changes::release)) {
            await(() -> bids.stored().size() == 1);

            assertThat(player.run(player.home, "bid place south 30").exit()).isZero();
            long placedNs = Times.nowNs();
            await(() -> bids.stored().size() == 2);
            while (watch.current().map(Extract::throughNs).orElse(0L) < placedNs) {
                Thread.sleep(50);
            }
            assertThat(bids.storedStatement().conclusion()).isEqualTo(Outcome.Conclusion.CONFIRMED);

            venue.ok("exchange", "cancel", player.auction().name(), "--reason", "storm");
            await(() -> standby.knownAuctions().getLast().stage() == Stage.CANCELLED);
            assertThat(asked()).containsOnlyOnce("watch").doesNotContain("account-entries");
        }
    }

    @Test
    void aWatchedFolderNeedsNoSearchAfterTheSettlement() throws Exception {
        Player late =
                new Player(venue, "wind", 10_000, Instant.now().plusSeconds(15).truncatedTo(ChronoUnit.SECONDS));
        Trader standby = new Trader(venue.newClient(), AccountFolder.open(late.bareKey(late.home)));
        AuctionInfo auction = late.auction();
        Bids bids = standby.bids(auction);
        Trader sender = new Trader(venue.newClient(), AccountFolder.open(late.home));
        Bids main = sender.bids(auction);
        var _ = main.place(List.of(Wish.of("north", new Money(100), Optional.empty(), "")), true, Progress.NONE);
        CountDownLatch ended = new CountDownLatch(2);
        try (Watch _ = watchUntilTheEnd(standby, ended);
                Watch _ = watchUntilTheEnd(sender, ended)) {
            await(() -> bids.stored().size() == 1);
            Thread.sleep(Duration.ofNanos(auction.closeNs() - Times.nowNs()).minusSeconds(3));
            venue.weather.asked.clear();
            Futures.join(
                    main.put(largeBook().stream().limit(2).map(Put::bid).toList(), Consent.of(Slip.Kind.values())));
            ended.await();

            for (Bids each : List.of(bids, main)) {
                assertThat(each.refresh(Progress.NONE))
                        .filteredOn(bid -> bid.lot().equals("east"))
                        .hasSize(2);
            }
            assertThat(asked()).contains("fates").doesNotContain("account-entries");
        }
    }

    @Test
    void norDoesOneWhoseWatchBeginsAnewJustAfterIt() throws Exception {
        Player late =
                new Player(venue, "wind", 10_000, Instant.now().plusSeconds(15).truncatedTo(ChronoUnit.SECONDS));
        Trader standby = new Trader(venue.newClient(), AccountFolder.open(late.bareKey(late.home)));
        Bids bids = standby.bids(late.auction());
        assertThat(bids.refresh(Progress.NONE)).isEmpty();
        assertThat(late.run(late.home, "bid place north 20").exit()).isZero();
        Futures.join(venue.newClient().reader().end(late.auction().id()));
        venue.weather.asked.clear();

        CountDownLatch ended = new CountDownLatch(1);
        try (Watch _ = watchUntilTheEnd(standby, ended)) {
            ended.await();
            assertThat(bids.refresh(Progress.NONE)).hasSize(1);
        }
        assertThat(asked()).doesNotContain("account-entries");
    }

    private Watch watchUntilTheEnd(Trader trader, CountDownLatch ended) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        return trader.watch(true, () -> {
            changes.release();
            if (trader.knownAuctions().getFirst().hasEnded() && !hasEnded.getAndSet(true)) {
                ended.countDown();
            }
        });
    }

    @Test
    void aThiefSeesNothingAfterTheRevocation() throws Exception {
        Trader thief = new Trader(venue.newClient(), AccountFolder.open(player.bareKey(player.home)));
        Bids bids = thief.bids(player.auction());
        try (Watch _ = thief.watch(true, changes::release)) {
            await(() -> bids.stored().size() == 1);

            String key = Venue.json(venue.ok("account", "new-key", "--account", player.home, "--json"))
                    .get("key")
                    .asText();
            venue.ok("exchange", "change-key", player.name, key, "--revoke");
            assertThat(player.run(player.home, "bid place south 30").exit()).isZero();

            await(() -> bids.storedStatement().caveats().toString().contains("revoked"));
            assertThat(bids.stored()).extracting(OwnBid::lot).containsExactly("north");
        }
    }

    private static List<Wish> largeBook() {
        return IntStream.range(0, 1_500)
                .mapToObj(i -> Wish.of("east", new Money(100), Optional.of(new Money(300)), "")
                        .onLine("" + (i + 1)))
                .toList();
    }

    private void await(BooleanSupplier condition) throws InterruptedException {
        do {
            assertThat(changes.tryAcquire(30, TimeUnit.SECONDS)).as("a change").isTrue();
        } while (!condition.getAsBoolean());
    }

    /** The last word of each request's path, but for the proofs of connections. */
    private List<String> asked() {
        return venue.weather.asked.stream()
                .map(path -> path.replaceFirst("[?].*", "").replaceFirst(".*/", ""))
                .filter(word -> !word.equals("connection"))
                .toList();
    }
}
