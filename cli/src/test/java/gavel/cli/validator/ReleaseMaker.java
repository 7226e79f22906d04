package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Network;
import gavel.node.Release;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.file.KeyFile;
import gavel.protocol.market.MarketRules;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes this release's folder for {@link ReleasesTest}. Its name keeps it out of the ordinary test run:
 *
 * <pre>./gavel test -pl cli -am -Dtest=ReleaseMaker</pre>
 */
class ReleaseMaker {
    @TempDir
    Path folder;

    @Test
    void make() throws Exception {
        Path release = ReleasesTest.RELEASES.resolve(Release.VERSION);
        assertThat(release).as("a release's files are never made again").doesNotExist();
        try (Administrator admin = new Administrator(folder)) {
            setUp(admin);
            admin.start(ReleasesTest.CONFIGS);
            write("accounts.csv", admin.ok("account create anna --dir @anna"));
            write("credits.csv", "account,amount\nanna,10000\n");
            write("lots.csv", "lot,reserve,deposit\nnorth,100,500\nsouth,100,500\n");
            // Enough for a batch that the store puts in a blob file.
            write("bids.csv", """
                    lot,amount,reference
                    north,150.25,a
                    north,390,b
                    south,20,c
                    south,21,d
                    south,22,e
                    south,23,f
                    south,24,g
                    south,25,h
                    """);
            admin.ok("exchange enrol @accounts.csv" + ReleasesTest.EXCHANGE);
            admin.ok("exchange credit @credits.csv --reference first" + ReleasesTest.EXCHANGE);
            for (String auction : ReleasesTest.SETTLED) {
                admin.ok("exchange list @lots.csv --close +15s --name " + auction + ReleasesTest.EXCHANGE);
                bid(admin, auction);
                admin.ok("auction results --wait --auction " + auction + ReleasesTest.CLUSTER);
            }
            admin.ok("bid receipt a --out @receipt.json --auction monday" + ReleasesTest.ANNA);
            admin.ok("audit export monday --out @export" + ReleasesTest.EXCHANGE);
            archiveMonday(admin);
            // After the archiving has compacted the stores, so that this auction is in their write-ahead logs.
            listForGood(folder, "open", "north", "south");
            bid(admin, "open");
        }
        keep(folder, release);
    }

    /** Copies all but the input files, and the stores' locks and diaries. */
    static void keep(Path folder, Path release) throws IOException {
        Folders.copy(folder, release);
        for (Path file : Folders.walk(release)) {
            if (file.toString().matches(".*(\\.csv|/LOG|/LOG\\.old.*|/LOCK|/lock)")) {
                Files.delete(file);
            }
        }
    }

    private void setUp(Administrator admin) throws IOException {
        admin.ok("exchange create-key @exchange.key");
        ReleasesTest.VALIDATORS.forEach(name -> admin.init(1, name, 1, ""));
        admin.holdCeremony(
                1,
                ReleasesTest.VALIDATORS,
                "--name fixture --threshold 2 --exchange "
                        + KeyFile.read(folder.resolve("exchange.key")).verifyingKey());
        write("passphrase", "these keys guard nothing\n");
        admin.ok("validator backup @" + ReleasesTest.CONFIGS[0] + " --out @backup.json --passphrase-file @passphrase");
    }

    /** By the library, because the command takes a close this far off for a slip. */
    static void listForGood(Path folder, String auction, String... names) {
        Optional<Money> deposit = Optional.of(new Money(50_000));
        List<Listing.Lot> lots = Stream.of(names)
                .map(name -> new Listing.Lot(name, deposit, Money.ZERO, deposit.orElseThrow()))
                .toList();
        listForGood(folder, auction, MarketRules.DEFAULT, lots);
    }

    static void listForGood(Path folder, String auction, MarketRules rules, List<Listing.Lot> lots) {
        long closeNs = Instant.EPOCH.until(ReleasesTest.CLOSE).toNanos();
        try (Network network = new Network(new ClusterFolder(folder.resolve("1")).cluster())) {
            network.client()
                    .exchange(KeyFile.read(folder.resolve("exchange.key")))
                    .list(new Listing(auction, closeNs, rules, lots), Collections.nCopies(lots.size(), Money.ZERO))
                    .join();
        }
    }

    private static void bid(Administrator admin, String auction) {
        for (String command :
                List.of("bid send @bids.csv", "bid withdraw north --line 2", "bid replace south 30 --line 1")) {
            admin.ok(command + " --auction " + auction + ReleasesTest.ANNA);
        }
    }

    /** Only the first validator's archive is kept, so its bids can come from nowhere else. */
    private void archiveMonday(Administrator admin) throws Exception {
        admin.stop(ReleasesTest.CONFIGS);
        for (String config : ReleasesTest.CONFIGS) {
            admin.ok("validator archive @" + config + " --to @archives --keep 1");
            if (!Files.exists(folder.resolve("monday.zip"))) {
                Files.move(Folders.walk(folder.resolve("archives")).getLast(), folder.resolve("monday.zip"));
            }
        }
        Folders.delete(folder.resolve("archives"));
        admin.start(ReleasesTest.CONFIGS);
    }

    private void write(String name, String content) throws IOException {
        Files.writeString(folder.resolve(name), content);
    }
}
