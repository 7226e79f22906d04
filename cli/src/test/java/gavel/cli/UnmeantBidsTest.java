package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.client.Futures;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An account has 10,000 euros under a credit limit and no rival, so each megawatt that it wins costs one euro. */
class UnmeantBidsTest {
    private final Instant close = Instant.now().plusSeconds(3_600).truncatedTo(ChronoUnit.SECONDS);
    private Venue venue;
    private Path home;

    @BeforeEach
    void listTheDay(@TempDir Path folder) throws Exception {
        venue = new Venue(folder);
        home = venue.enrol("hydro", 10_000);
        list("day", close);
    }

    @AfterEach
    void stopTheCluster() {
        venue.close();
    }

    @Test
    void aSlotNeverNamesTheStepThatALaterBookPutOnItsLine() {
        give(home, "bid set " + curve("DE,30,70,"));
        String slot =
                Venue.json(give(home, "bid list --json").out()).at("/0/slot").asText();
        give(home, "bid set " + curve("DE,90,5,", "DE,31,70,"));
        Ran bySlot = give(home, "bid withdraw " + slot);
        assertThat(bySlot.exit()).isEqualTo(Exit.BAD_INPUT.code());
        assertThat(bySlot.err()).contains("slot", "--line");
        give(home, "bid withdraw DE --line 2");
        assertThat(megawattsWon()).isEqualTo(5);
    }

    @Test
    void aLoweringWithNoReceiptFreesNoCreditForAFurtherStep() {
        give(home, "bid set " + curve("DE,90,100,base"));
        venue.weather.with(Weather.Fault.HELD, () -> give(home, "bid replace base 90 --quantity 10"));
        give(home, "bid place DE 95 --quantity 80 --reference peak --further");
        assertThat(megawattsWon()).isIn(90L, 100L);
    }

    @Test
    void aDelayedBookDoesNotDoubleAStepThatWasRepricedAfterIt() throws IOException {
        Path other = Market.copy(home);
        give(home, "bid send " + curve("DE,20,70,base", "DE,30,50,peak"));
        Queue<Weather.Held> held = new ConcurrentLinkedQueue<>();
        Path book = curve("DE,31,50,peak", "DE,21,70,base");
        venue.weather.with(
                Set.of(Weather.Fault.HELD, Weather.Fault.COMMIT), held::addAll, () -> give(other, "bid set " + book));
        give(home, "bid replace peak 25 --quantity 40");
        var commit = venue.client()
                .bidding(day().id(), day().closeNs(), 0)
                .send(held.element().entry());
        assertThat(Futures.await(commit.getFirst()).rank()).isPresent();
        assertThat(megawattsWon()).isEqualTo(110);
    }

    @Test
    void aRunningProgramSendsNothingThatAFailedSyncTookOutOfTheOutbox() throws IOException {
        give(home, "bid set " + curve("DE,20,10,base"));
        Path writer = Market.copy(home);
        venue.weather.with(Weather.Fault.HELD, () -> give(writer, "bid replace base 20 --quantity 400"));
        String outbox = "auctions/" + day().id() + "/outbox";
        byte[] synced = Files.readAllBytes(home.resolve(outbox));
        Bids running = bids(home);

        // What the file holds while another process's sync is under way, and once that has failed.
        Files.write(home.resolve(outbox), Files.readAllBytes(writer.resolve(outbox)));
        var _ = running.hasUnfinished();
        Files.write(home.resolve(outbox), synced);

        running.resend(Progress.NONE);
        assertThat(megawattsWon()).isEqualTo(10);
    }

    @Test
    void waitingForResultsJustAfterASettlementDoesNotChooseTheNextDay() {
        list("tomorrow", close.plusSeconds(86_400));
        assertThat(megawattsWon()).isZero();
        try {
            assertThat(new AuctionOption().awaited(venue.newClient()).name()).isEqualTo("day");
        } catch (Failure refusal) {
            assertThat(refusal).hasMessageContaining("--auction");
        }
    }

    private void list(String name, Instant at) {
        Path lots = venue.file("lot,reserve,quantity\nDE,1,500");
        venue.ok("exchange", "list", lots, "--name", name, "--close", at, "--collateral", "limit");
    }

    private Path curve(String... rows) {
        return venue.file("lot,amount,quantity,reference\n" + String.join("\n", rows));
    }

    private AuctionInfo day() {
        return Futures.await(venue.client().reader().auction("day"));
    }

    private Bids bids(Path folder) {
        return new Trader(venue.newClient(), AccountFolder.open(folder)).bids(day());
    }

    private Ran give(Path folder, String command) {
        return venue.run(Map.of("--account", folder, "--auction", "day"), List.of(command.split(" ")));
    }

    private long megawattsWon() {
        venue.advanceTo(close);
        venue.ok("auction", "results", "--auction", "day", "--wait");
        return venue.charged("hydro").cents() / 100;
    }
}
