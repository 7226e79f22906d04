package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Progress;
import gavel.client.trader.Request;
import gavel.client.trader.Trader;
import gavel.client.trader.Wish;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.legacy.EarlierSealer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A desk's commands on lots that are sold by the megawatt, with deposits and under a credit limit. */
class MegawattBidsTest {
    private static final String LOTS = """
            lot,reserve,quantity,minutes,delivery_start
            hour,1,100,60,2099-03-01T13:00+01:00
            quarter,1,10,15,2099-03-01T14:00+01:00
            whole,1,,,
            """;

    @TempDir
    Path folder;

    private Venue venue;
    private Path desk;
    private Instant close;

    @BeforeEach
    void start() throws Exception {
        venue = new Venue(folder);
        desk = venue.enrol("desk", 3_000);
        close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
    }

    @AfterEach
    void stop() {
        venue.close();
    }

    @Test
    void aSavedListIsSetOnlyIfItsLotsDeliverWhatItSays() {
        list("limit");
        gives(0, "bid place quarter 30 --quantity 7");
        String saved = gives(0, "bid list --csv").out();
        assertThat(saved).contains(",2099-03-01T14:00+01:00,15,");

        assertThat(gives(2, "bid set " + venue.file(saved.replace("+01:00,15,", "+01:00,240,")))
                        .err())
                .contains("row 2", "listed with minutes");
        assertThat(gives(2, "bid send " + venue.file(saved.replace("03-01T14", "02-28T14")))
                        .err())
                .contains("row 2", "listed with delivery_start");
        assertThat(gives(2, "bid replace --file " + venue.file(saved.replace("+01:00,15,", "+01:00,240,")))
                        .err())
                .contains("the lot is listed with minutes");
        gives(0, "bid set " + venue.file(saved));
        gives(0, "bid set " + venue.file(saved.replace("+01:00,15,", "+01:00,15.0,")));
        gives(0, "bid replace --file " + venue.file(saved));
    }

    @Test
    void aQuantityThatIsMissingMisplacedOrUncoveredStopsTheFile() {
        list("deposit");
        Path file = venue.file("""
                lot,amount,quantity,deposit
                hour,5,,500
                whole,5,3,500
                quarter,200.01,10,500
                hour,90071992547409,1000000,500
                quarter,200,10,500
                """);
        assertThat(gives(2, "bid send " + file).err())
                .contains(
                        "row 2, column quantity: hour is sold by the megawatt",
                        "row 3, column quantity: whole is sold whole")
                .contains("10 MW at 200.01 could cost 500.03", "could cost more than");
        assertThat(gives(2, "bid place quarter 200 --quantity 10 --deposit 500").err())
                .contains("--allow deposit");
        assertThat(gives(2, "bid place hour 5 --quantity 0 --deposit 500").err())
                .contains("1 to 1000000 whole MW");
        assertThat(gives(2, "bid set " + venue.file("lot,amount,quantity,minutes\nhour,5,1,15"))
                        .err())
                .contains("minutes");
        assertThat(gives(0, "bid list").out()).contains("0 bids");
    }

    @Test
    void aCurveIsCarriedOverAndAnotherQuantityIsAnotherBid() {
        list("deposit");
        gives(0, "bid place hour 5 --quantity 10 --deposit 500 --reference base");
        String step = "lot,amount,quantity,deposit,reference\nhour,5,20,500,";
        assertThat(gives(2, "bid send " + venue.file(step)).err()).contains("gavel bid set", "--line");
        gives(0, "bid send " + venue.file(step + "\nhour,5,10,500,base"));
        String third = "bid place hour 5 --quantity 30 --deposit 500";
        assertThat(gives(2, third).err()).contains("20 MW at 5.00", "--line");
        assertThat(gives(2, third + " --further").err()).contains("--line");
        assertThat(gives(2, third + " --reference top").err()).contains("both could win", "--further");
        gives(0, third + " --reference top --further");
        assertThat(gives(0, third + " --reference top").err()).contains("not placed twice");
        assertThat(gives(2, "bid replace base 6").err()).contains("needs a quantity");
        assertThat(gives(0, "bid replace base 5 --quantity 11").out()).contains("11 MW at 5.00 on hour");

        close = close.plusSeconds(60);
        venue.ok("exchange", "postpone", venue.file(LOTS), "--name", "day", "--close", close, "--reason", "Fog");
        useBareKey();
        gives(0, "bid again");
        assertThat(winnings()).contains("hour,,,2099-03-01T13:00+01:00,60,1.00,61,61,61.00");
    }

    @Test
    void aBookUnderALimitHasTheTallysExposureAndIsChargedToTheCent() {
        list("limit");
        assertThat(gives(2, "bid place whole 5 --deposit 9").err()).contains("carry no deposit");
        // At most 120 MW at 20.00 for an hour, 12 MW at 7.01 for a quarter, and the whole lot: 2400.00 + 21.03 +
        // 578.97.
        String book = "lot,amount,quantity,reference\nhour,30,70,a\nhour,20,50,b\nquarter,7.01,12,c\nwhole,";
        assertThat(gives(2, "bid set " + venue.file(book + "578.98,,d")).err())
                .contains("exposure would rise by 3000.01");
        gives(0, "bid set " + venue.file("lot,amount,quantity\nquarter,1000,12"));
        gives(0, "bid set " + venue.file(book + "578.97,,d"));
        assertThat(gives(2, "bid place quarter 7.01 --quantity 1 --reference e --further")
                        .err())
                .contains("0.00 free");
        assertThat(gives(0, "bid list").out()).contains("exposure is 3000.00").doesNotContain("deposit");
        assertThat(gives(0, "account show").out())
                .containsPattern("exposure +3000.00")
                .containsPattern("free +0.00");

        assertThat(winnings())
                .contains("60,20.00,120,100,2000.00,a; b,", "15,7.01,12,10,17.53,c,", "578.97,,,578.97,d,");
        assertThat(gives(0, "account winnings").out()).contains("owes 2596.50");
        assertThat(venue.charged("desk")).hasToString("2596.50");
        useBareKey();
        assertThat(gives(0, "bid list --csv").out()).contains("30.00,70,70,", "20.00,50,30,");
    }

    @Test
    void theExposureIsNotKnownBesideAnotherMachinesWriteOnlyBid() {
        list("limit");
        Client client = venue.client();
        Bids program = Trader.writeOnly(client, AccountFolder.open(desk))
                .bids(Futures.await(client.reader().auction("day")));
        Wish hidden = Wish.of("hour", new Money(2_900), Optional.empty(), "").withQuantity(100);
        assertThat(program.place(List.of(hidden), false, Progress.NONE)
                        .caveats()
                        .alerts())
                .isEmpty();
        assertThat(gives(0, "bid list").out()).contains("exposure is 2900.00");

        useBareKey();
        assertThat(gives(1, "bid list").out()).doesNotContain("exposure is");
        assertThat(gives(1, "account show").out()).containsPattern("free +not known");
        assertThat(gives(1, "bid place whole 500").err()).contains("exposure is not known");
        assertThat(program.statement(Progress.NONE).caveats().excess()).contains(new Money(40_000));
        gives(0, "bid withdraw hour");
        assertThat(gives(0, "account show --json").out()).contains("\"free\": \"2500.00\"");
    }

    @Test
    void aRepricedBookKeepsItsReferencesLinesAndItsTableCanBeSetAgain() {
        list("limit");
        String line = "(?s).*,b,[^\n]*,(\\w{32})\\s.*";
        String first = gives(0, "bid set --csv " + venue.file("lot,amount,quantity,reference\nhour,5,1,a\nhour,6,1,b"))
                .out();
        String table = gives(0, "bid set --csv " + venue.file("lot,amount,quantity,reference\nhour,7,1,b\nhour,8,1,a"))
                .out();
        assertThat(table.replaceAll(line, "$1")).hasSize(32).isEqualTo(first.replaceAll(line, "$1"));
        assertThat(gives(0, "bid set " + venue.file(table)).out()).contains("2 unchanged");
    }

    @Test
    void aRowThatGivesOnlyTheLineOfAReferenceKeepsThatReference() {
        list("limit");
        gives(0, "bid place hour 5 --quantity 1 --reference peak");
        String line = gives(0, "bid list").out().replaceAll("(?s).* (\\w{32})\\s.*", "$1");
        Path first = desk;
        useBareKey();
        gives(0, "bid set " + venue.file("lot,amount,quantity,line\nhour,6,1," + line));

        desk = first;
        assertThat(gives(0, "bid withdraw peak").out()).contains("1 MW at 6.00 on hour: withdrawn");
    }

    @Test
    void aBookThatIsCommittedAfterALaterOneIsToldSoAndNoneOfItStands() {
        list("limit");
        Client client = venue.client();
        Bids bids = new Trader(client, AccountFolder.open(desk))
                .bids(Futures.await(client.reader().auction("day")));
        useBareKey();
        List<Wish> first =
                List.of(Wish.of("hour", new Money(900), Optional.empty(), "").withQuantity(9));
        Progress meanwhile = (_, _) -> gives(0, "bid set " + venue.file("lot,amount,quantity\nquarter,5,4"));
        assertThat(bids.set(first, Consent.NONE, meanwhile).rows())
                .extracting(Outcome.Row::verdict)
                .containsExactly(Outcome.Verdict.OVERRIDDEN);
        assertThat(winnings()).contains("quarter").doesNotContain("hour");
    }

    @Test
    void aCommandThatSkipsEarlierBooksAnswersAsIfItHadReadThem() throws IOException {
        list("limit");
        String rows = "lot,amount,quantity,reference\nquarter,5,1,kept\n";
        String stamp = "(?s).*kept,acknowledged,([^,]+),.*";
        String first = gives(
                        0, "bid set --csv " + venue.file(rows + "quarter,6,1,gone\n" + "hour,0.01,1,\n".repeat(1_000)))
                .out()
                .replaceAll(stamp, "$1");
        for (int book = 0; book < 3; book++) {
            assertThat(gives(0, "bid set --csv " + venue.file(rows)).out().replaceAll(stamp, "$1"))
                    .isEqualTo(first);
        }
        try (Stream<Path> files = Files.walk(desk)) {
            assertThat(files).anyMatch(file -> file.endsWith("shortcut"));
        }
        assertThat(gives(2, "bid place quarter 6 --quantity 1 --reference gone").err())
                .contains("withdrawn");
        assertThat(gives(2, "bid replace gone 7 --quantity 1").err()).contains("was withdrawn");
        assertThat(gives(0, "bid list --csv").out()).contains("gone,withdrawn", first);
        assertThat(winnings()).contains("quarter").doesNotContain("hour");
    }

    /** Validators can time that. */
    @Test
    void earlierBooksAreReadFromTheDiskOnlyForARepeat() {
        list("limit");
        String rows = "lot,amount,quantity,reference,line\n";
        gives(
                0,
                "bid set "
                        + venue.file(rows + "quarter,6,1,gone,1\nquarter,7,1,,2\n" + "hour,0.01,1,,\n".repeat(1_000)));
        gives(0, "bid set " + venue.file(rows + "hour,5,1,,"));

        assertThat(Stream.of("6,1,gone,1", "6,1,,", "7,1,,2")).allMatch(this::readsEarlierBooksFor);
        assertThat(Stream.of("6,1,gone,", "6,1,other,", "6,1,other,1", "7,1,,", "7,1,,3", "8,1,,"))
                .noneMatch(this::readsEarlierBooksFor);
    }

    private boolean readsEarlierBooksFor(String row) {
        byte[] file = ("lot,amount,quantity,reference,line\nquarter," + row).getBytes(StandardCharsets.UTF_8);
        Bids bids = new Trader(venue.client(), AccountFolder.open(desk))
                .bids(Futures.await(venue.client().reader().auction("day")))
                .recent();
        var _ = bids.plan(new Request.Place(Wish.FILE.read("bids.csv", file).rows()), Consent.NONE);
        return bids.storedStatement().bids().size() > 1_000;
    }

    @Test
    void aCommandThatSkipsEarlierBooksKnowsThatOneEndedAPlainBid() throws Exception {
        venue.close();
        venue = new Venue(folder.resolve("earlier"), Edition.V5);
        desk = venue.enrol("desk", 3_000);
        list("limit");
        Client client = venue.client();
        AuctionInfo day = Futures.await(client.reader().auction("day"));
        int shard = client.cluster().shardOf("desk");
        Bidding bidding = client.bidding(day.id(), day.closeNs(), shard);
        Sealer.Bidder bidder = new Sealer.Bidder(AccountFolder.open(desk).keys().getFirst(), shard);
        Sealer.Value plain = Sealer.Value.bid(
                bidder, 2, Line.FIRST, Revision.EARLIEST, Entries.NO_MARK, new Money(20_000), Money.ZERO);
        var _ = Futures.await(
                bidding.send(new EarlierSealer(bidding.sealer()).plain(List.of(plain), new SecureRandom()))
                        .getFirst());
        gives(0, "bid set " + venue.file("lot,amount,quantity\n" + "hour,0.01,1\n".repeat(1_000)));
        gives(0, "bid set " + venue.file("lot,amount,quantity\nhour,0.01,1\n"));
        gives(0, "bid place whole 50");
        assertThat(winnings()).contains("50.00").doesNotContain("200.00");
    }

    private void list(String collateral) {
        venue.ok("exchange", "list", venue.file(LOTS), "--name", "day", "--close", close, "--collateral", collateral);
    }

    private void useBareKey() {
        Path bare = venue.path("bare");
        venue.ok("account", "create", "desk", "--dir", bare, "--from-key", desk.resolve("key-1.json"));
        desk = bare;
    }

    private String winnings() {
        venue.advanceTo(close);
        gives(0, "auction results --wait");
        return gives(0, "account winnings --csv").out();
    }

    private Ran gives(int exit, String command) {
        Ran ran = venue.run(Map.of("--account", desk, "--auction", "day"), List.of(command.split(" ")));
        assertThat(ran.exit()).as("%s: %s", command, ran).isEqualTo(exit);
        return ran;
    }
}
