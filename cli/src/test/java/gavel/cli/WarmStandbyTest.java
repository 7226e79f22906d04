package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Market.Ran;
import gavel.cli.Weather.Fault;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Statement;
import gavel.client.trader.Trader;
import gavel.rehearsal.cluster.EmbeddedCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A standby's folder has read the auction once, before the main machine set a large book. */
class WarmStandbyTest {
    private static final String SMALL_BOOK = "lot,amount,reference\nnorth,50,peak\n";
    private static final String LARGE_BOOK = SMALL_BOOK + "east,70,\n".repeat(4_500);

    private volatile Duration forEachPage = Duration.ZERO;

    /** Slow pages stand in for a larger book. The read has several, and never stalls. */
    @Test
    void itWithdrawsABidThatItHasYetToRead(@TempDir Path folder) throws Exception {
        Weather fair = new Weather();
        try (var cluster = new EmbeddedCluster(folder.resolve("cluster"), 4, 3, fair::clock, fair, (_, request) -> {
            long untilNs = System.nanoTime() + forEachPage.toNanos();
            while (request.address().contains("/account-entries") && untilNs - System.nanoTime() > 0) {
                LockSupport.parkNanos(untilNs - System.nanoTime());
            }
            return true;
        })) {
            Path main = folder.resolve("main");
            Path standby = folder.resolve("standby");
            Path file = folder.resolve("file.csv");
            Files.writeString(file, ok(cluster, "account", "create", "hydro", "--dir", main));
            ok(cluster, "exchange", "enrol", file);
            Files.writeString(file, "account,amount\nhydro,10000000");
            ok(cluster, "exchange", "credit", file, "--reference", "first");
            Files.writeString(file, Player.LOTS);
            ok(cluster, "exchange", "list", file, "--name", "day", "--close", "+1h");
            ok(cluster, "account", "create", "hydro", "--dir", standby, "--from-key", main.resolve("key-1.json"));
            ok(cluster, "bid", "list", "--account", standby);
            ok(cluster, "bid", "set", Files.writeString(file, LARGE_BOOK), "--account", main);

            forEachPage = Duration.ofMillis(900);
            Ran withdrawal = run(cluster, "bid", "withdraw", "peak", "--account", standby);

            assertThat(withdrawal.exit()).as("%s", withdrawal).isZero();
        }
    }

    @Test
    void afterItsWithdrawalANewFolderStillSkipsTheSweptBook(@TempDir Path folder) throws Exception {
        try (Venue venue = new Venue(folder)) {
            Instant close = Instant.now().plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
            Player player = new Player(venue, "hydro", 10_000_000, close);
            Path standby = player.bareKey(player.home);
            venue.ok("bid", "set", venue.file(SMALL_BOOK), "--account", player.home);
            venue.ok("bid", "list", "--account", standby);
            venue.ok("bid", "set", venue.file(LARGE_BOOK), "--account", player.home);
            venue.ok("bid", "set", venue.file(SMALL_BOOK + "south,60,"), "--account", player.home);
            player.run(standby, Set.of(Fault.LATE_READ), List.of("bid", "withdraw", "north"));

            Path third = player.bareKey(player.home);
            venue.ok("bid", "withdraw", "south", "--account", third);

            Statement stored = new Trader(venue.client(), AccountFolder.open(third))
                    .bids(player.auction())
                    .storedStatement();
            assertThat(stored.bids().size() + stored.earlier().size()).isLessThan(4_500);
        }
    }

    private static Ran run(EmbeddedCluster cluster, Object... words) {
        return Market.gavel(
                cluster, Map.of(), Stream.of(words).map(Object::toString).toList());
    }

    private static String ok(EmbeddedCluster cluster, Object... words) {
        Ran ran = run(cluster, words);
        if (ran.exit() != 0) {
            throw new IllegalStateException(ran.toString());
        }
        return ran.out();
    }
}
