package gavel.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Exchange;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Reader;
import gavel.client.clock.Times;
import gavel.crypto.sign.SigningKey;
import gavel.node.LocalRoster;
import gavel.node.Node;
import gavel.node.port.HttpIncoming;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.Balance;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Reason;
import gavel.protocol.api.Urls;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.opening.LotShares;
import gavel.protocol.roll.RollQuestion;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import gavel.wire.Wire;
import io.vertx.core.json.JsonObject;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One auction on four real processes, bid in and then read through the client library and as plain HTTP. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApiTest {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final SigningKey ANNA = SigningKey.generate(RANDOM);
    private static final SigningKey BORIS = SigningKey.generate(RANDOM);
    private static final Duration BIDDING = Duration.ofSeconds(10);
    private static final int BIDS = 200;

    private static final List<Node> nodes = new ArrayList<>();
    private static Cluster cluster;
    private static Network network;
    private static HttpClient http;
    private static Reader reader;
    private static Exchange exchange;
    private static Listing listing;
    private static Digest auction;
    private static Bidding bidding;
    private static Entries bids;
    private static Entries unfunded;
    private static List<Fate> receipts;
    private static Fate refusal;
    private static Balance whileBidding;
    private static CertifiedResult result;

    @BeforeAll
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    static void runAnAuction(@TempDir Path folder) throws Exception {
        LocalRoster roster = LocalRoster.create(folder, 4, 3, 1);
        cluster = roster.holdCeremony();
        for (int validator = 1; validator <= cluster.size(); validator++) {
            nodes.add(Node.start(roster.config(validator)));
        }
        http = HttpClient.newBuilder().sslContext(PlainHttp.tls(cluster)).build();
        network = new Network(cluster);
        Client client = network.client();
        reader = client.reader();
        exchange = client.exchange(LocalRoster.EXCHANGE);
        exchange.order(new Instruction.Enrol(List.of(
                        new Instruction.Enrolment("anna", ANNA.verifyingKey(), Optional.empty()),
                        new Instruction.Enrolment("boris", BORIS.verifyingKey(), Optional.empty()))))
                .join();
        exchange.order(new Instruction.Credit(
                        "opening", List.of(new Instruction.Transfer("anna", new Money(1_000_000)))))
                .join();
        listing = new Listing(
                "day",
                Times.nowNs() + BIDDING.toNanos(),
                List.of(Listing.Lot.named("north"), Listing.Lot.named("south")));
        auction = listing.id(cluster);
        assertThat(exchange.list(listing, List.of(new Money(100), new Money(100)))
                        .join())
                .isEqualTo(new Outcome.Listed(auction));

        bidding = client.bidding(auction, listing.closeNs(), 0);
        List<Sealer.Value> drafts = new ArrayList<>();
        for (int cents = 1; cents <= BIDS; cents++) {
            drafts.add(draft(ANNA, cents));
        }
        bids = bidding.sealer().seal(drafts, RANDOM);
        unfunded = bidding.sealer().seal(List.of(draft(BORIS, 300)), RANDOM);
        receipts = Futures.all(bidding.send(bids)).join();
        refusal = bidding.send(unfunded).getFirst().join();
        whileBidding = reader.account("anna", ANNA).join().balance();
        result = reader.result(auction).join();
        reader.end(auction).join();
    }

    @AfterAll
    static void stop() {
        http.close();
        network.close();
        nodes.forEach(Node::close);
    }

    @Test
    void bidsGetReceiptsAndOneWithoutFundsIsRefused() {
        assertThat(receipts).hasSize(BIDS).hasOnlyElementsOfType(Fate.Acknowledged.class);
        assertThat(refusal).isEqualTo(new Fate.Unknown(Reason.INSUFFICIENT_FUNDS));
    }

    @Test
    void aLateBidIsRefused() {
        Entries late = bidding.sealer().seal(List.of(draft(ANNA, 400)), RANDOM);
        assertThat(bidding.send(late).getFirst().join()).isEqualTo(new Fate.Refused(Reason.CLOSED));
    }

    @Test
    void theListingIsFoundByName() {
        assertThat(reader.auctions().join()).contains(reader.auction("day").join());
        assertThat(reader.listing(reader.auction("day").join().id()).join()).isEqualTo(listing);
    }

    @Test
    void severalLotsComeAsEachWouldAlone() {
        assertThat(reader.lots(auction, List.of(1, 0)).join())
                .extracting(lot -> lot.result())
                .containsExactly(
                        result.result().lots().get(1), result.result().lots().get(0));
        assertThat(reader.lots(auction, Collections.nCopies(Limits.LOTS + 1, 1)).join())
                .hasSize(Limits.LOTS + 1);
        assertThat(reader.lots(auction, List.of(0, 99)))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withMessageContaining("lots are numbered 0 to");
    }

    @Test
    void theRevealedSetIsTheSameByLotAndInBulk() {
        List<RevealedRow> bulk = new CopyOnWriteArrayList<>();
        reader.rows(result, 0, bulk::addAll).join();
        assertThat(bulk)
                .hasSize(BIDS)
                .isEqualTo(reader.lot(auction, 1).thenCompose(reader::rows).join());
        assertThat(bulk)
                .filteredOn(row -> row.status() == Status.WON)
                .extracting(RevealedRow::amount)
                .containsExactly(Optional.of(new Money(BIDS)));
    }

    @Test
    void aQuorumsSharesOpenAPageOfTheRevealedSetAgain() {
        // A validator serves shares once it has opened everything itself, which settlement waits for in only a quorum.
        List<LotShares> shares = new ArrayList<>();
        for (int validator = 1; validator <= cluster.size() && shares.size() < cluster.quorum(); validator++) {
            reader.shares(validator, 0, auction, 1, 0)
                    .thenAccept(shares::add)
                    .exceptionally(_ -> null)
                    .join();
        }
        LongStream revealed = reader.lot(auction, 1).thenCompose(reader::rows).join().stream()
                .limit(Page.ROWS)
                .mapToLong(row -> row.amount().orElseThrow().cents());
        assertThat(LotShares.open(cluster, shares))
                .isEqualTo(LongStream.concat(revealed, LongStream.of(100)).toArray());
    }

    @Test
    void everySlotHasAFinalFate() {
        List<Digest> slots = List.of(unfunded.slot(auction, 0, 0), bids.slot(auction, 0, 7));
        List<Fate> fates = reader.fates(result.result().summary(), 0, slots).join();
        assertThat(fates.getFirst()).isEqualTo(new Fate.Excluded());
        assertThat(fates.getLast().rank().orElseThrow())
                .isLessThanOrEqualTo(receipts.get(7).rank().orElseThrow());
    }

    @Test
    void theWinnerPaysAndTheRestComesBack() {
        assertThat(whileBidding.funds()).isEqualTo(new Money(1_000_000));
        assertThat(reader.balances(LocalRoster.EXCHANGE, Optional.of(auction)).join())
                .extracting(
                        balance -> balance.free().cents(),
                        balance -> balance.charged().cents())
                .containsExactly(tuple(1_000_000L - BIDS, (long) BIDS), tuple(0L, 0L));
    }

    @Test
    void anAccountCannotReadAnother() {
        assertThatThrownBy(() -> reader.account("anna", BORIS).join())
                .hasMessageContaining("no account anna has this key");
        assertThatThrownBy(() -> reader.balances(BORIS, Optional.empty()).join())
                .hasMessageContaining("only the exchange");
    }

    @Test
    void aReaderWaitingOnACancelledAuctionLearnsWhy() {
        Listing other = new Listing("other", Times.nowNs() + Duration.ofHours(1).toNanos(), listing.lots());
        exchange.list(other, List.of(Money.ZERO, Money.ZERO)).join();
        exchange.order(new Instruction.Cancel(other.id(cluster), "storm")).join();
        assertThatThrownBy(() -> reader.result(other.id(cluster)).join()).hasMessageContaining("cancelled: storm");
    }

    @Test
    void everyReplyInJsonMatchesTheOpenApiFile() throws Exception {
        byte[] slots = Wire.concat(bids.slot(auction, 0, 0), Digest.ZERO);
        Order order = Order.sign(
                cluster,
                LocalRoster.EXCHANGE,
                Times.nowNs(),
                new Order.After(Long.MAX_VALUE, new Instruction.Suspend("boris", false)));
        var question = new EntryQuestion.Body(1, false, true, 0, new byte[] {-1}, new byte[0]);
        Order cancel = Order.sign(
                cluster,
                LocalRoster.EXCHANGE,
                Times.nowNs(),
                new Order.After(Long.MAX_VALUE, new Instruction.Cancel(auction, "Late")));
        Listing open = new Listing("unsettled", Times.nowNs() + 3_600_000_000_000L, List.of(Listing.Lot.named("lot")));
        exchange.list(open, List.of(Money.ZERO)).join();
        Map<String, byte[]> bodies = Map.of(
                "holdCancellation",
                Wire.encode(cancel),
                "submit",
                bids.only(0).bytes(),
                "receipts",
                slots,
                "fates",
                slots,
                "order",
                Wire.encode(order),
                "ownEntries",
                Wire.encode(EntryQuestion.sign(cluster, auction, ANNA, question)),
                "roll",
                Wire.encode(RollQuestion.sign(cluster, 1, Digest.ZERO, ANNA, List.of(), 1)),
                "watch",
                Wire.encode(RollQuestion.sign(cluster, 1, Digest.ZERO, ANNA, List.of(), 1)),
                "unwatch",
                Digest.ZERO.bytes());
        Map<String, Object> values = new HashMap<>(Map.of(
                "auction",
                auction,
                "lot",
                1,
                "lots",
                "0,1",
                "key",
                LocalRoster.EXCHANGE.verifyingKey().toString(),
                "account",
                "anna",
                "chunk",
                0,
                "page",
                0,
                "from",
                1,
                "to",
                3));
        values.put("cluster", cluster.id());
        values.put("order", Digest.ZERO);
        values.put("height", awaitJson(Urls.auction(auction) + "/end", null).getLong("endedAt"));
        ReceiptHeader batch =
                ((Fate.Acknowledged) receipts.getFirst()).receipt().next().header();
        values.putAll(Map.of(
                "lane",
                batch.lane(),
                "number",
                batch.number() - 1,
                "digest",
                batch.previous().certified()));
        for (OpenApi.Operation operation : OpenApi.operations()) {
            // A public auction has no bulletin. ConfidentialTest holds that reply to the file. Nor has this cluster a
            // placement to give.
            if (operation.schema().isPresent()
                    && !List.of("bulletin", "placement").contains(operation.id())) {
                String url = operation.id().equals("terms") ? Urls.terms(open.id(cluster)) : operation.url(values);
                JsonObject reply = awaitJson(Urls.withEdition(url), bodies.get(operation.id()));
                assertThat(OpenApi.faults(operation.schema().get(), reply))
                        .as(operation.id())
                        .isEmpty();
            }
        }
        exchange.cancel(open.id(cluster), "Done").outcome().join();
        assertThat(call(Urls.OPENAPI, null).body()).isEqualTo(OpenApi.text());
    }

    @Test
    void theOpenApiFileHasEveryRouteAndNoOther() throws Exception {
        assertThat(nodes.getFirst().api().routes())
                .map(route -> route.method().name().toLowerCase(Locale.ROOT) + " "
                        + route.path().replaceAll(":(\\w+)", "{$1}"))
                .containsExactlyInAnyOrderElementsOf(OpenApi.operations().stream()
                        .map(operation -> operation.method() + " " + operation.path())
                        .toList());
    }

    static Stream<Arguments> badRequests() {
        String entries = Urls.entries(auction);
        return Stream.of(
                arguments(entries, new byte[0], 400, "the body is empty"),
                arguments(entries, new byte[100], 400, "not whole entries"),
                arguments(entries, new byte[Entries.SIZE], 400, "format version 0"),
                arguments(entries, new byte[513 * Entries.SIZE], 413, "at most 512 entries"),
                arguments(entries, oldEntries(513), 413, "at most 512 entries"),
                arguments(entries + "?standbyFor=2", oldEntries(513), 413, "at most 512 entries"),
                arguments(Urls.STATUS + "?a" + "&a".repeat(32), null, 413, "at most 32 parameters"),
                arguments(Urls.inheritedName("a".repeat(257)), null, 400, "at most 256 characters"),
                arguments(entries, null, 405, "methods"),
                arguments(Urls.auction("day") + "/entries", new byte[1], 400, "auction id"),
                arguments(Urls.fates(auction), new byte[33], 400, "not whole slots"),
                arguments(Urls.ORDERS, new byte[9], 400, "the order"),
                arguments(Urls.lot(auction, 2), null, 404, "numbered 0 to 1"),
                arguments(Urls.lot(auction, 2) + "?lot=0", null, 404, "numbered 0 to 1"),
                arguments(Urls.lot(auction, -1), null, 400, "whole number"),
                arguments(Urls.result(auction) + "?waitMs=99999999999", null, 400, "from 0 to 10000"),
                arguments(Urls.result(Digest.ZERO), null, 404, "no auction"),
                arguments(Urls.rows(auction) + "?lot=1&page=9", null, 404, "no such page"),
                arguments("/v2/status", null, 404, "addresses"));
    }

    @ParameterizedTest
    @MethodSource("badRequests")
    void aBadRequestGetsAProblemThatNamesTheCause(String url, byte[] body, int status, String detail) throws Exception {
        HttpResponse<String> reply = call(url, body);
        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(reply.headers().firstValue("content-type")).contains(HttpIncoming.PROBLEM_TYPE);
        assertThat(OpenApi.faults("Problem.Body", new JsonObject(reply.body()))).isEmpty();
        assertThat(reply.body()).contains(detail);
    }

    /** In the layout of 3.0.0, which is shorter than today's. */
    private static byte[] oldEntries(int count) {
        int size = Entries.sizeIn(new byte[] {1});
        byte[] bytes = new byte[count * size];
        for (int at = 0; at < bytes.length; at += size) {
            Arrays.fill(bytes, at, at + 2, (byte) 1);
        }
        return bytes;
    }

    /** An HTTP client would refuse to send it. */
    @Test
    void anAddressThatCannotBeDecodedGetsAProblemToo() throws Exception {
        URI server = address("/");
        try (Socket socket =
                PlainHttp.tls(cluster).getSocketFactory().createSocket(server.getHost(), server.getPort())) {
            socket.getOutputStream()
                    .write("GET /v1/auctions/50%zz HTTP/1.1\r\nHost: gavel\r\nConnection: close\r\n\r\n"
                            .getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .contains("400", HttpIncoming.PROBLEM_TYPE, "the address is malformed");
        }
    }

    @Test
    void aBalanceNeedsAPassThatIsSignedAndFresh() throws Exception {
        Pass old = Pass.sign(cluster, ANNA, Times.nowNs() - 2 * Pass.LIFE.toNanos());
        HttpRequest.Builder bare = HttpRequest.newBuilder(address(Urls.account("anna")));
        for (HttpRequest.Builder request : List.of(
                bare,
                bare.copy().header("authorization", old.header()),
                bare.copy().header("authorization", new Pass(old.key(), Times.nowNs(), old.signature()).header()))) {
            assertThat(http.send(request.build(), BodyHandlers.ofString()).statusCode())
                    .isEqualTo(401);
        }
    }

    @Test
    void soDoesTheLatestCommitWhoseOutcomeCanNameAnAccount() throws Exception {
        HttpRequest.Builder bare = HttpRequest.newBuilder(address(Urls.CANCELLATIONS));
        assertThat(http.send(bare.build(), BodyHandlers.ofString()).statusCode())
                .isEqualTo(401);
        bare.header("authorization", Pass.sign(cluster, ANNA, Times.nowNs()).header());
        assertThat(http.send(bare.build(), BodyHandlers.ofString()).statusCode())
                .isEqualTo(403);
    }

    /** The first validator may be a moment behind those that the library asked. */
    private static JsonObject awaitJson(String url, byte[] body) throws Exception {
        HttpResponse<String> reply = call(url, body);
        for (int tries = 0; reply.statusCode() != 200 && tries < 100; tries++) {
            Thread.sleep(100);
            reply = call(url, body);
        }
        assertThat(reply.statusCode()).as(url + " " + reply.body()).isEqualTo(200);
        return new JsonObject(reply.body());
    }

    private static HttpResponse<String> call(String url, byte[] body) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(address(url))
                .header(
                        "authorization",
                        Pass.sign(cluster, LocalRoster.EXCHANGE, Times.nowNs()).header());
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofByteArray(body));
        }
        return http.send(request.build(), BodyHandlers.ofString());
    }

    private static URI address(String url) {
        return PlainHttp.address(cluster, 1, url);
    }

    private static Sealer.Value draft(SigningKey key, long cents) {
        return Sealer.Value.onNewLine(
                new Sealer.Bidder(key, 0), 1, Revision.EARLIEST, new Money(cents), new Money(500), RANDOM);
    }
}
