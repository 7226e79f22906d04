package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Weather.Fault;
import gavel.client.Bidding;
import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Statement;
import gavel.client.trader.Trader;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.legacy.EarlierSealer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An account has set a large book, and then one of two rows. A folder that is made from its key then takes over. */
class StandbyTest {
    private static Venue venue;
    private static Player player;
    private static Player numbers;

    @BeforeAll
    static void setTwoBooks(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        player = new Player(
                venue,
                "hydro",
                10_000_000,
                Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS));
        numbers = new Player(venue, "numbers", 10_000, player.close());
        for (String rows : List.of("east,70\n".repeat(4_500), "north,50\nsouth,60")) {
            assertThat(player.run(player.home, "bid set " + venue.file("lot,amount\n" + rows))
                            .exit())
                    .isZero();
        }
    }

    @AfterAll
    static void stop() {
        venue.close();
    }

    @Test
    void itWithdrawsABidWithoutReadingTheSweptBookThoughAValidatorShowsNothing() throws IOException {
        Path standby = player.bareKey(player.home);
        assertThat(player.run(standby, Set.of(Fault.LIAR_BEHIND), List.of("bid", "withdraw", "north"))
                        .exit())
                .isZero();
        for (Path machine : List.of(standby, player.home)) {
            assertThat(Player.listed(player.run(machine, "bid list --json"), "state", "acknowledged"))
                    .containsExactly("south 60");
        }
        assertThat(rowsIn(standby, player)).isEqualTo(2);
    }

    @Test
    void aRowOfTheSweptBookThatItSendsAgainDoesNotComeBack() throws IOException {
        Path standby = player.bareKey(player.home);
        player.run(standby, "bid list");
        player.run(standby, "bid place east 70");
        assertThat(Player.listed(player.run(standby, "bid list --json"), "state", "acknowledged"))
                .contains("south 60")
                .doesNotContain("east 70");
    }

    @Test
    void itSendsABidWithoutReadingTheSweptBook() throws IOException {
        Path standby = player.bareKey(player.home);
        player.run(standby, "bid place south 60");
        assertThat(rowsIn(standby, player)).isEqualTo(2);
    }

    @Test
    void afterAPostponementItReadsOnlyTheLastBooksAndStillKnowsARepeat() throws IOException {
        Player wind = new Player(venue, "wind", 10_000_000, player.close().plusSeconds(600));
        for (String rows : List.of("south,80\n" + "east,70\n".repeat(4_500), "north,40", "north,50")) {
            assertThat(wind.run(wind.home, "bid set " + venue.file("lot,amount\n" + rows))
                            .exit())
                    .isZero();
        }
        wind.postpone(Player.LOTS);
        Path standby = wind.bareKey(wind.home);
        for (Path machine : List.of(standby, wind.home)) {
            assertThat(wind.run(machine, "bid again").exit()).as(wind::story).isZero();
            assertThat(wind.run(machine, "bid place south 80").err()).contains("nothing was sent", "withdrawn");
        }
        assertThat(Player.listed(wind.run(standby, "bid list --json"), "state", "acknowledged"))
                .containsExactly("north 50");
        assertLacksTheLargeBook(standby);
    }

    @Test
    @ExpectedToFail(
            value = "only the lot's swept rows can tell whether a new bid is a repeat",
            withExceptions = AssertionError.class)
    void itSendsABidWithoutReadingItsOwnLotsPast() throws IOException {
        Path standby = player.bareKey(player.home);
        player.run(standby, "bid place east 70");
        assertThat(rowsIn(standby, player)).isLessThan(4_500);
    }

    @ParameterizedTest
    @CsvSource({"north,17,17.0", "south,18.00,18", "east,0042,42"})
    void aWithdrawnBidDoesNotComeBackBecauseAProgramHasRespeltItsReference(String lot, String first, String second)
            throws IOException {
        numbers.run(numbers.home, "bid place " + lot + " 70 --reference " + first);
        assertThat(numbers.run(numbers.home, "bid withdraw " + first).exit()).isZero();
        Path standby = numbers.bareKey(numbers.home);

        var again = numbers.run(standby, "bid send " + venue.file("lot,amount,reference\n" + lot + ",70," + second));

        assertThat(again.exit()).isEqualTo(2);
        assertThat(again.err()).contains("column reference", '"' + first + '"');
        assertThat(numbers.run(standby, "bid place " + lot + " 70 --reference 17.5")
                        .exit())
                .isZero();
    }

    @Test
    void itSkipsABookThatWasNeverCommitted() throws IOException {
        Player solar = new Player(venue, "solar", 10_000_000, player.close());
        Path stopped = venue.file("lot,amount\n" + "east,70\n".repeat(4_500));
        solar.run(solar.home, Set.of(Fault.COMMIT, Fault.HELD), List.of("bid", "set", stopped.toString()));
        solar.run(solar.home, "bid set " + venue.file("lot,amount\nnorth,50"));
        Path standby = solar.bareKey(solar.home);

        assertThat(Player.listed(solar.run(standby, "bid list --json"), "state", "acknowledged"))
                .containsExactly("north 50");
        assertLacksTheLargeBook(standby);
    }

    @Test
    void afterTheSettlementItListsWhatWonWithoutReadingTheSweptBook(@TempDir Path folder) throws Exception {
        try (Venue own = new Venue(folder)) {
            Player tide = new Player(own, "tide", 10_000_000, player.close());
            for (String rows : List.of("east,70\n".repeat(4_500), "north,50")) {
                tide.run(tide.home, "bid set " + own.file("lot,amount\n" + rows));
            }
            tide.closeAll();
            Path standby = tide.bareKey(tide.home);

            for (int process = 0; process < 2; process++) {
                var list = tide.run(standby, "bid list --json");
                assertThat(list.exit()).as(tide::story).isZero();
                assertThat(Player.listed(list, "status", "won")).containsExactly("north 50");
            }
            assertLacksTheLargeBook(standby);
        }
    }

    @Test
    @ExpectedToFail(value = "validators leave out only the members of sets", withExceptions = AssertionError.class)
    void itSkipsAmountsThatWereReplacedOneByOne() throws IOException {
        Player peat = new Player(venue, "peat", 10_000, player.close());
        for (String command : List.of("bid place north 50", "bid replace north 60")) {
            peat.run(peat.home, command);
        }
        Path standby = peat.bareKey(peat.home);
        peat.run(standby, "bid list");
        assertThat(rowsIn(standby, peat)).isEqualTo(1);
    }

    @Test
    void itSkipsStoppedBooksThatNoLaterOneHasSwept() throws IOException {
        Player gas = new Player(venue, "gas", 10_000_000, player.close());
        gas.run(gas.home, "bid place north 50");
        for (String rows : List.of("east,70\n".repeat(4_500), "east,60")) {
            List<String> set =
                    List.of("bid", "set", venue.file("lot,amount\n" + rows).toString());
            gas.run(gas.home, Set.of(Fault.COMMIT, Fault.HELD), set);
        }
        venue.advanceTo(venue.weather.now().plusSeconds(60));
        Path standby = gas.bareKey(gas.home);
        assertThat(gas.run(standby, "bid withdraw north").exit()).as(gas::story).isZero();
        assertLacksTheLargeBook(standby);
    }

    @Test
    void itWithdrawsALotsBidOrEverythingWithoutReadingTheOtherSingleEntries() throws IOException {
        Player wave = new Player(venue, "wave", 10_000_000, player.close());
        wave.run(wave.home, "bid set " + venue.file("lot,amount\nnorth,50\nsouth,60"));
        wave.run(wave.home, "bid send " + venue.file("lot,amount\n" + "east,70\n".repeat(4_500)));
        wave.run(wave.home, "bid replace north 55");
        // What is dated from a second before a request on is always read.
        venue.advanceTo(venue.weather.now().plusSeconds(60));
        Path standby = wave.bareKey(wave.home);

        var one = wave.run(standby, Set.of(Fault.LIAR_BEHIND), List.of("bid", "withdraw", "north"));
        assertThat(one.exit()).as(wave::story).isZero();
        assertThat(one.out()).contains("55.00");
        assertThat(Player.listed(wave.run(wave.home, "bid list --json"), "state", "acknowledged"))
                .hasSize(4_501)
                .contains("south 60");

        assertThat(wave.run(standby, "bid set " + venue.file("lot,amount")).exit())
                .as(wave::story)
                .isZero();
        assertThat(Player.listed(wave.run(wave.home, "bid list --json"), "state", "acknowledged"))
                .isEmpty();
        assertLacksTheLargeBook(standby);
    }

    @Test
    void itNeedsNoRoundForEachSetThatAPlainBidMakesItRead(@TempDir Path folder) throws Exception {
        try (Venue own = new Venue(folder, Edition.V5)) {
            Player surf = new Player(own, "surf", 10_000_000, player.close());
            Bidding bidding =
                    own.client().bidding(surf.auction().id(), surf.auction().closeNs(), 0);
            Sealer.Bidder bidder =
                    new Sealer.Bidder(AccountFolder.open(surf.home).keys().getFirst(), 0);
            Sealer.Value plain = Sealer.Value.bid(
                    bidder, 1, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK, new Money(2_000), new Money(50_000));
            var _ = Futures.await(
                    bidding.send(new EarlierSealer(bidding.sealer()).plain(List.of(plain), new SecureRandom()))
                            .getFirst());
            for (int price = 50; price < 58; price++) {
                surf.run(surf.home, "bid set " + own.file("lot,amount\nsouth,60\nnorth," + price));
            }
            surf.run(surf.home, "bid send " + own.file("lot,amount\n" + "east,70\n".repeat(4_500)));
            own.weather.setsAskedFor.clear();

            var withdrawal = surf.run(surf.bareKey(surf.home), "bid withdraw north");

            assertThat(withdrawal.exit()).as(surf::story).isZero();
            assertThat(withdrawal.out()).contains("57.00 on north");
            assertThat(own.weather.setsAskedFor).hasSizeBetween(1, 4);
        }
    }

    @Test
    void aReferenceThatIsTheNameOfAnEmptyLotFindsItsBidOnlyWithItsOwnLot() throws IOException {
        Player hail = new Player(venue, "hail", 10_000_000, player.close());
        hail.run(
                hail.home,
                "bid send " + venue.file("lot,amount,reference\nsouth,60,north\n" + "east,70,\n".repeat(4_500)));
        venue.advanceTo(venue.weather.now().plusSeconds(60));

        Path standby = hail.bareKey(hail.home);
        assertThat(hail.run(standby, "bid withdraw north").exit())
                .as(hail::story)
                .isIn(1, 2);

        var withdrawal = hail.run(standby, "bid withdraw south --reference north");
        assertThat(withdrawal.exit()).as(hail::story).isZero();
        assertThat(withdrawal.out()).contains("60.00 on south");
    }

    @Test
    void aBookThatStopsForTheAllowanceSaysSo() {
        Player coal = new Player(venue, "coal", 10_000, player.close());
        List<String> set =
                List.of("bid", "set", venue.file("lot,amount\neast,70").toString());
        assertThat(coal.run(coal.home, Set.of(Fault.COMMIT, Fault.PAST_ALLOWANCE), set)
                        .err())
                .contains("commit has no receipt", "allowance");
    }

    private static void assertLacksTheLargeBook(Path machine) throws IOException {
        try (Stream<Path> files = Files.walk(machine)) {
            assertThat(files.mapToLong(file -> file.toFile().length()).sum())
                    .as("bytes, of which each row takes over 100")
                    .isLessThan(450_000);
        }
    }

    private static int rowsIn(Path machine, Player owner) {
        Statement stored = new Trader(venue.client(), AccountFolder.open(machine))
                .bids(owner.auction())
                .storedStatement();
        return stored.bids().size() + stored.earlier().size();
    }
}
