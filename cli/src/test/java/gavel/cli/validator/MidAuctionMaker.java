package gavel.cli.validator;

import static gavel.cli.validator.MidAuctionUpgradeTest.CONFIGS;
import static gavel.cli.validator.MidAuctionUpgradeTest.VALIDATORS;
import static gavel.cli.validator.MidAuctionUpgradeTest.as;
import static gavel.cli.validator.ReleasesTest.CLUSTER;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.Release;
import gavel.protocol.Cluster;
import gavel.protocol.file.KeyFile;
import gavel.rehearsal.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes this release's folder for {@link MidAuctionUpgradeTest}. It is run after {@link ReleaseMaker}. */
class MidAuctionMaker {
    private static final List<String> TRADERS = List.of("anna", "bert", "cora", "dirk", "emil");
    private static final Duration IN_FLIGHT = Duration.ofSeconds(2);

    @TempDir
    Path folder;

    private Administrator admin;

    @Test
    void make(@TempDir Path copy) throws Exception {
        Path release = ReleasesTest.RELEASES.resolve(Release.VERSION).resolve(MidAuctionUpgradeTest.FOLDER);
        assertThat(release).as("a release's files are never made again").doesNotExist();
        try (Administrator started = new Administrator(folder)) {
            admin = started;
            setUp();
            settleOne();
            cancelOne();
            bidInTheOpenOne();
            leaveABidInFlight();
        }
        recordRows(copy);
        ReleaseMaker.keep(folder, release);
    }

    private void setUp() throws Exception {
        admin.ok("exchange create-key @exchange.key");
        VALIDATORS.forEach(name -> admin.init(1, name, 2, ""));
        Cluster cluster = admin.holdCeremony(
                1,
                VALIDATORS,
                "--name fixture --threshold 3 --exchange "
                        + KeyFile.read(folder.resolve("exchange.key")).verifyingKey());
        assertThat(TRADERS.subList(0, 4).stream().map(cluster::shardOf)).contains(0, 1);
        VALIDATORS.forEach(name -> admin.ok("validator genesis @1/" + name + "/validator-1.json"));
        admin.start(CONFIGS);
        for (String trader : TRADERS) {
            write("accounts.csv", admin.ok("account create " + trader + " --dir @" + trader));
            write("credits.csv", "account,amount\n" + trader + ",10000\n");
            admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
            admin.ok("exchange credit @credits.csv --reference " + trader + EXCHANGE);
        }
    }

    private void settleOne() throws IOException {
        write("lots.csv", "lot,reserve,deposit\nnorth,100,500\n");
        admin.ok("exchange list @lots.csv --close +15s --name settled" + EXCHANGE);
        for (int i = 0; i < 4; i++) {
            bid("settled", TRADERS.get(i), "north", 110 + 10 * i);
        }
        admin.ok("auction results --wait --auction settled" + CLUSTER);
        admin.ok("audit export settled --out @export" + EXCHANGE);
    }

    private void cancelOne() throws IOException {
        ReleaseMaker.listForGood(folder, "cancelled", "north");
        for (String trader : TRADERS.subList(0, 4)) {
            bid("cancelled", trader, "north", 400);
        }
        admin.ok("exchange cancel cancelled --reason Storm" + EXCHANGE);
    }

    /** Each command picks its own validator, so the bids spread over the lanes. */
    private void bidInTheOpenOne() throws Exception {
        ReleaseMaker.listForGood(folder, "open", MidAuctionUpgradeTest.LOTS.toArray(String[]::new));
        for (String trader : List.of("cora", "anna", "dirk", "bert")) {
            acknowledged(trader, "tied", 200);
        }
        acknowledged("anna", "replaced", 300);
        acknowledged("bert", "replaced", 250);
        acknowledged("dirk", "withdrawn", 400);
        acknowledged("cora", "withdrawn", 120);
        // A validator has new lanes after each start.
        admin.stop(CONFIGS);
        admin.start(CONFIGS);
        admin.ok("bid replace replaced 240 --auction open" + as("anna"));
        admin.ok("bid withdraw withdrawn --auction open" + as("dirk"));
        acknowledged("bert", "later", 310);
        acknowledged("cora", "later", 305);
        acknowledged("dirk", "later", 300);
        for (String trader : List.of("dirk", "bert", "anna", "cora")) {
            acknowledged(trader, "last", 150);
        }
    }

    /** With two of four deaf, its batches reach some disks and none gets a certificate. */
    private void leaveABidInFlight() throws Exception {
        write("bids.csv", MidAuctionUpgradeTest.IN_FLIGHT);
        Stream.of(CONFIGS).limit(CONFIGS.length / 2).forEach(admin::deafen);
        Thread sending = Thread.ofVirtual().start(() -> admin.gavel("bid send @bids.csv --auction open" + as("emil")));
        assertThat(sending.join(IN_FLIGHT)).as("the bid has an answer").isFalse();
        assertThat(Folders.walk(folder.resolve("emil")))
                .anyMatch(file -> file.endsWith("outbox") && file.toFile().length() > 0);
    }

    /** What this release itself makes of these disks. */
    private void recordRows(Path copy) throws Exception {
        Folders.copy(folder, copy);
        MidAuctionUpgradeTest.move(copy);
        try (Administrator other = new Administrator(copy)) {
            other.restartAt(ReleasesTest.CLOSE, CONFIGS);
            other.ok("auction results --wait --auction open" + CLUSTER);
            for (String lot : MidAuctionUpgradeTest.ACKNOWLEDGED_LOTS) {
                write(lot + ".rows", other.ok("auction rows " + lot + " --csv --auction open" + CLUSTER));
            }
        }
    }

    private void acknowledged(String trader, String lot, int amount) throws IOException {
        bid("open", trader, lot, amount);
        admin.ok("bid receipt %s --out @%s-%s.receipt --auction open%s".formatted(lot, trader, lot, as(trader)));
    }

    private void bid(String auction, String trader, String lot, int amount) throws IOException {
        write("bids.csv", "lot,amount,reference\n%s,%d,%s\n".formatted(lot, amount, lot));
        admin.ok("bid send @bids.csv --auction " + auction + as(trader));
    }

    private void write(String name, String content) throws IOException {
        Files.writeString(folder.resolve(name), content);
    }
}
