package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.cli.Commands;
import gavel.cli.Gavel;
import gavel.cli.Served;
import gavel.client.Credential;
import gavel.client.FoundEntries;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Reader;
import gavel.client.Successors;
import gavel.client.trader.AccountFolder;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Urls;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Json;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.HandoverProof;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.log.Block;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PipedReader;
import java.io.PipedWriter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** There have been two handovers, and each test's client has only the first cluster's file. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FollowingHandoversTest {
    private static final List<String> MEMBERS = List.of("a", "b");
    private static final StringWriter DESKS_NOTES = new StringWriter();

    @TempDir
    static Path folder;

    private static Administrator admin;
    private static Cluster first;
    private static Cluster second;
    private static Cluster third;
    private static Thread desk;
    private static URI desksAddress;

    private Path file;
    private Path firstProof;
    private final List<String> told = new ArrayList<>();

    @BeforeAll
    static void handOverTwice() throws Exception {
        admin = new Administrator(folder);
        first = start(
                1,
                "--name grid --exchange "
                        + admin.ok("exchange create-key @exchange.key").strip());
        second = start(2, "--after @1/a/cluster.json");
        third = start(3, "--after @2/a/cluster.json");
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,100\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,50\n");
        Files.writeString(folder.resolve("anna.csv"), admin.ok("account create anna --dir @anna"));
        order(1, "enrol @anna.csv");
        order(1, "credit @money.csv --reference first");
        order(1, "list @lots.csv --name daily --close +1h");
        admin.ok("bid place north 20 --account @anna --auction daily --cluster @1/a/cluster.json");
        Files.writeString(folder.resolve("bert.csv"), admin.ok("account create bert --dir @bert"));
        Files.writeString(folder.resolve("berts.csv"), "account,amount\nbert,100\n");
        order(1, "enrol @bert.csv");
        order(1, "credit @berts.csv --reference bert");
        order(1, "list @lots.csv --name secret --close +2m --disclosure confidential");
        admin.ok("bid place north 33 --account @bert --auction secret --cluster @1/a/cluster.json");
        admin.ok("bid place north 44 --account @anna --auction secret --cluster @1/a/cluster.json");
        admin.restartAt(Instant.now().plusSeconds(120), configs(1));
        admin.start(configs(2));
        admin.start(configs(3));
        admin.ok("auction results --wait --auction secret --cluster @1/a/cluster.json");
        startDesk();
        admin.refused(exchange(1, "hand-over --to @2/a/cluster.json"), 1, "settled");
        order(1, "cancel daily --reason Moving");
        order(1, "hand-over --to @2/a/cluster.json");
        order(2, "hand-over --to @3/a/cluster.json");
        order(3, "credit @money.csv --reference second");
        order(3, "credit @money.csv --reference third");
        order(3, "pay-out @money.csv --reference refund");
        order(3, "list @lots.csv --name weekly --close +1h");
    }

    @AfterAll
    static void stop() throws InterruptedException {
        desk.interrupt();
        desk.join();
        admin.close();
    }

    @BeforeEach
    void copyTheFirstFile(@TempDir Path own) {
        file = own.resolve("cluster.json");
        firstProof = own.resolve(first.id() + ".handover");
        ClusterFile.write(file, first);
    }

    @ParameterizedTest
    @CsvSource({
        "account show --account @anna, paid out so far +100.00",
        "bid place north 20 --account @anna --auction weekly, acknowledged",
        "bid list --account @anna, In weekly",
        "auction list, weekly",
        "auction lots, weekly",
        "exchange ready, validators are ready",
        "exchange payouts --key @exchange.key, refund",
        "exchange accounts --json --key @exchange.key, paidOut\\W+100.00",
        "exchange credit @money.csv --reference first --key @exchange.key, ordered before"
    })
    void aCommandFollowsBothAndSaysSo(String command, String expected) {
        Administrator.Ran ran = admin.gavel(command + " --cluster " + file);
        assertThat(ran.text()).containsPattern(expected);
        assertThat(ran.exit()).isZero();
        assertThat(ran.notes()).contains("to cluster " + second.id(), "to cluster " + third.id());
        assertThat(ClusterFile.read(file).id()).isEqualTo(first.id());
    }

    @ParameterizedTest
    @CsvSource({
        "bid send --account @anna --auction weekly, 'lot,amount north,20', 1 acknowledged",
        "exchange credit --key @exchange.key --reference first, 'account,amount anna,100', ordered before"
    })
    void soDoesOneThatReadsAPipe(String command, String rows, String expected) throws Exception {
        Path pipe = file.resolveSibling("bids.csv");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Thread.startVirtualThread(new FutureTask<>(() -> Files.writeString(pipe, rows.replace(' ', '\n') + "\n")));
        assertThat(admin.ok("%s %s --cluster %s".formatted(command, pipe, file)))
                .contains(expected);
    }

    @Test
    void noCommandEndsAtAClusterThatHasHandedOver() throws IOException {
        Files.writeString(folder.resolve("bids.csv"), "lot,amount\nnowhere,20\n");
        Files.writeString(folder.resolve("offers.csv"), "lot,offered_mw\nnowhere,20\n");
        Files.writeString(folder.resolve("allowed.csv"), "account,bids\nanna,1000\n");
        String key = KeyFile.read(folder.resolve("exchange.key")).verifyingKey().toString();
        List<String> lines = new ArrayList<>(List.of(
                "auction list",
                "auction lots",
                "auction results",
                "auction curve north",
                "auction rows north",
                "exchange keys",
                "exchange ready"));
        Stream.of(
                        "place nowhere 1",
                        "send @bids.csv",
                        "set @bids.csv",
                        "list",
                        "replace nowhere 1",
                        "withdraw nowhere",
                        "again",
                        "put nowhere 1",
                        "receipt nowhere --out @receipt.json")
                .forEach(words -> lines.add("bid " + words + " --account @anna --auction weekly"));
        Stream.of("show", "winnings").forEach(words -> lines.add("account " + words + " --account @anna"));
        Stream.of(
                        "enrol @anna.csv",
                        "allow @allowed.csv",
                        "credit @money.csv --reference first",
                        "pay-out @money.csv --reference refund",
                        "suspend nobody",
                        "readmit anna",
                        "change-key nobody " + key,
                        "accounts",
                        "payouts",
                        "settlement",
                        "rows --csv",
                        "amend weekly @offers.csv",
                        "curtail weekly @offers.csv",
                        "grant-key twin " + key + " --role read",
                        "revoke-key nobody",
                        "set-root " + key + " --threshold 1 --draft @root.order",
                        "two-signatures off",
                        "send @root.order",
                        "documents --eic 11XVELTGRID----B --out @papers",
                        "recall",
                        "list @lots.csv --name late --close 2020-01-01T00:00Z",
                        "cancel none --reason Fog",
                        "postpone @lots.csv --name daily --id 0 --close +1h --reason Fog",
                        "placement",
                        "place @next.json",
                        "withdraw-lots weekly nowhere")
                .forEach(words -> lines.add("exchange " + words + " --key @exchange.key"));
        // The servers have tests below, and the others are about the very cluster that the file names.
        List<String> covered = new ArrayList<>(List.of(
                "desk",
                "board",
                "exchange hand-over",
                "exchange run",
                "audit export",
                "audit handover",
                "rehearse readers"));
        lines.forEach(line -> covered.add(Commands.of(line)));
        assertThat(covered).hasSameElementsAs(Commands.OF_THE_CLUSTER);

        SoftAssertions softly = new SoftAssertions();
        for (String line : lines) {
            Files.deleteIfExists(firstProof);
            softly.assertThat(admin.gavel(line + " --cluster " + file).notes())
                    .as(line)
                    .contains("to cluster " + third.id());
        }
        softly.assertAll();
    }

    @Test
    void theBoardFollowsAndKeepsTheProof() throws Exception {
        try (Served board = new Served("board", "--cluster", file)) {
            assertThat(board.get(Urls.AUCTIONS).body()).contains("weekly");
            assertThat(board.get("/board/cluster.json").body())
                    .isEqualTo(new String(ClusterFile.FORMAT.encode(ClusterFile.of(third)), StandardCharsets.UTF_8));
        }
        assertThat(firstProof).exists();
    }

    @Test
    void aDeskReadsAnOldAuctionFromItsOwnCluster() throws Exception {
        try (Served served = new Served("desk", "--account", folder.resolve("anna"), "--cluster", file)) {
            JsonNode auctions =
                    Json.mapper().readTree(served.get("/api/overview").body()).required("auctions");
            String path = "/api/auctions/" + auctions.required(1).required("id").asText();
            assertThat(served.get(path + "/listing").body()).contains("daily");
            assertThat(served.get(path + "/end").body()).contains("Moving");
            assertThat(served.get(path + "/bids").body()).contains("20.00").doesNotContain("\"doubt\":\"");
            assertThat(served.get("/api/auctions/"
                                    + auctions.required(0).required("id").asText() + "/awards")
                            .body())
                    .contains("44.00");
        }
    }

    @Test
    void aKeyThatIsBarredLaterReadsNothingFromAnOldCluster() {
        SigningKey key = AccountFolder.open(folder.resolve("bert")).keys().getFirst();
        try (Network network = new Network(first)) {
            Reader reader = network.client().reader();
            AuctionInfo secret = Futures.await(reader.auction("secret"));
            Summary summary = Futures.await(reader.lot(secret.id(), 0)).summary();
            Supplier<FoundEntries> entries =
                    () -> Futures.await(reader.entries(secret, "bert", key, List.of(), Futures.PATIENCE));
            Digest slot = entries.get().entries().slot(secret.id(), 0, 0);
            List<Runnable> reads = List.of(
                    () -> entries.get().complete(),
                    () -> Futures.await(reader.as(key).fates(summary, 0, List.of(slot))),
                    () -> Futures.await(reader.account("bert", key)));

            order(3, "suspend bert");
            reads.forEach(read -> assertThatThrownBy(read::run).hasMessageContaining("suspended"));
            order(3, "readmit bert");
            reads.forEach(Runnable::run);
            order(
                    3,
                    "change-key bert --revoke "
                            + SigningKey.generate(new Random(1)).verifyingKey());
            reads.forEach(read -> assertThatThrownBy(read::run).hasMessageContaining("revoked"));
        }
    }

    @Test
    void anOldAuctionIsStillReadFromItsOwnCluster() {
        admin.ok("auction list --cluster " + file);
        Administrator.Ran cancelled = admin.gavel("bid list --account @anna --auction daily --cluster " + file);
        assertThat(cancelled.text()).contains("In daily", "Moving");
        assertThat(cancelled.exit()).isOne();
    }

    @Test
    void aRunningDeskFollowsAtTheSameAddress() throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(desksAddress.resolve("/api/overview"))
                    .header("authorization", "Bearer " + desksAddress.getFragment())
                    .build();
            JsonNode overview = Json.mapper()
                    .readTree(http.send(request, HttpResponse.BodyHandlers.ofString())
                            .body());
            assertThat(overview.required("auctions").findValuesAsText("name"))
                    .containsExactly("secret", "daily", "weekly");
        }
        assertThat(DESKS_NOTES.toString()).contains("to cluster " + third.id());
    }

    @Test
    void noByteOfAProofCanBeChangedAndSoNoAddress() throws IOException {
        connected();
        byte[] proof = Files.readAllBytes(firstProof);
        for (int at = 0; at < proof.length; at++) {
            byte[] changed = proof.clone();
            changed[at] ^= 1;
            Files.write(firstProof, changed);
            assertThat(new Successors(file, told::add).known())
                    .as("byte %d", at)
                    .hasSize(1);
        }
        assertThat(told.getLast()).contains("proves no handover");
        assertThat(connected().id()).isEqualTo(third.id());
    }

    @Test
    void anotherClustersHandoverIsNotFollowed() throws IOException {
        connected();
        Files.write(firstProof, Files.readAllBytes(file.resolveSibling(second.id() + ".handover")));
        assertThat(new Successors(file, told::add).known()).hasSize(1);
    }

    @Test
    void aHandoverThatTheLogRefusedIsNotFollowed() throws IOException {
        SigningKey key = KeyFile.read(folder.resolve("exchange.key"));
        try (Network network = new Network(first)) {
            Block refused =
                    Futures.await(network.client().auditReader().blocks(1, 20, new Credential.Key(key))).stream()
                            .filter(block -> block.body()
                                    .order()
                                    .filter(it -> it.instruction() instanceof Instruction.HandOver)
                                    .isPresent())
                            .findFirst()
                            .orElseThrow();
            Files.write(firstProof, Wire.encode(new HandoverProof(refused)));
        }
        assertThat(new Successors(file, told::add).known()).hasSize(1);
    }

    @Test
    void aProofThatCannotBeKeptIsFollowedWithAWarning() throws IOException {
        Files.createDirectories(firstProof.resolve("in-the-way"));
        assertThat(connected().id()).isEqualTo(third.id());
        assertThat(told).anyMatch(sentence -> sentence.contains("cannot be written"));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aClientThatHasFollowedNeedsNoOldValidator() throws IOException {
        connected();
        admin.stop(configs(1));
        admin.stop(configs(2));
        assertThat(connected().roster()).isEqualTo(third.roster());
        assertThat(admin.ok("bid place north 20 --account @anna --auction weekly --cluster " + file))
                .contains("acknowledged");
    }

    private Cluster connected() {
        try (Network network = new Successors(file, told::add).connect()) {
            return network.cluster();
        }
    }

    private static void startDesk() throws IOException {
        PipedReader printed = new PipedReader();
        PrintWriter out = new PrintWriter(new PipedWriter(printed), true);
        desk = Thread.ofPlatform()
                .daemon()
                .start(() -> Gavel.commandLine()
                        .setOut(out)
                        .setErr(new PrintWriter(DESKS_NOTES))
                        .execute("desk", "--account", folder + "/anna", "--cluster", folder + "/1/b/cluster.json"));
        String line = new BufferedReader(printed).readLine();
        desksAddress = URI.create(line.substring(line.indexOf("http://")));
    }

    private static void order(int epoch, String command) {
        admin.ok(exchange(epoch, command));
    }

    private static String exchange(int epoch, String command) {
        return "exchange %s --key @exchange.key --cluster @%d/a/cluster.json".formatted(command, epoch);
    }

    private static Cluster start(int epoch, String options) throws Exception {
        MEMBERS.forEach(name -> admin.init(epoch, name, 1, ""));
        Cluster made = admin.accept(admin.holdCeremony(epoch, MEMBERS, options + " --threshold 2"));
        admin.start(configs(epoch));
        return made;
    }

    private static String[] configs(int epoch) {
        return MEMBERS.stream()
                .map(name -> epoch + "/" + name + "/validator-0.json")
                .toArray(String[]::new);
    }
}
