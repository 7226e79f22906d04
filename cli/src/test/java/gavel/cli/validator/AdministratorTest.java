package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.Gavel;
import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Reader;
import gavel.client.Times;
import gavel.core.Peer;
import gavel.crypto.sign.SigningKey;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Json;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.tally.RevealedRow;
import gavel.rehearsal.cluster.Addresses;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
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

    private record Ran(int exit, String text) {}

    @TempDir
    Path folder;

    private final Function<Peer, Roster.Endpoint> addresses = Addresses.loopback();
    private final Map<String, Node> running = new HashMap<>();
    private final List<Network> networks = new ArrayList<>();

    @AfterEach
    void stopAll() {
        networks.forEach(Network::close);
        running.values().forEach(Node::close);
    }

    @Test
    void aClusterIsSetUpLookedAfterAndSucceeded() throws Exception {
        FOUNDERS.forEach(name -> init(1, name, 1, ""));
        Cluster first = holdCeremony(1, FOUNDERS, "--name grid --exchange " + EXCHANGE.verifyingKey());
        assertThat(gavel("validator doctor @1/a/validator-0.json").exit()).isEqualTo(1);
        start("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        assertThat(ok("validator doctor @1/a/validator-0.json")).contains("2 of 2 others are ready");

        Client client = connect(first);
        Exchange exchange = client.exchange(EXCHANGE);
        exchange.order(new Instruction.Enrol(
                        List.of(new Instruction.Enrolment("anna", ANNA.verifyingKey(), Optional.empty()))))
                .join();
        exchange.order(new Instruction.Credit("in", List.of(new Instruction.Transfer("anna", new Money(50_000)))))
                .join();
        Digest auction = holdAuction(client);

        loseAHostAndRestoreIt();
        archiveAndBringBack(first, auction);

        Cluster second = succeed();
        Client next = connect(second);
        assertThat(next.reader().account("anna", ANNA).join().balance().free()).isEqualTo(new Money(50_000 - BIDS));
        assertThat(rows(next.reader(), holdAuction(next))).hasSize(BIDS);

        stop("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        running.put("alone", Node.start(NodeConfig.read(folder.resolve("1/a/validator-0.json"))));
        assertThat(rows(connect(first).reader(), auction)).hasSize(BIDS);
    }

    @Test
    void mistakesInSettingUpAreRefusedByName() throws IOException {
        FOUNDERS.forEach(name -> init(1, name, 1, ""));
        String roster = "validator roster --out @roster.json --name grid --exchange " + EXCHANGE.verifyingKey();
        String a = " @1/a/a.member.json";
        String b = " @1/b/b.member.json";
        refused("validator init @1/a --name a --endpoint h:1:2", 2, "already exists");
        refused("validator init @x --name a --endpoint h:1", 2, "HOST:PEER_PORT:API_PORT");
        refused("validator init @x --name a --endpoint h:1:70000", 2, "1 to 65535");
        refused(roster + a + a, 2, "two member files have the name a");
        refused(roster + a + " @1/b/keys/identity.json", 2, "but a gavel-identity file");
        refused(roster + a + b + " --threshold 1", 2, "the threshold for 2 validators");

        String fingerprint = Json.mapper()
                .readTree(ok(roster + b + a + " --json"))
                .get("roster")
                .asText();
        assertThat(ok(roster + a + b)).contains(fingerprint);
        assertThat(ok("validator fingerprint @roster.json")).contains(ok("validator fingerprint" + a));
        refused("validator ceremony @1/a/validator-0.json @roster.json --fingerprint 00", 1, "not the roster");
        refused(
                "validator ceremony @1/c/validator-0.json @roster.json --fingerprint " + fingerprint,
                2,
                "not a member");
        refused("validator run @1/a/validator-0.json", 2, "cluster.json does not exist");
    }

    private void loseAHostAndRestoreIt() throws Exception {
        Files.writeString(folder.resolve("right"), "a long enough passphrase\n");
        Files.writeString(folder.resolve("wrong"), "short\n");
        refused("validator backup @1/c/validator-0.json --out @backup --passphrase-file @wrong", 2, "at least 12");
        ok("validator backup @1/c/validator-0.json --out @backup --passphrase-file @right");
        stop("1/c/validator-0.json");
        Files.move(folder.resolve("1/c/keys"), folder.resolve("lost-keys"));
        Files.move(folder.resolve("1/c/data"), folder.resolve("lost-data"));

        refused("validator restore @backup --keys @1/c/keys --passphrase-file @wrong", 2, "passphrase is wrong");
        refused("validator restore @backup --keys @1/a/keys --passphrase-file @right", 2, "another identity");
        ok("validator restore @backup --keys @1/c/keys --passphrase-file @right");
        assertThat(ok("validator genesis @1/c/validator-0.json")).contains("Nothing to do");
        start("1/c/validator-0.json");
    }

    private void archiveAndBringBack(Cluster cluster, Digest auction) throws Exception {
        refused("validator archive @1/a/validator-0.json --to @archive --keep 0", 1, "another process has it open");
        Map<String, Path> files = new HashMap<>();
        stop("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        for (String name : FOUNDERS) {
            String moved = ok("validator archive @1/" + name + "/validator-0.json --to @archive --keep 0 --json");
            files.put(
                    name,
                    Path.of(Json.mapper().readTree(moved).get(0).get("file").asText()));
        }
        start("1/a/validator-0.json", "1/b/validator-0.json", "1/c/validator-0.json");
        Reader reader = connect(cluster).reader();
        assertThat(reader.result(auction).join().auction()).isEqualTo(auction);
        assertThatThrownBy(() -> rows(reader, auction)).hasMessageContaining("archived");

        stop("1/a/validator-0.json");
        byte[] whole = Files.readAllBytes(files.get("a"));
        Files.write(folder.resolve("short.zip"), Arrays.copyOf(whole, whole.length / 2));
        whole[whole.length / 20] ^= 1;
        Files.write(folder.resolve("flipped.zip"), whole);
        refused("validator unarchive @1/a/validator-0.json @short.zip", 2, "short.zip is");
        refused("validator unarchive @1/a/validator-0.json @flipped.zip", 2, "flipped.zip is damaged");
        refused("validator unarchive @1/a/validator-0.json " + files.get("b"), 2, "the archive of validator 2");
        ok("validator unarchive @1/a/validator-0.json " + files.get("a"));
        start("1/a/validator-0.json");
        assertThat(rows(connect(cluster).reader(), auction)).hasSize(BIDS);
    }

    /** Retires c, adds d, and goes to two shards. */
    private Cluster succeed() throws Exception {
        init(2, "a", 2, " --keys @1/a/keys");
        init(2, "b", 2, " --keys @1/b/keys");
        init(2, "d", 2, "");
        List<String> members = List.of("a", "b", "d");
        Cluster second = holdCeremony(2, members, "--after @1/a/cluster.json");
        members.forEach(name -> ok("validator genesis @2/" + name + "/validator-1.json"));
        start(members.stream()
                .flatMap(name -> IntStream.of(0, 1).mapToObj(shard -> "2/%s/validator-%d.json".formatted(name, shard)))
                .toArray(String[]::new));

        KeyFile.write(folder.resolve("exchange.key"), EXCHANGE);
        for (int repeat = 0; repeat < 2; repeat++) {
            ok("exchange hand-over --cluster @1/a/cluster.json --key @exchange.key --to @2/a/cluster.json");
        }
        return second;
    }

    private void init(int epoch, String name, int shards, String more) {
        String endpoints = IntStream.range(0, shards)
                .mapToObj(shard -> addresses.apply(new Peer(1, shard)))
                .map(at -> " --endpoint %s:%d:%d".formatted(at.host(), at.peerPort(), at.apiPort()))
                .collect(Collectors.joining());
        ok("validator init @" + epoch + "/" + name + " --name " + name + endpoints + more);
    }

    private Cluster holdCeremony(int epoch, List<String> names, String options) throws IOException {
        String files = names.stream()
                .map(name -> " @%d/%s/%s.member.json".formatted(epoch, name, name))
                .collect(Collectors.joining());
        String roster = ok("validator roster --json --out @roster.json " + options + files);
        String fingerprint = Json.mapper().readTree(roster).get("roster").asText();
        Futures.all(names.stream()
                        .map(name -> "validator ceremony @%d/%s/validator-0.json @roster.json --fingerprint %s"
                                .formatted(epoch, name, fingerprint))
                        .map(line -> CompletableFuture.supplyAsync(() -> ok(line), task -> new Thread(task).start()))
                        .toList())
                .join();
        return ClusterFile.read(folder.resolve(epoch + "/a/cluster.json"));
    }

    private static Digest holdAuction(Client client) {
        Cluster cluster = client.cluster();
        Listing listing = new Listing(
                "day", Times.nowNs() + Duration.ofSeconds(5).toNanos(), List.of(Listing.Lot.named("north")));
        Digest auction = listing.id(cluster);
        client.exchange(EXCHANGE).list(listing, List.of(Money.ZERO)).join();
        int shard = cluster.shardOf("anna");
        Bidding bidding = client.bidding(auction, listing.closeNs(), shard);
        List<Sealer.Draft> drafts = IntStream.rangeClosed(1, BIDS)
                .mapToObj(cents -> new Sealer.Draft(
                        new Sealer.Bidder(ANNA, shard), 0, new Money(cents), new Money(200), Optional.empty()))
                .toList();
        Futures.all(bidding.send(bidding.sealer().bids(drafts, RANDOM))).join();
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

    private void start(String... configs) throws Exception {
        for (String config : configs) {
            running.put(config, Node.start(NodeConfig.read(folder.resolve(config))));
        }
        while (!running.values().stream().allMatch(node -> node.health().ready())) {
            Thread.sleep(20);
        }
    }

    private void stop(String... configs) {
        Arrays.stream(configs).map(running::remove).forEach(Node::close);
    }

    private String ok(String line) {
        Ran ran = gavel(line);
        assertThat(ran.exit()).as(ran.text()).isZero();
        return ran.text();
    }

    private void refused(String line, int exit, String cause) {
        Ran ran = gavel(line);
        assertThat(ran.text()).contains(cause);
        assertThat(ran.exit()).isEqualTo(exit);
    }

    /** Runs a command, in which @ stands for the test's folder. */
    private Ran gavel(String line) {
        StringWriter out = new StringWriter();
        StringWriter errors = new StringWriter();
        int exit = Gavel.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(errors))
                .execute(Arrays.stream(line.split(" "))
                        .map(word -> word.replace("@", folder + "/"))
                        .toArray(String[]::new));
        return new Ran(exit, (exit == 0 ? out : errors.append(out.toString())).toString());
    }
}
