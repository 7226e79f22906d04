package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.Market.Ran;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Caveats;
import gavel.client.trader.Consent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Outcome.Conclusion;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Progress;
import gavel.client.trader.Put;
import gavel.client.trader.Saved;
import gavel.client.trader.Saved.Verdict;
import gavel.client.trader.Statement;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the oracle cannot show of {@link Bids#put}: its requests, many at once, funds, and a clock that stood still. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DirectInstructionsTest {
    private Venue venue;
    private Player player;
    private Bids bids;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
        player = new Player(venue, "hydro", 10_000, close);
        bids = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @Test
    void onceItHasTheTimeItSendsOnlyItsEntries() {
        assertSaved(put(bid("north", 1, 20)));
        venue.weather.asked.clear();

        assertSaved(put(bid("north", 1, 30), bid("south", 2, 40)));
        assertSaved(bids.putBook(List.of(wish("north", 1, 50), wish("south", 1, 60)), Consent.NONE));
        assertSaved(put(Put.withdrawal("north", "1")));

        assertThat(venue.weather.asked)
                .filteredOn(path -> !path.startsWith("/v1/connection"))
                .allMatch(path -> path.matches(".*/(entries|receipts)([?].*)?"));
        assertThat(player.charged()).containsExactly("south 60");
    }

    @Test
    void inTheRushAnOldTimeWillDo() throws Exception {
        Player late =
                new Player(venue, "late", 10_000, Instant.now().plusSeconds(100).truncatedTo(ChronoUnit.SECONDS));
        Bids rushed = new Trader(venue.newClient(), AccountFolder.open(late.home)).bids(late.auction());
        assertSaved(rushed.put(List.of(bid("north", 1, 20)), Consent.NONE));
        Thread.sleep(Duration.ofSeconds(16));
        venue.weather.asked.clear();

        assertSaved(rushed.put(List.of(bid("north", 1, 30)), Consent.NONE));
        assertThat(venue.weather.asked).noneMatch(path -> path.matches("/v1/(roll|status|accounts).*"));
        assertThat(rushed.refresh(Progress.NONE))
                .extracting(OwnBid::amount)
                .containsExactly(Optional.of(new Money(3_000)));
    }

    @Test
    void ofManyOnTheirWayTheLastForEachLineStands() {
        Stream<CompletableFuture<Saved>> early = IntStream.range(0, 300)
                .mapToObj(i -> i % 7 == 0 ? put(Put.withdrawal("south", "")) : put(bid("south", 1 + i % 3, 500 - i)));
        List<CompletableFuture<Saved>> all = Stream.concat(
                        early.toList().stream(),
                        Stream.of(
                                bids.putBook(List.of(wish("north", 1, 390), wish("east", 1, 70)), Consent.NONE),
                                put(bid("north", 1, 30)),
                                put(bid("south", 2, 20))))
                .toList();

        all.forEach(DirectInstructionsTest::assertSaved);
        assertThat(player.charged()).containsExactlyInAnyOrder("north 30", "south 20", "east 70");
    }

    @Test
    void changesOfOneLineThatAreSealedTogetherKeepTheirOrder() {
        List<CompletableFuture<Saved>> all = IntStream.range(0, 600)
                .mapToObj(i -> {
                    String lot = List.of("north", "south", "east").get(i / 200);
                    return i % 7 == 0 ? put(Put.withdrawal(lot, "1")) : put(bid(lot, 1, 220 - i % 200));
                })
                .toList();

        all.forEach(DirectInstructionsTest::assertSaved);
        assertThat(player.charged()).containsExactlyInAnyOrder("north 21", "east 21");
    }

    @Test
    void thoseThatShareAWriteCannotSpendTheSameFunds() {
        List<CompletableFuture<Boolean>> saved = IntStream.rangeClosed(1, 30)
                .mapToObj(line -> put(bid("south", line, 20)).handle((it, failure) -> {
                    assertThat(it == null ? failure instanceof NothingSent : it.conclusion() == Conclusion.CONFIRMED)
                            .isTrue();
                    return it != null;
                }))
                .toList();

        assertThat(Futures.join(Futures.all(saved)))
                .isEqualTo(IntStream.range(0, 30).mapToObj(i -> i < 20).toList());
    }

    @Test
    void underACreditLimitACommandKnowsWhatAnotherMachineHasSpent() throws Exception {
        relistUnderALimit();
        Path other = player.bareKey(player.home);
        assertThat(player.run(player.home, "bid put north 10").exit()).isZero();
        assertThat(player.run(other, "bid put south 7000").exit()).isZero();

        assertThat(player.run(player.home, "bid put north 6000").err()).contains("the exposure would rise");
        assertThat(player.run(player.home, "bid put north 20").err()).contains("the account's bids as of");
    }

    @Test
    void underACreditLimitAProgramComesToKnowItAndSaysAsOfWhen() throws Exception {
        relistUnderALimit();
        Bids running = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
        assertSaved(running.put(List.of(bid("north", 1, 6_000)), Consent.NONE));
        Path other = player.bareKey(player.home);
        assertThat(player.run(other, "bid put south 3000").exit()).isZero();
        long spentNs = Times.nowNs();

        while (Futures.join(running.put(List.of(bid("north", 1, 6_000)), Consent.NONE))
                        .fundsAsOfNs()
                        .orElseThrow()
                < spentNs) {
            Thread.sleep(500);
        }
        assertThatThrownBy(() -> Futures.join(running.put(List.of(bid("north", 1, 8_000)), Consent.NONE)))
                .hasMessageContaining("the exposure would rise");
    }

    @Test
    void aRowWithNoReceiptAndNoReasonIsToldThatAnotherMachineHasSpentTheFunds() throws Exception {
        assertSaved(put(bid("north", 1, 20)));
        assertThat(player.run(player.bareKey(player.home), "bid put south 30 --deposit 9400")
                        .exit())
                .isZero();

        Saved saved = player.during(Set.of(Weather.Fault.HELD), () -> Futures.join(put(bid("east", 1, 20))));
        assertThat(saved.alerts()).containsExactly(Caveats.overdraft(new Money(40_000)));
    }

    @Test
    void aFolderThatCannotReadAnotherMachinesAmountsClaimsNothingOfTheFunds() throws Exception {
        relistUnderALimit();
        Path other = player.bareKey(player.home);
        venue.ok("account", "new-key", "--account", player.home);
        assertThat(player.run(player.home, "bid place south 9000").exit()).isZero();

        Ran put = player.run(other, "bid put north 5000");
        assertThat(put.exit()).isEqualTo(1);
        assertThat(put.err()).contains("exposure is not known").doesNotContain("as of");
    }

    @Test
    void norDoesOneThatIsFarBehindInThisAuctionOrAnother() throws Exception {
        String side = player.listSide();
        relistUnderALimit();
        Bids inSide = new Trader(venue.newClient(), AccountFolder.open(player.home))
                .bids(Futures.await(venue.client().reader().auction(side)));
        List<Put> withdrawals = IntStream.rangeClosed(1, 4_200)
                .mapToObj(line -> Put.withdrawal("west", "" + line))
                .toList();
        assertSaved(inSide.put(withdrawals, Consent.NONE));
        assertThat(player.run(player.bareKey(player.home), "bid put north 50").err())
                .doesNotContain("as of");

        assertSaved(new Trader(venue.newClient(), AccountFolder.open(player.home))
                .bids(player.auction())
                .put(
                        IntStream.rangeClosed(1, 4_200)
                                .mapToObj(line -> Put.bid(wish("south", line, 2)))
                                .toList(),
                        Consent.NONE));
        venue.ok("exchange", "cancel", side, "--reason", "Fog");
        Path other = player.bareKey(player.home);
        assertThat(player.run(other, "bid withdraw north").exit())
                .as(player::story)
                .isZero();
        assertThat(player.run(other, "bid put north 50").err()).doesNotContain("as of");
    }

    @Test
    void itNamesAnOutboxThatCannotBeRead() throws Exception {
        assertSaved(put(bid("north", 1, 20)));
        Path outbox = player.home
                .resolve("auctions")
                .resolve(player.auction().id().toString())
                .resolve("outbox");
        player.postpone(Player.LOTS);
        Files.delete(outbox);
        Files.createSymbolicLink(outbox, outbox);

        Ran put = player.run(player.home, "bid put north 30");
        assertThat(put.exit()).isEqualTo(1);
        assertThat(put.err()).contains(outbox + " cannot be read");
    }

    @Test
    void aProgramOfBooksTurnsToItsNewKeyAfterARefusal() throws Exception {
        venue.ok("account", "new-key", "--account", player.home);
        List<Wish> book = List.of(wish("north", 1, 50));
        assertSaved(bids.putBook(book, Consent.NONE));
        venue.ok(
                "exchange",
                "change-key",
                player.name,
                AccountFolder.open(player.home).keys().getFirst().verifyingKey(),
                "--revoke");
        venue.weather.asked.clear();

        assertThatThrownBy(() -> Futures.join(bids.putBook(book, Consent.NONE))).hasMessageContaining("revoked");
        Eventually.eventually(() -> assertThat(venue.weather.asked).anyMatch(path -> path.startsWith("/v1/roll")));
        Eventually.eventually(() -> assertThatCode(() -> assertSaved(bids.putBook(book, Consent.NONE)))
                .doesNotThrowAnyException());
        assertThat(player.charged()).containsExactly("north 50");
    }

    @Test
    void aBooksRowOnALotThatIsWithdrawnMeanwhileIsToldSo() {
        Outcome outcome = bids.set(
                List.of(wish("north", 1, 50), wish("south", 1, 60)),
                Consent.NONE,
                (_, _) -> venue.ok("exchange", "withdraw-lots", player.auction().id(), "south"));

        assertThat(outcome.rows())
                .map(Outcome.Row::why)
                .containsExactly(Optional.empty(), Optional.of("the exchange withdrew its lot"));
        assertThat(outcome.bids()).map(OwnBid::lot).containsExactly("north", "south");
    }

    @Test
    void oneThatStopsForFundsIsNotLeftToBeTriedAgainIfItsReadFails() {
        assertSaved(put(bid("north", 1, 20)));
        Put[] rows = IntStream.rangeClosed(1, 20)
                .mapToObj(line -> bid("south", line, 20))
                .toArray(Put[]::new);

        assertThat(player.during(
                        Set.of(Weather.Fault.UNLISTED),
                        () -> put(rows).handle((_, failure) -> failure).join()))
                .isInstanceOf(NothingSent.class);
    }

    private void relistUnderALimit() {
        Instant later = player.close().plus(Duration.ofHours(1));
        venue.ok("exchange", "cancel", player.auction().id(), "--reason", "Fog");
        Path lots = venue.file("lot,reserve\nnorth,1\nsouth,1");
        venue.ok("exchange", "list", lots, "--name", player.name, "--close", later, "--collateral", "limit");
    }

    @Test
    void afterBothOfTheMachinesClocksStoodStillItIsUnconfirmedAndItsRepeatStands() throws Exception {
        assertSaved(put(bid("north", 1, 20)));
        venue.weather.advanceClocks(Duration.ofMinutes(1));
        assertThat(player.run(player.bareKey(player.home), "bid replace north 300")
                        .exit())
                .isZero();

        assertThat(Futures.join(put(bid("north", 1, 30))).rows())
                .extracting(Saved.Row::verdict)
                .containsExactly(Verdict.UNCONFIRMED);
        assertSaved(put(bid("north", 1, 30)));
        assertThat(player.charged()).containsExactly("north 30");
    }

    @Test
    void aMistakeStopsOnlyItsOwnInstruction() {
        CompletableFuture<Saved> before = put(bid("north", 1, 20));
        CompletableFuture<Saved> wrong = put(bid("south", 1, 20), bid("north", 2, 450));
        CompletableFuture<Saved> after = put(bid("east", 1, 20));

        assertThatThrownBy(() -> Futures.join(wrong))
                .isInstanceOf(NothingSent.class)
                .hasMessageContaining("range");
        assertSaved(before);
        assertSaved(after);
        assertThat(bids.refresh(Progress.NONE)).hasSize(2);
    }

    @Test
    void aNewProcessSkipsReplacedAmountsAndStillKnowsAStaleRowAndARank() throws Exception {
        assertSaved(put(bid("south", 1, 77)));
        OwnBid first = bids.stored().getFirst();
        assertSaved(put(bid("south", 1, 77)));
        IntStream.range(0, 1_500)
                .mapToObj(i -> put(bid("north", 1 + i % 2, 10 + i / 4)))
                .toList()
                .forEach(DirectInstructionsTest::assertSaved);
        bids.tidy();

        Bids next = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
        Statement recent = next.recent().storedStatement();
        assertThat(recent.earlier()).hasSizeLessThan(600);
        assertThat(recent.bids()).isEqualTo(bids.stored());
        assertThat(recent.bids()).extracting(OwnBid::rank).contains(first.rank());
        assertThatThrownBy(() -> next.place(List.of(wish("north", 2, 11)), Consent.NONE, Progress.NONE))
                .hasMessageContaining("given before");
        assertThat(next.statement(Progress.NONE).earlier()).hasSize(1_499);

        player.postpone(Player.LOTS);
        Bids later = new Trader(venue.newClient(), AccountFolder.open(player.home)).bids(player.auction());
        assertThatThrownBy(() -> later.place(List.of(wish("north", 2, 11)), Consent.NONE, Progress.NONE))
                .hasMessageContaining("given before");
    }

    @Test
    void oneThatMeetsAPostponementIsToldThatItWaitsAndIsPlacedAgain() {
        assertSaved(put(bid("north", 1, 100), bid("south", 1, 110), bid("east", 1, 120)));
        player.postpone(Player.LOTS);

        Saved cutOff = Futures.join(put(bid("north", 1, 50), Put.withdrawal("south", "1")));

        assertThat(player.run(player.home, "bid again").exit())
                .as(player::story)
                .isZero();
        assertThat(player.charged()).containsExactlyInAnyOrder("north 50", "east 120");
        assertThat(cutOff.conclusion()).isEqualTo(Conclusion.NEEDS_ATTENTION);
        assertThat(cutOff.rows()).hasSize(2).allSatisfy(row -> {
            assertThat(row.verdict()).isEqualTo(Verdict.WAITING);
            assertThat(row.why().orElseThrow()).contains("bid again");
        });
    }

    @Test
    void aBookThatMeetsAPostponementKeepsTheOldBidsFromBeingPlacedAgain() {
        assertSaved(bids.putBook(List.of(wish("north", 1, 390)), Consent.NONE));
        player.postpone(Player.LOTS);
        assertThatThrownBy(() -> Futures.join(bids.putBook(List.of(wish("north", 1, 50)), Consent.NONE)))
                .hasMessageContaining("cancelled");

        assertThat(player.run(player.home, "bid again").err()).contains("north: set your book");
        assertThat(player.charged()).isEmpty();
    }

    private static void assertSaved(CompletableFuture<Saved> answer) {
        Saved saved = Futures.join(answer);
        assertThat(saved.conclusion()).as(saved::toString).isEqualTo(Conclusion.CONFIRMED);
        assertThat(saved.rows()).isNotEmpty().allMatch(row -> row.receipt().isPresent());
    }

    private CompletableFuture<Saved> put(Put... rows) {
        return bids.put(List.of(rows), Consent.NONE);
    }

    private static Put bid(String lot, int line, int euros) {
        return Put.bid(wish(lot, line, euros));
    }

    private static Wish wish(String lot, int line, int euros) {
        return Wish.of(lot, new Money(100L * euros), Optional.empty(), "").onLine(String.valueOf(line));
    }
}
