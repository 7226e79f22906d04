package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.Weather.Fault;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.clock.Moment;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Outcome.Verdict;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Plan;
import gavel.client.trader.Progress;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Slip;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.file.DurableFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program that keeps its {@link Bids}, as the desk does, while commands are given on another machine. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RunningProgramTest {
    /** Far more than two readings of the validators' time can differ by. */
    private static final Duration CLEARLY_LATER = Duration.ofSeconds(2);

    private Venue venue;
    private Player player;
    private Path other;
    private Bids bids;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
        player = new Player(venue, "hydro", 10_000, close);
        other = player.bareKey(player.home);
        bids = bidsGiven(Moment::now);
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFaultAfterTheSendingIsNoRefusal(boolean asBook) {
        List<Wish> wishes = List.of(wish("north", 200, 500));
        Path halfCopied = player.home.resolve("key-2.json");
        Outcome outcome = bids.send(
                asBook ? new Request.Book(wishes) : new Request.Place(wishes),
                Consent.NONE,
                (_, _) -> DurableFiles.write(halfCopied, new byte[0]));
        assertThat(outcome.rows()).extracting(Outcome.Row::verdict).containsExactly(Verdict.UNCONFIRMED);
        assertThat(outcome.caveats().doubt().orElseThrow()).contains("key-2.json");
    }

    @Test
    void itsListIsInDoubtWhileABookOfItsOwnMayYetCount() {
        place("north", 50, 500);
        List<Wish> book = List.of(wish("north", 200, 500));
        var _ = player.during(
                Set.of(Fault.HELD, Fault.COMMIT),
                () -> bids.send(new Request.Book(book), Consent.NONE, Progress.NONE, Duration.ofSeconds(5)));
        assertThat(bids.statement(Progress.NONE).caveats().doubt()).isPresent();

        bids.set(book, Consent.NONE, Progress.NONE);
        assertThat(bids.statement(Progress.NONE).caveats().doubt()).isEmpty();
    }

    @Test
    void itLearnsOfTheSettlement() {
        place("north", 200, 500);
        Bids idle = bidsGiven(Moment::now);
        assertThat(player.charged()).containsExactly("north 200");
        assertThat(bids.refresh(Progress.NONE)).extracting(OwnBid::describe).containsExactly("won");
        assertThatThrownBy(() -> idle.place(List.of(wish("south", 200, 500)), false, Progress.NONE))
                .hasMessageContaining("closed");
    }

    @Test
    void itCallsNoBidAcknowledgedAfterACancellation() {
        place("north", 200, 500);
        venue.ok("exchange", "cancel", player.auction().id(), "--reason", "Storm");
        assertThatThrownBy(() -> replace("north", 200)).hasMessageContaining("cancelled: Storm");
        assertThat(bids.refresh(Progress.NONE)).noneMatch(bid -> bid.state() == OwnBid.State.ACKNOWLEDGED);
        assertThatThrownBy(() -> place("south", 200, 500)).hasMessageContaining("cancelled: Storm");
    }

    @Test
    void itDoesNotDoubleABidThatWasPlacedSinceItLooked() {
        Request request = new Request.Place(List.of(wish("north", 200, 500), wish("south", 200, 500)));
        Plan preview = bids.plan(request, Consent.NONE);
        elsewhere("bid place north 200");
        elsewhere("bid place south 150");
        assertThatThrownBy(() -> bids.send(request, Consent.to(preview), Progress.NONE))
                .isInstanceOf(NothingSent.class)
                .hasMessageContaining("150.00");
        assertThat(place("north", 200, 500).repeats()).isOne();
        assertThat(player.charged()).containsExactly("north 200", "south 150");
    }

    @Test
    void itsBookEndsABidThatNoReadShowed() {
        bids.refresh(Progress.NONE);
        elsewhere("bid place south 190");
        List<Wish> book = List.of(wish("north", 50, 500));
        var _ = player.during(Set.of(Fault.UNLISTED), () -> bids.set(book, Consent.NONE, Progress.NONE));
        chargedOnly("north 50");
    }

    @Test
    void aBidFromAnOutageDoublesNone() {
        assertThat(bids.refresh(Progress.NONE)).isEmpty();
        elsewhere("bid place north 200");
        assertSendsNothing(Fault.OUTAGE, () -> place("north", 200, 500));
        assertThat(place("north", 200, 500).repeats()).isOne();
        chargedOnly("north 200");
    }

    @Test
    void aBidFromAnOutageUndoesNoChangeThatItNeverSaw() {
        bids.refresh(Progress.NONE);
        elsewhere("bid place north 190");
        elsewhere("bid replace north 50");
        assertSendsNothing(Fault.OUTAGE, () -> place("north", 190, 500));
        assertThatThrownBy(() -> place("north", 190, 500)).isInstanceOf(NothingSent.class);
        chargedOnly("north 50");
    }

    @Test
    void itsChangeFromAnOutageOverridesAnEarlierOneOnceItIsGivenAgain() {
        place("north", 100, 500);
        elsewhere("bid replace north 190");
        assertSendsNothing(Fault.OUTAGE, () -> replace("north", 50));
        assertThat(replace("north", 50).conclusion()).isEqualTo(Outcome.Conclusion.CONFIRMED);
        chargedOnly("north 50");
    }

    @Test
    void itsReplacementFromAnOutageRevivesNoWithdrawnBid() {
        place("north", 100, 500);
        elsewhere("bid withdraw north");
        assertSendsNothing(Fault.OUTAGE, () -> replace("north", 50));
        assertThatThrownBy(() -> replace("north", 50)).isInstanceOf(NothingSent.class);
        chargedOnly();
    }

    @Test
    void itsChangeFromAnOutageHitsNoNewBidOfAnotherMachine() {
        place("north", 100, 500);
        elsewhere("bid withdraw north");
        elsewhere("bid place north 70 --reference new");
        assertSendsNothing(Fault.OUTAGE, () -> replace("north", 190));
        chargedOnly("north 70");
    }

    @Test
    void aBidThatWasSealedBeforeAnOutageIsConfirmedByAResend() {
        Outcome held = player.during(Set.of(Fault.HELD), () -> place("north", 200, 500));
        assertThat(held.conclusion()).isEqualTo(Outcome.Conclusion.UNCONFIRMED);
        Bids restarted = bidsGiven(Moment::now);
        restarted.resend(Progress.NONE);
        assertThat(restarted.stored()).extracting(OwnBid::describe).containsExactly("acknowledged");
        assertThat(restarted.hasUnfinished()).isFalse();
    }

    @Test
    void itsBookLowersAnUnseenPriceThoughNoReadSucceedsBeforeTheClose() {
        place("north", 100, 500);
        player.run(other, Set.of(Fault.HELD), List.of("bid", "replace", "north", "190"));
        bids.refresh(Progress.NONE);
        assertThat(player.deliver(1)).isOne();
        assertSendsNothing(Fault.UNLISTED, () -> replace("north", 50));
        venue.advanceTo(player.close().minusSeconds(8));
        Outcome outcome = player.during(Set.of(Fault.UNLISTED), () -> {
            Outcome unread = bids.set(List.of(wish("north", 50, 500)), Consent.NONE, Progress.NONE);
            Futures.await(venue.client().reader().end(unread.auction().id()));
            return unread;
        });
        assertThat(outcome.conclusion()).isEqualTo(Outcome.Conclusion.UNCONFIRMED);
        chargedOnly("north 50");
    }

    @Test
    void aPreviewedWithdrawalTakesOutABidThatWasRepricedSince() {
        place("north", 100, 500);
        Plan preview = bids.plan(new Request.Withdraw(List.of(BidName.of("north"))), Consent.NONE);
        elsewhere("bid replace north 120");
        bids.withdraw(preview.steps().stream().map(Plan.Step::name).toList(), Progress.NONE);
        assertThat(player.charged()).isEmpty();
    }

    @Test
    void aChangeThatWasHeldUpDoesNotOverrideOneThatWasGivenAfterIt() {
        place("north", 100, 500);
        Bids heldUp = bidsGiven(byAClockAhead(Duration.ZERO));
        assertThat(player.run(player.home, "bid replace north 90").exit()).isZero();
        assertThatThrownBy(() -> heldUp.replace(List.of(repricing("north", 190)), Consent.NONE, Progress.NONE))
                .isInstanceOf(NothingSent.class);
        assertThat(player.charged()).containsExactly("north 90");
    }

    @Test
    void norOneThatAnotherMachineWasGivenAfterIt() throws InterruptedException {
        place("north", 100, 500);
        Bids heldUp = bidsGiven(byAClockAhead(Duration.ZERO));
        Thread.sleep(CLEARLY_LATER);
        elsewhere("bid withdraw north");
        elsewhere("bid place north 90");
        assertThatThrownBy(() -> heldUp.replace(List.of(repricing("north", 190)), Consent.NONE, Progress.NONE))
                .isInstanceOf(NothingSent.class);
        assertThat(player.charged()).containsExactly("north 90");
    }

    @Test
    void anEarlierChangeDoesNotPassForALaterOneWhenTheClockIsSetBack() throws InterruptedException {
        place("north", 100, 500);
        bidsGiven(byAClockAhead(CLEARLY_LATER.multipliedBy(2)))
                .replace(List.of(repricing("north", 190)), Consent.NONE, Progress.NONE);
        Thread.sleep(CLEARLY_LATER);
        Bids heldUp = bidsGiven(byAClockAhead(Duration.ZERO));
        Thread.sleep(CLEARLY_LATER);
        heldUp.replace(List.of(repricing("north", 50)), Consent.NONE, Progress.NONE);
        chargedOnly("north 50");
    }

    @Test
    void aChangeThatIsOnItsWayDoesNotPassForALaterOneWhenTheClockIsSetBack() throws InterruptedException {
        place("north", 100, 500);
        Supplier<Moment> byFastClock = byAClockAhead(CLEARLY_LATER);
        Bids first = bidsGiven(byFastClock);
        player.during(
                Set.of(Fault.HELD), () -> first.replace(List.of(repricing("north", 190)), Consent.NONE, Progress.NONE));
        Moment setBack = new Moment(byFastClock.get().wallNs() - 1_000_000, System.nanoTime());
        Bids heldUp = bidsGiven(() -> setBack);
        Thread.sleep(CLEARLY_LATER);
        heldUp.replace(List.of(repricing("north", 50)), Consent.NONE, Progress.NONE);
        chargedOnly("north 50");
    }

    @Test
    void itsBidReplacesAnEarlierOneThatArrivedBetweenItsReadAndItsWrite() {
        player.run(other, Set.of(Fault.HELD), List.of("bid", "place", "north", "100", "--reference", "first"));
        Outcome outcome = bids.place(List.of(wish("north", 50, 500)), Consent.NONE, (_, _) -> player.deliver(1));
        assertThat(outcome.conclusion()).isEqualTo(Outcome.Conclusion.CONFIRMED);
        assertThat(Player.listed(player.run(other, "bid list --json"), "state", "replaced"))
                .containsExactly("north 100");
        assertThat(player.charged()).containsExactly("north 50");
    }

    @Test
    void itCountsWhatAnotherMachineHasJustPutDownInAnotherAuctionAndSpendsACreditAtOnce() {
        String side = player.listSide();
        place("north", 200, 3_000);
        elsewhere("bid place west 200 --deposit 6000 --auction " + side);
        assertThatThrownBy(() -> place("south", 200, 3_000)).hasMessageContaining("1000.00 free");
        venue.ok("exchange", "credit", venue.file("account,amount\nhydro,2000"), "--reference", "more");
        place("south", 200, 3_000);
        assertThat(player.charged()).containsExactly("north 200", "south 200", "west 200");
    }

    @Test
    void threadsNeitherOverspendNorLeaveTwoAmountsStanding() {
        List<Boolean> placed = together(30, i -> {
            Wish wish = Wish.of("north", euros(20), Optional.empty(), "r" + i).onLine(String.valueOf(i + 1));
            try {
                return bids.place(List.of(wish), Consent.of(Slip.Kind.FURTHER), Progress.NONE)
                                .repeats()
                        == 0;
            } catch (NothingSent e) {
                assertThat(e).hasMessageContaining("0.00 free");
                return false;
            }
        });
        assertThat(placed).filteredOn(Boolean::booleanValue).hasSize(20);
        List<OwnBid> standing = bids.refresh(Progress.NONE);
        List<List<Outcome.Row>> changes = together(200, i -> {
            try {
                return replace(standing.get(i % 20).reference(), 100 + i).rows();
            } catch (NothingSent e) {
                assertThat(e).hasMessageContaining("changed while this waited");
                return List.of();
            }
        });
        assertThat(changes.stream().flatMap(List::stream))
                .extracting(Outcome.Row::verdict)
                .isSubsetOf(Verdict.DONE, Verdict.OVERRIDDEN);
        List<String> told = bids.refresh(Progress.NONE).stream()
                .map(bid -> "north " + bid.amount().orElseThrow().cents() / 100)
                .toList();
        assertThat(told).hasSize(20).doesNotContain("north 20");
        assertThat(player.charged()).map(bid -> bid.replace(" lost", "")).containsExactlyInAnyOrderElementsOf(told);
    }

    @Test
    void commandsThatSendOneFileFromOneFolderAtOncePlaceEachRowOnce() {
        String twins = venue.file("lot,amount\nnorth,20\nnorth,20\nnorth,30\n").toString();
        together(3, _ -> venue.ok("bid", "send", twins, "--account", player.home));
        assertThat(player.charged()).containsExactlyInAnyOrder("north 30", "north 20 lost", "north 20 lost");
    }

    /** Nor does a resend then find anything to send. */
    private void assertSendsNothing(Fault fault, Supplier<Outcome> request) {
        assertThatThrownBy(() -> player.during(Set.of(fault), request))
                .isInstanceOfSatisfying(
                        ClusterException.class, e -> assertThat(e.isRefusal()).isFalse())
                .hasMessageStartingWith("nothing was sent");
        assertThat(bids.hasUnfinished()).isFalse();
        player.resend(player.home);
    }

    private Bids bidsGiven(Supplier<Moment> given) {
        AccountFolder folder = AccountFolder.open(player.home);
        return new Trader(venue.newClient(), folder, () -> folder.arrive(given.get(), Duration.ZERO))
                .bids(player.auction());
    }

    private static Supplier<Moment> byAClockAhead(Duration ahead) {
        Moment now = Moment.now();
        return () -> new Moment(now.wallNs() + ahead.toNanos(), now.stopwatchNs());
    }

    private void chargedOnly(String... meant) {
        assertThat(player.charged()).as(player::story).containsExactly(meant);
    }

    private void elsewhere(String command) {
        assertThat(player.run(other, command).exit()).as(player::story).isZero();
    }

    private Outcome place(String lot, int amount, int deposit) {
        return bids.place(List.of(wish(lot, amount, deposit)), Consent.NONE, Progress.NONE);
    }

    private Outcome replace(String bid, int amount) {
        return bids.replace(List.of(repricing(bid, amount)), Consent.NONE, Progress.NONE);
    }

    private static Repricing repricing(String bid, int amount) {
        return new Repricing(BidName.of(bid), euros(amount), Optional.empty());
    }

    private static Wish wish(String lot, int amount, int deposit) {
        return Wish.of(lot, euros(amount), Optional.of(euros(deposit)), "");
    }

    private static Money euros(int amount) {
        return new Money(100L * amount);
    }

    private static <T> List<T> together(int threads, IntFunction<T> work) {
        return Futures.join(Futures.all(IntStream.range(0, threads)
                .mapToObj(i -> CompletableFuture.supplyAsync(() -> work.apply(i), Thread::startVirtualThread))
                .toList()));
    }
}
