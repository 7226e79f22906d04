package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Reader;
import gavel.client.clock.Times;
import gavel.core.host.Peer;
import gavel.core.host.Table;
import gavel.crypto.sign.SigningKey;
import gavel.node.store.DataFolder;
import gavel.node.store.DiskStore;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.Json;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.RevealedRow;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The administrator's manual from start to end, by its commands, with the processes in this JVM. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdministratorTest {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final SigningKey EXCHANGE = SigningKey.generate(RANDOM);
    private static final SigningKey ANNA = SigningKey.generate(RANDOM);
    private static final List<String> FOUNDERS = List.of("a", "b", "c");
    private static final int BIDS = 100;

    @TempDir
    Path folder;

    private final List<Network> networks = new ArrayList<>();

    private Administrator admin;

    @BeforeEach
    void sitDown() {
        admin = new Administrator(folder);
    }

    @AfterEach
    void stopAll() {
        networks.forEach(Network::close);
        admin.close();
    }

    @Test
    void aClusterIsSetUpLookedAfterAndSucceeded() throws Exception {
        FOUNDERS.forEach(name -> admin.init(1, name, 1, ""));
        Cluster first = admin.holdCeremony(1, FOUNDERS, "--name grid --exchange " + EXCHANGE.verifyingKey());
        assertThat(admin.gavel("validator doctor @1/a/validator-0.json").exit()).isEqualTo(1);
        admin.start("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        // A process in this JVM has no warm-up, and that alone fails.
        Administrator.Ran doctor = admin.gavel("validator doctor @1/a/validator-0.json");
        assertThat(doctor.exit()).isEqualTo(1);
        assertThat(doctor.text()).contains("2 of 2 others are ready");
        assertThat(doctor.text().lines().filter(line -> line.startsWith("fail")))
                .singleElement()
                .asString()
                .contains("skipped its warm-up");

        Client client = connect(first);
        Exchange exchange = client.exchange(EXCHANGE);
        exchange.order(new Instruction.Enrol(
                        List.of(new Instruction.Enrolment("anna", ANNA.verifyingKey(), Optional.empty()))))
                .join();
        exchange.order(new Instruction.Credit("in", List.of(new Instruction.Transfer("anna", new Money(50_000)))))
                .join();
        Digest auction = holdAuction(client, "monday");

        loseAHostAndRestoreIt();
        archiveAndBringBack(first, auction);

        KeyFile.write(Files.createDirectory(folder.resolve("anna")).resolve("key-1.json"), ANNA);
        admin.ok("account create anna --dir @anna");
        String show = "account show --account @anna --cluster @1/a/cluster.json";
        Administrator.Ran before = admin.gavel(show);
        assertThat(before.exit()).isZero();
        assertThat(before.text() + before.notes()).doesNotContain("handed over");
        Cluster second = succeed();
        Administrator.Ran after = admin.gavel(show);
        assertThat(after.exit()).isZero();
        assertThat(after.notes()).contains("handed over to cluster " + second.id());
        Client next = connect(second);
        assertThat(next.reader().account("anna", ANNA).join().balance().free()).isEqualTo(new Money(50_000 - BIDS));
        assertThat(rows(next.reader(), holdAuction(next, "tuesday"))).hasSize(BIDS);

        admin.stop("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        admin.launch("1/a/validator-0.json");
        assertThat(rows(connect(first).reader(), auction)).hasSize(BIDS);
    }

    @Test
    void mistakesInSettingUpAreRefusedByName() throws IOException {
        FOUNDERS.forEach(name -> admin.init(1, name, 1, ""));
        String roster = "validator roster --out @roster.json --name grid --exchange " + EXCHANGE.verifyingKey();
        String a = " @1/a/a.member.json";
        String b = " @1/b/b.member.json";
        admin.refused("validator init @1/a --name a --endpoint h:1:2", 2, "already exists");
        admin.refused("validator init @x --name a --endpoint h:1", 2, "HOST:PEER_PORT:API_PORT");
        admin.refused("validator init @x --name a --endpoint h:1:70000", 2, "1 to 65535");
        admin.refused(roster + a + a, 2, "two member files have the name a");
        admin.refused(roster + a + " @1/b/keys/identity.json", 2, "but a gavel-identity file");
        admin.refused(roster + a + b + " --threshold 1", 2, "the threshold for 2 validators");
        admin.refused(roster.replace("@roster.json", "@1/a/keys/identity.json") + a + b, 2, "is not a roster");

        String fingerprint = Json.mapper()
                .readTree(admin.ok(roster + b + a + " --json"))
                .get("roster")
                .asText();
        assertThat(admin.ok(roster + a + b)).contains(fingerprint);
        assertThat(admin.ok("validator fingerprint @roster.json")).contains(admin.ok("validator fingerprint" + a));
        admin.refused("validator ceremony @1/a/validator-0.json @roster.json --fingerprint 00", 1, "not the roster");
        admin.refused(
                "validator ceremony @1/c/validator-0.json @roster.json --fingerprint " + fingerprint,
                2,
                "not a member");
        admin.refused("validator run @1/a/validator-0.json", 2, "cluster.json does not exist");
    }

    @Test
    void keysAreBackedUpWhileTheDataFolderCannotBeLookedAt() throws IOException {
        Path disk = Files.createDirectory(folder.resolve("disk"));
        admin.ok("validator init @a --name a --endpoint h:1:2 --data @disk/data");
        Files.move(disk, folder.resolve("unmounted"));
        Files.createSymbolicLink(disk, disk);
        Files.writeString(folder.resolve("phrase"), "long enough to be taken");

        admin.ok("validator backup @a/validator-0.json --out @backup --passphrase-file @phrase");
        admin.ok("validator restore @backup --keys @restored --passphrase-file @phrase");
    }

    @Test
    void keysInsideTheDataFolderAreRefusedBeforeAnythingIsWritten() throws IOException {
        Path data = Files.createDirectory(folder.resolve("data"));
        Files.createSymbolicLink(folder.resolve("alias"), data);
        for (String keys : List.of("data/keys", "data/shard-0/keys", "alias/keys", "new/../data")) {
            admin.refused(
                    "validator init @a --name a --endpoint h:1:2 --data @data --keys @" + keys,
                    2,
                    "the key folder is inside the data folder");
        }
        assertThat(data).isEmptyDirectory();
        assertThat(folder.resolve("a")).doesNotExist();
    }

    @Test
    void theRepeatOfAKilledCommandRemovesItsSecretDrafts() throws IOException {
        Path keys = Files.createDirectories(folder.resolve("1/a/keys"));
        Path draft = Files.writeString(keys.resolve(".gavel-1-2-3.tmp"), "an identity");
        FOUNDERS.forEach(name -> admin.init(1, name, 1, ""));
        assertThat(draft).doesNotExist();

        Files.writeString(draft, "a ceremony's secrets");
        admin.holdCeremony(1, FOUNDERS, "--name grid --exchange " + EXCHANGE.verifyingKey());
        assertThat(draft).doesNotExist();

        Path backupDraft = Files.writeString(folder.resolve(draft.getFileName()), "a backup");
        Files.writeString(folder.resolve("phrase"), "long enough to be taken");
        admin.ok("validator backup @1/a/validator-0.json --out @backup --passphrase-file @phrase");
        assertThat(backupDraft).doesNotExist();
    }

    @Test
    void genesisDoesNotPassALostDiskOffAsNewWhileItsPeersAreSilent() throws Exception {
        FOUNDERS.forEach(name -> admin.init(1, name, 2, ""));
        Cluster cluster = admin.holdCeremony(1, FOUNDERS, "--name grid --exchange " + EXCHANGE.verifyingKey());
        admin.ok("validator genesis @1/a/validator-1.json");
        try (DiskStore store = new DiskStore(
                new DataFolder(folder.resolve("1/a/data/shard-1")).open(cluster, new Peer(1, 1)),
                Runnable::run,
                _ -> {},
                _ -> {})) {
            assertThat(new Table<>("filled", Boolean.class).get(store))
                    .as("the mark of a disk that has lost nothing")
                    .isEmpty();
        }
    }

    @Test
    void aSecondCeremonyForOneEpochLeavesTheFirstOnesStoresAlone() throws Exception {
        List<String> two = List.of("a", "b");
        for (int attempt = 1; attempt <= 2; attempt++) {
            for (String name : two) {
                admin.init(attempt, name, 2, " --keys @keys-%s --data @data-%s".formatted(name, name));
            }
            admin.holdCeremony(
                    attempt, two, "--name grid-%d --exchange %s".formatted(attempt, EXCHANGE.verifyingKey()));
            for (String name : two) {
                admin.ok("validator genesis @%d/%s/validator-1.json".formatted(attempt, name));
            }
            admin.start(attempt + "/a/validator-0.json", attempt + "/b/validator-0.json");
        }
        admin.start("1/a/validator-1.json", "1/b/validator-1.json", "2/a/validator-1.json", "2/b/validator-1.json");
        assertThat(folder.resolve("data-a/shard-1").toFile().list()).hasSize(2).contains("epoch-1");
    }

    @Test
    void anInitThatWasCutShortCanBeRepeated() throws IOException {
        String init = "validator init @a --name a --endpoint 127.0.0.1:1:2 --endpoint 127.0.0.1:3:4";
        Path obstacle = Files.createDirectories(folder.resolve("a/validator-1.json"));
        assertThat(admin.gavel(init).exit()).isNotZero();
        Files.delete(obstacle);
        admin.ok(init);
        assertThat(obstacle).isRegularFile();
    }

    private void loseAHostAndRestoreIt() throws Exception {
        Files.writeString(folder.resolve("right"), "a long enough passphrase\n");
        Files.writeString(folder.resolve("wrong"), "short\n");
        admin.refused(
                "validator backup @1/c/validator-0.json --out @backup --passphrase-file @wrong", 2, "at least 12");
        admin.ok("validator backup @1/c/validator-0.json --out @backup --passphrase-file @right");
        admin.stop("1/c/validator-0.json");
        Files.move(folder.resolve("1/c/keys"), folder.resolve("lost-keys"));
        Files.move(folder.resolve("1/c/data"), folder.resolve("lost-data"));

        admin.refused("validator restore @backup --keys @1/c/keys --passphrase-file @wrong", 2, "passphrase is wrong");
        admin.refused("validator restore @backup --keys @1/a/keys --passphrase-file @right", 2, "another identity");
        admin.ok("validator restore @backup --keys @1/c/keys --passphrase-file @right");
        assertThat(admin.ok("validator genesis @1/c/validator-0.json")).contains("Nothing to do");
        admin.start("1/c/validator-0.json");
    }

    private void archiveAndBringBack(Cluster cluster, Digest auction) throws Exception {

        Map<String, Path> files = new HashMap<>();
        admin.stop("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        for (String name : FOUNDERS) {
            String moved = admin.ok("validator archive @1/" + name + "/validator-0.json --to @archive --keep 0 --json");
            files.put(
                    name,
                    Path.of(Json.mapper().readTree(moved).get(0).get("file").asText()));
        }
        admin.start("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        Reader reader = connect(cluster).reader();
        assertThat(reader.result(auction).join().auction()).isEqualTo(auction);
        assertThatThrownBy(() -> rows(reader, auction)).hasMessageContaining("archived");

        admin.stop("1/a/validator-0.json");
        byte[] whole = Files.readAllBytes(files.get("a"));
        Files.write(folder.resolve("short.zip"), Arrays.copyOf(whole, whole.length / 2));
        whole[whole.length / 20] ^= 1;
        Files.write(folder.resolve("flipped.zip"), whole);
        admin.refused("validator unarchive @1/a/validator-0.json @short.zip", 2, "short.zip is");
        admin.refused("validator unarchive @1/a/validator-0.json @flipped.zip", 2, "flipped.zip is damaged");
        admin.refused("validator unarchive @1/a/validator-0.json " + files.get("b"), 2, "the archive of validator 2");
        admin.ok("validator unarchive @1/a/validator-0.json " + files.get("a"));
        admin.start("1/a/validator-0.json");
        assertThat(rows(connect(cluster).reader(), auction)).hasSize(BIDS);
    }

    /** Retires c, adds d, and goes to two shards. */
    private Cluster succeed() throws Exception {
        admin.init(2, "a", 2, " --keys @1/a/keys");
        admin.init(2, "b", 2, " --keys @1/b/keys");
        admin.init(2, "d", 2, "");
        List<String> members = List.of("a", "b", "d");
        Cluster second = admin.holdCeremony(2, members, "--after @1/a/cluster.json");
        members.forEach(name -> admin.ok("validator genesis @2/" + name + "/validator-1.json"));
        admin.start(members.stream()
                .flatMap(name -> IntStream.of(0, 1).mapToObj(shard -> "2/%s/validator-%d.json".formatted(name, shard)))
                .toArray(String[]::new));

        KeyFile.write(folder.resolve("exchange.key"), EXCHANGE);
        for (int repeat = 0; repeat < 2; repeat++) {
            admin.ok("exchange hand-over --cluster @1/a/cluster.json --key @exchange.key --to @2/a/cluster.json");
        }
        return second;
    }

    private static Digest holdAuction(Client client, String name) {
        Cluster cluster = client.cluster();
        Listing listing =
                new Listing(name, Times.nowNs() + Duration.ofSeconds(5).toNanos(), List.of(Listing.Lot.named("north")));
        Digest auction = listing.id(cluster);
        client.exchange(EXCHANGE).list(listing, List.of(Money.ZERO)).join();
        int shard = cluster.shardOf("anna");
        Bidding bidding = client.bidding(auction, listing.closeNs(), shard);
        List<Sealer.Value> drafts = IntStream.rangeClosed(1, BIDS)
                .mapToObj(cents -> Sealer.Value.onNewLine(
                        new Sealer.Bidder(ANNA, shard), 0, Revision.EARLIEST, new Money(cents), new Money(200), RANDOM))
                .toList();
        Futures.all(bidding.send(bidding.sealer().seal(drafts, RANDOM))).join();
        client.reader().end(auction).join();
        return auction;
    }

    private static List<RevealedRow> rows(Reader reader, Digest auction) {
        return reader.lot(auction, 0).thenCompose(reader::rows).join();
    }

    private Client connect(Cluster cluster) {
        networks.add(new Network(cluster));
        return networks.getLast().client();
    }
}
