package gavel.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.audit.Audit;
import gavel.client.audit.Complaint;
import gavel.client.audit.Export;
import gavel.client.audit.Exporter;
import gavel.client.audit.Progress;
import gavel.client.audit.TwoDays;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Answers;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Reason;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.Evidence;
import gavel.protocol.file.Json;
import gavel.protocol.file.RowProofFile;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Product;
import gavel.protocol.market.Ties;
import gavel.protocol.tally.Bulletin;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.SlotFate;
import gavel.protocol.tally.Status;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.json.JsonObject;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One confidential auction on two shards of real validators, read by a stranger, a rival, its owner and an auditor. */
class ConfidentialTest {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Map<String, SigningKey> keys = new LinkedHashMap<>();
    private static final Map<String, Entries> entries = new HashMap<>();
    private static final Map<Integer, ReceiptHeader> batches = new HashMap<>();
    private static final List<Node> nodes = new ArrayList<>();
    private static Cluster cluster;
    private static Network network;
    private static Client client;
    private static HttpClient http;
    private static Digest auction;
    private static Summary summary;
    private static String rival;
    private static String farWinner;

    /** One for each shard. */
    private static List<String> losers;

    private record Bid(int lot, long cents, int mw) {}

    @BeforeAll
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void run(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 4, 3, 2);
        cluster = roster.holdCeremony();
        nodes.addAll(TwoDays.start(roster, cluster));
        network = new Network(cluster);
        client = network.client();
        http = HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build();
        rival = enrol("rival", 0);
        farWinner = enrol("winner", 1);
        losers = List.of(enrol("near-loser", 0), enrol("far-loser", 1));
        Listing listing = new Listing(
                "day",
                Times.nowNs() + Duration.ofSeconds(10).toNanos(),
                new MarketRules(Ties.EARLIEST, Collateral.DEPOSIT, Disclosure.CONFIDENTIAL),
                List.of(
                        Listing.Lot.named("hour").with(Product.megawatts(10, 60)),
                        Listing.Lot.named("cable"),
                        Listing.Lot.named("unwanted")));
        client.exchange(LocalRoster.EXCHANGE)
                .list(listing, Collections.nCopies(3, new Money(10)))
                .join();
        auction = listing.id(cluster);
        bid(listing, rival, new Bid(0, 90, 6), new Bid(1, 500, 0));
        bid(listing, farWinner, new Bid(0, 80, 6), new Bid(1, 700, 0));
        bid(listing, losers.get(0), new Bid(0, 40, 3), new Bid(1, 500, 0), new Bid(0, 9_999, 1));
        bid(listing, losers.get(1), new Bid(0, 40, 2), new Bid(0, 5, 7));
        client.reader().end(auction).join();
        summary = lot(0).summary();
    }

    @AfterAll
    static void stop() {
        http.close();
        network.close();
        nodes.forEach(Node::close);
    }

    @Test
    void anyoneGetsTheWinnersAndOneCurveOfAllShards() {
        assertThat(IntStream.range(0, 3)
                        .mapToObj(lot -> client.reader().bulletin(lot(lot)).join()))
                .containsExactly(
                        new Bulletin(
                                List.of(rival, farWinner), List.of(step(90, 6), step(80, 6), step(40, 5), step(5, 7))),
                        new Bulletin(List.of(farWinner), List.of(step(700, 1), step(500, 2))),
                        new Bulletin(List.of(), List.of()));
    }

    @Test
    void aTraderGetsEachOfItsRowsAlone() {
        List<Fate> fates =
                client.reader().as(key(rival)).fates(summary, 0, slots(rival)).join();

        assertThat(fates).map(fate -> ((Fate.Revealed) fate).row().status()).containsExactly(Status.WON, Status.LOST);
        assertThat(fates).noneMatch(fate -> namesALoser(Wire.encode(((Fate.Revealed) fate).proof())));
    }

    @Test
    void rowsOnOnePageTravelTogetherAndAreKeptApart() throws Exception {
        String owner = losers.getLast();
        byte[] reply = call(
                        1,
                        Urls.fates(auction) + "?grouped=1",
                        Optional.of(Wire.concat(slots(owner).toArray())),
                        pass(key(owner), Duration.ZERO))
                .body();

        List<SlotFate> said = Wire.decode(Replies.Fates.class, reply).fates();
        assertThat(said.getLast()).isEqualTo(new SlotFate.Beside(0));
        assertThat(((SlotFate.Included) said.getFirst()).proof().page().page().slots())
                .isEqualTo(slots(owner));
        assertThat(client.reader()
                        .as(key(owner))
                        .fates(summary, 1, slots(owner))
                        .join())
                .flatMap(fate ->
                        ((Fate.Revealed) fate).proof().rowsUnder(summary).keySet())
                .isEqualTo(slots(owner));
    }

    /** The askers know far more than they could: the losers' slots, and where their batches are. */
    @Test
    void noRouteNamesALoserToAStrangerOrARival() throws Exception {
        Set<String> shownToTheExchange = new TreeSet<>();
        long height = client.auditReader().ended(auction).join().endedAt();
        for (int shard = 0; shard < 2; shard++) {
            ReceiptHeader batch = Objects.requireNonNull(batches.get(shard));
            Map<String, Object> values = new HashMap<>(Map.of(
                    "auction",
                    auction,
                    "lot",
                    0,
                    "lots",
                    "0,1,2",
                    "account",
                    losers.get(shard),
                    "chunk",
                    0,
                    "page",
                    0,
                    "name",
                    "day"));
            values.put("cluster", cluster.id());
            values.put("order", Digest.ZERO);
            values.put("placement", Digest.ZERO);
            values.put("key", key(losers.get(shard)).verifyingKey());
            values.putAll(Map.of("from", 1, "to", height, "height", height));
            values.putAll(Map.of(
                    "lane",
                    batch.lane(),
                    "number",
                    batch.number() - 1,
                    "digest",
                    batch.previous().certified()));
            byte[] slots = Wire.concat(slots(losers.get(shard)).toArray());
            byte[] everyGroup = new byte[32];
            Arrays.fill(everyGroup, (byte) -1);
            byte[] question = Wire.encode(EntryQuestion.sign(
                    cluster, auction, key(rival), new EntryQuestion.Body(1, false, true, 0, everyGroup, new byte[0])));
            for (OpenApi.Operation operation : OpenApi.operations()) {
                String url = Urls.withEdition(operation.url(values)) + "&grouped=1&lane=" + batch.lane();
                Optional<byte[]> body = Optional.of(operation.id().equals("ownEntries") ? question : slots)
                        .filter(_ -> operation.method().equals("post"));
                if (namesALoser(call(shard, url, body, pass(LocalRoster.EXCHANGE, Duration.ZERO))
                        .body())) {
                    shownToTheExchange.add(operation.id());
                }
                for (String pass : List.of(
                        "", pass(key(rival), Duration.ZERO), pass(SigningKey.generate(RANDOM), Duration.ZERO))) {
                    HttpResponse<byte[]> reply = call(shard, url, body, pass);
                    assertThat(namesALoser(reply.body()) && !operation.id().equals("account"))
                            .as(url)
                            .isFalse();
                    if (Set.of("account", "fates", "shares", "chunk", "checkpoint")
                            .contains(operation.id())) {
                        assertThat(reply.statusCode()).as(url).isEqualTo(pass.isEmpty() ? 401 : 403);
                    }
                }
            }
        }
        assertThat(shownToTheExchange).contains("rows", "fates", "batches", "shares", "blocks");
        assertThat(call(0, "/board/shards/1" + Urls.rows(auction), Optional.empty(), "")
                        .statusCode())
                .isEqualTo(401);
    }

    /** Whoever opens a further route must think of this auction, and then add it here. */
    @Test
    void onlyTheseRoutesOfAnAuctionTakeNoPass() {
        assertThat(nodes.getFirst().api().routes())
                .filteredOn(route -> route.audience() == Access.Audience.ANYONE
                        && route.path().startsWith(Urls.auction(":auction/")))
                .map(route -> route.segments().getLast())
                .containsOnly("entries", "receipts", "lots", ":lot", "bulletin", "result", "end", "listing");
        assertThat(new Route(HttpMethod.GET, "/new", Request::replyEmpty).audience())
                .isEqualTo(Access.Audience.EXCHANGE);
    }

    @Test
    void aForgerDoesNotLearnThatAnAccountHasMetItsAllowance() throws Exception {
        Exchange exchange = client.exchange(LocalRoster.EXCHANGE);
        MarketRules rules = client.reader().listing(auction).join().market();
        Listing open = new Listing(
                "open", Times.nowNs() + Duration.ofHours(1).toNanos(), rules, List.of(Listing.Lot.named("lot")));
        exchange.order(new Instruction.Allow(List.of(new Instruction.Allowance(rival, 0))))
                .join();
        exchange.list(open, List.of(Money.ZERO)).join();
        Bidding bidding = client.bidding(open.id(cluster), open.closeNs(), 0);
        Entries real = seal(bidding, rival, new Bid(0, 1, 0));
        Function<Entries, Optional<Reason>> refusal =
                entry -> bidding.post(1, entry).join().answers().getFirst() instanceof Answers.Refused refused
                        ? Optional.of(refused.reason())
                        : Optional.empty();
        LocalRoster.await("it is refused", () -> refusal.apply(real).equals(Optional.of(Reason.TOO_MANY_BIDS)));

        byte[] forged = real.bytes().clone();
        forged[Entries.LINE_AT]++;

        assertThat(refusal.apply(new Entries(forged))).contains(Reason.BAD_SIGNATURE);
    }

    @Test
    void aStrangerIsToldWhy() {
        assertThatThrownBy(() -> Futures.await(client.reader().rows(lot(0)))).hasMessageContaining("confidential");
    }

    @Test
    void aBulletinMatchesTheOpenApiFile() throws Exception {
        byte[] json = Json.encode(client.reader().bulletinPages(lot(0), 0).join());

        assertThat(OpenApi.faults("Replies.Pages", new JsonObject(new String(json, StandardCharsets.UTF_8))))
                .isEmpty();
    }

    @Test
    void anOldPassFinishesAnExportButReachesNoLaterAuction() throws Exception {
        String old = pass(LocalRoster.EXCHANGE, Duration.ofMinutes(30));
        String checkpoint =
                Urls.checkpoint(client.auditReader().ended(auction).join().endedAt());

        assertThat(call(0, checkpoint, Optional.empty(), old).statusCode()).isEqualTo(200);
        assertThat(call(0, checkpoint + "/pages/0", Optional.empty(), old).statusCode())
                .isEqualTo(401);
        assertThat(call(0, Urls.rows(auction), Optional.empty(), old).statusCode())
                .isEqualTo(401);
    }

    @Test
    void onlyTheExchangesPassExportsAndTheAuditPasses(@TempDir Path folder) throws Exception {
        Export export = new Export(folder);
        Credential rivals = new Credential.Key(key(rival));
        assertThatThrownBy(() -> Exporter.export(client, auction, rivals, export, Progress.NONE))
                .hasMessageContaining("only the exchange");
        assertThat(folder).isEmptyDirectory();

        Exporter.export(
                client,
                auction,
                new Credential.Given(Pass.sign(cluster, LocalRoster.EXCHANGE, Times.nowNs())),
                export,
                Progress.NONE);

        Audit audit = Audit.of(cluster, export, Progress.NONE);
        assertThat(audit.verdict()).isEqualTo(Audit.Verdict.PASSED);
        assertThat(audit.totals().orElseThrow().money().charged()).isEqualTo("15.00");
        Fate.Revealed own = (Fate.Revealed) client.reader()
                .as(key(rival))
                .fates(summary, 0, slots(rival))
                .join()
                .getLast();
        new RowProofFile(own.row().slot(), own.proof()).write(folder.resolve("proof"));
        assertThat(Files.getPosixFilePermissions(folder.resolve("proof")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Complaint.settle(cluster, export, Evidence.read(folder.resolve("proof")))
                        .verdict())
                .isEqualTo(Complaint.Verdict.COUNTED);
    }

    private static boolean namesALoser(byte[] reply) {
        String hex = HexFormat.of().formatHex(reply);
        return losers.stream()
                .flatMap(loser -> Stream.concat(
                        Stream.of(
                                loser.getBytes(StandardCharsets.UTF_8),
                                Wire.encode(key(loser).verifyingKey())),
                        slots(loser).stream().map(Digest::bytes)))
                .anyMatch(secret -> hex.contains(HexFormat.of().formatHex(secret)));
    }

    /** Asks validator 1 until it has an answer, since it may be the last to get the rows. */
    private static HttpResponse<byte[]> call(int shard, String url, Optional<byte[]> body, String pass)
            throws Exception {
        int port = cluster.roster().member(1).endpoints().get(shard).apiPort();
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + url))
                .header("Accept", Urls.WIRE_TYPE);
        body.ifPresent(bytes -> request.POST(HttpRequest.BodyPublishers.ofByteArray(bytes)));
        if (!pass.isEmpty()) {
            request.header("Authorization", pass);
        }
        for (int tries = 0; tries < 200; tries++) {
            HttpResponse<byte[]> reply = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            if (reply.statusCode() != 204 && reply.statusCode() != 503) {
                return reply;
            }
            Thread.sleep(100);
        }
        throw new AssertionError(url + " has no answer");
    }

    private static String pass(SigningKey key, Duration age) {
        return Pass.sign(cluster, key, Times.nowNs() - age.toNanos()).header();
    }

    private static ProvedLot lot(int lot) {
        return client.reader().lot(auction, lot).join();
    }

    private static Bulletin.Step step(long cents, long quantity) {
        return new Bulletin.Step(new Money(cents), quantity);
    }

    private static SigningKey key(String account) {
        return Objects.requireNonNull(keys.get(account));
    }

    private static List<Digest> slots(String account) {
        Entries own = Objects.requireNonNull(entries.get(account));
        return IntStream.range(0, own.count())
                .mapToObj(at -> own.slot(auction, cluster.shardOf(account), at))
                .toList();
    }

    private static String enrol(String prefix, int shard) {
        String name = TwoDays.name(cluster, prefix, shard);
        keys.put(name, SigningKey.generate(RANDOM));
        Exchange exchange = client.exchange(LocalRoster.EXCHANGE);
        exchange.order(new Instruction.Enrol(
                        List.of(new Instruction.Enrolment(name, key(name).verifyingKey(), Optional.empty()))))
                .join();
        exchange.order(new Instruction.Credit(name, List.of(new Instruction.Transfer(name, new Money(10_000)))))
                .join();
        return name;
    }

    private static Entries seal(Bidding bidding, String account, Bid... bids) {
        int shard = cluster.shardOf(account);
        return bidding.sealer()
                .seal(
                        IntStream.range(0, bids.length)
                                .mapToObj(at -> Sealer.Value.bid(
                                                new Sealer.Bidder(key(account), shard),
                                                bids[at].lot,
                                                Line.numbered(at + 1),
                                                Revision.EARLIEST,
                                                Entries.NO_MARK,
                                                new Money(bids[at].cents),
                                                new Money(1_000))
                                        .withMegawatts(bids[at].mw))
                                .toList(),
                        RANDOM);
    }

    private static void bid(Listing listing, String account, Bid... bids) {
        int shard = cluster.shardOf(account);
        Bidding bidding = client.bidding(auction, listing.closeNs(), shard);
        Entries sealed = seal(bidding, account, bids);
        entries.put(account, sealed);
        for (Fate fate : Futures.all(bidding.send(sealed)).join()) {
            batches.put(shard, ((Fate.Acknowledged) fate).receipt().next().header());
        }
    }
}
