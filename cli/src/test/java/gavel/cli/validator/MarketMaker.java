package gavel.cli.validator;

import static gavel.cli.validator.MarketUpgradeTest.CONFIGS;
import static gavel.cli.validator.MarketUpgradeTest.by;
import static gavel.cli.validator.MidAuctionUpgradeTest.as;
import static gavel.cli.validator.ReleasesTest.CLUSTER;
import static gavel.cli.validator.ReleasesTest.EXCHANGE;
import static gavel.cli.validator.ReleasesTest.VALIDATORS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.node.Release;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes this release's folder for {@link MarketUpgradeTest}. It is run after {@link ReleaseMaker}. */
class MarketMaker {
    @TempDir
    Path folder;

    private Administrator admin;

    @Test
    void make() throws Exception {
        Path release = ReleasesTest.RELEASES.resolve(Release.VERSION).resolve(MarketUpgradeTest.FOLDER);
        assertThat(release).as("a release's files are never made again").doesNotExist();
        try (Administrator started = new Administrator(folder)) {
            admin = started;
            pinToTheOtherShard(setUp());
            settleAndCurtail();
            amendAndBid();
            takeTheRootOffline();
            admin.ok("firm add rita --right trade --border N --account @anna");
            write("passphrase", "these keys guard nothing\n");
            admin.ok("key encrypt @bert --passphrase-file @passphrase");
        }
        ReleaseMaker.keep(folder, release);
    }

    private Cluster setUp() throws Exception {
        String exchange = createKey("exchange");
        VALIDATORS.forEach(name -> admin.init(1, name, 2, ""));
        Cluster cluster = admin.holdCeremony(1, VALIDATORS, "--name fixture --threshold 2 --exchange " + exchange);
        VALIDATORS.forEach(name -> admin.ok("validator genesis @1/" + name + "/validator-1.json"));
        admin.start(CONFIGS);
        for (String trader : List.of("anna", "bert")) {
            write("accounts.csv", admin.ok("account create " + trader + " --dir @" + trader));
            admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
        }
        write("credits.csv", "account,amount\nanna,10000\nbert,10000\n");
        admin.ok("exchange credit @credits.csv --reference first" + EXCHANGE);
        return cluster;
    }

    /** A new shard's addresses would stay in the log, and its ports may be someone else's later. */
    private void pinToTheOtherShard(Cluster cluster) throws IOException {
        write("pins.csv", "account,shard\nanna," + (1 - cluster.shardOf("anna")) + "\n");
        admin.ok("exchange placement @placement.json --pins @pins.csv" + EXCHANGE);
        VALIDATORS.forEach(name -> admin.ok("validator accept @1/" + name + "/validator-0.json @placement.json"));
        admin.ok("exchange place @placement.json" + EXCHANGE);
    }

    private void settleAndCurtail() throws IOException {
        write("lots.csv", "lot,reserve,quantity\nnorth,1,100\n");
        admin.ok("exchange list @lots.csv --name monday --close +20s --disclosure confidential --collateral limit"
                + EXCHANGE);
        offer("amend monday", 60);
        admin.ok("bid place north 9 --quantity 40 --auction monday" + as("anna"));
        admin.ok("bid place north 5 --quantity 40 --auction monday" + as("bert"));
        admin.ok("auction results --wait --auction monday" + CLUSTER);
        admin.ok("exchange settlement --auction monday" + EXCHANGE);
        offer("curtail monday", 30);
        admin.ok("audit export monday --out @export" + EXCHANGE);
    }

    private void amendAndBid() throws IOException {
        ReleaseMaker.listForGood(
                folder,
                "open",
                new MarketRules(Ties.EQUAL, Collateral.LIMIT),
                List.of(onBorder("north", "N"), onBorder("south", "S")));
        offer("amend open", 50);
        admin.ok("bid put south 3 --quantity 10 --auction open" + as("anna"));
        write("book.csv", "lot,amount,quantity\nnorth,8,40\n");
        admin.ok("bid set @book.csv --border N --auction open" + as("anna"));
        admin.ok("bid put north 6 --quantity 30 --auction open" + as("bert"));
    }

    /** It leaves a payout that has one of its two signatures. */
    private void takeTheRootOffline() throws IOException {
        grant("operations", "market");
        grant("teller-1", "accounts,money");
        grant("teller-2", "accounts,money");
        grant("stolen", "market");
        admin.ok("exchange revoke-key stolen" + EXCHANGE);
        admin.ok("exchange two-signatures on" + EXCHANGE);
        admin.ok("exchange set-root %s %s %s --threshold 2 --draft @root.order%s"
                .formatted(createKey("a"), createKey("b"), createKey("c"), CLUSTER));
        List.of("exchange", "a", "b", "c").forEach(key -> admin.ok("exchange sign @root.order --key @" + key + ".key"));
        admin.ok("exchange send @root.order" + CLUSTER);
        write("payouts.csv", "account,amount\nanna,1000\n");
        admin.ok("exchange pay-out @payouts.csv --reference out --draft @payout.order" + by("teller-1"));
        admin.ok("exchange sign @payout.order --key @teller-1.key");
    }

    private static Listing.Lot onBorder(String name, String border) {
        return Listing.Lot.named(name)
                .with(new Product(Optional.of(100), 60, Optional.empty(), Optional.of(border), Optional.empty()));
    }

    private void offer(String order, int mw) throws IOException {
        write("offers.csv", "lot,offered_mw\nnorth," + mw + "\n");
        admin.ok("exchange " + order + " @offers.csv" + EXCHANGE);
    }

    private void grant(String name, String roles) {
        admin.ok("exchange grant-key " + name + " " + createKey(name) + " --role " + roles + EXCHANGE);
    }

    private String createKey(String name) {
        return admin.ok("exchange create-key @" + name + ".key").strip();
    }

    private void write(String name, String content) throws IOException {
        Files.writeString(folder.resolve(name), content);
    }
}
