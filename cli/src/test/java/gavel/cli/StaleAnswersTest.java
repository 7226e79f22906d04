package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import gavel.cli.Market.Ran;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.Reader;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Trader;
import gavel.crypto.sign.SigningKey;
import gavel.node.net.SocketWatcher;
import gavel.node.port.Incoming;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.ledger.Stage;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.wire.Wire;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * No command, route of the desk or call of the library passes off the word of validators that hear no quorum as current. Here a
 * quorum takes orders and bids all the while, as when it was only slow to answer a read, so that nothing else makes them fail.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StaleAnswersTest {
    private static final Pattern OF_THE_LEDGER = Pattern.compile(String.join(
            "|",
            Urls.AUCTIONS + "(/[^/]+)?",
            Urls.PLACEMENTS,
            Urls.ACCOUNTS + ".*",
            Urls.PAYOUTS,
            Urls.SUCCESSOR,
            Urls.HANDOVER,
            Urls.INHERITANCE,
            Urls.RULES,
            Urls.barredKey(".*"),
            Urls.inheritedName(".*")));

    @TempDir
    static Path folder;

    private static EmbeddedCluster cluster;
    private static Network network;
    private static int tests;
    private static volatile boolean stale;

    /** What validators say of the auctions, in place of the truth, until an order reaches them. */
    private static volatile Optional<AuctionInfo> remembered = Optional.empty();

    /** Of the test's account, and of its auction. */
    private final String name = "day" + ++tests;

    private Client client;

    @BeforeAll
    static void start() throws Exception {
        cluster = new EmbeddedCluster(
                folder.resolve("cluster"), 4, 3, UnaryOperator.identity(), SocketWatcher.NONE, (_, it) -> lets(it));
        network = new Network(cluster.folder().cluster());
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,10,500\nsouth,10,500\n");
        Files.writeString(folder.resolve("offers.csv"), "lot,offered_mw\nnorth,10\n");
        Files.writeString(folder.resolve("bids.csv"), "lot,amount\nnorth,100\n");
    }

    @AfterAll
    static void stop() {
        network.close();
        cluster.close();
    }

    @BeforeEach
    void open() throws IOException {
        stale = false;
        client = network.client();
        Files.writeString(folder.resolve("account.csv"), ok("account create NAME --dir @NAME"));
        Files.writeString(folder.resolve("money.csv"), "account,amount\n" + name + ",5000\n");
        ok("exchange enrol @account.csv");
        ok("exchange credit @money.csv --reference NAME");
        ok("exchange list @lots.csv --name NAME --close +1h");
    }

    @Test
    void noCommandSucceedsOnIt() {
        List<String> doubting = List.of(
                "auction list",
                "auction lots",
                "auction results",
                "auction curve north",
                "auction rows north",
                "account show",
                "account winnings",
                "bid list",
                "bid receipt north --out @receipt.json",
                "bid place north 100",
                "bid send @bids.csv",
                "bid set @bids.csv",
                "bid again",
                "bid put north 100",
                "bid replace north 110",
                "bid withdraw north",
                "exchange enrol @account.csv",
                "exchange pay-out @money.csv --reference out",
                "exchange change-key NAME " + cluster.folder().exchange().verifyingKey(),
                "exchange accounts",
                "exchange payouts",
                "exchange payouts --reference none",
                "exchange list @lots.csv --name other --close +1h",
                "exchange withdraw-lots other north",
                "exchange cancel other --reason Storm",
                "exchange postpone @lots.csv --name other --close +1h --reason Storm",
                "exchange ready",
                "exchange settlement",
                "exchange rows --csv",
                "exchange keys",
                "exchange placement",
                "exchange place @next.json",
                "exchange amend other @offers.csv",
                "exchange curtail other @offers.csv",
                "exchange documents --eic 11XVELTGRID----B --out @papers",
                "exchange suspend NAME",
                "audit export NAME --out @export --key " + cluster.folder().exchangeKeyFile());
        List<String> onlyOrdering = List.of(
                "exchange allow",
                "exchange credit",
                "exchange readmit",
                "exchange hand-over",
                "exchange recall",
                "exchange grant-key",
                "exchange revoke-key",
                "exchange set-root",
                "exchange two-signatures",
                "exchange send");

        // The servers have tests below, and the other two report only what is proved.
        List<String> covered =
                new ArrayList<>(List.of("desk", "board", "exchange run", "rehearse readers", "audit handover"));
        covered.addAll(onlyOrdering);
        doubting.forEach(line -> covered.add(Commands.of(line)));
        assertThat(covered).hasSameElementsAs(Commands.OF_THE_CLUSTER);

        ok("exchange credit @money.csv --reference more");
        ok("bid place south 100");
        postpone();
        ok("bid place north 100");
        stale = true;
        // Those that bid wait for a quorum before they give up, so they do that side by side.
        Map<String, CompletableFuture<Ran>> bidding = doubting.stream()
                .filter(line -> line.startsWith("bid "))
                .collect(Collectors.toMap(
                        line -> line,
                        line -> CompletableFuture.supplyAsync(() -> run(line), Thread::startVirtualThread)));
        SoftAssertions.assertSoftly(softly -> doubting.forEach(line -> {
            Ran ran = bidding.containsKey(line) ? Futures.join(bidding.get(line)) : run(line);
            softly.assertThat(ran.exit()).as("%s: %s", line, ran).isEqualTo(Exit.UNAVAILABLE.code());
        }));
    }

    @Test
    void everyRouteOfTheDeskFailsOrShowsItsDoubt() throws Exception {
        String prefix = "/api/auctions/{auction}/";
        String rows = "\"rows\":[{\"lot\":\"north\",\"amount\":\"100\"}]}";
        Map<String, String> bodies = Map.of(
                "/api/overview",
                "",
                prefix + "bids",
                "",
                prefix + "plan",
                "{\"kind\":\"place\"," + rows,
                prefix + "send",
                "{\"kind\":\"place\"," + rows,
                prefix + "book",
                "{" + rows);
        List<String> covered = new ArrayList<>(bodies.keySet());
        // These ask no validator, or give what is proved, is final, or is only a hint.
        covered.addAll(List.of(
                "/api/proof",
                "/api/files/{kind}",
                "/api/answers/{ticket}",
                "/api/answers/{ticket}/drop",
                "/api/firm",
                "/api/waiting"));
        Stream.of("listing", "awards", "end", "pulse", "put")
                .map(prefix::concat)
                .forEach(covered::add);
        assertThat(new YAMLMapper()
                        .readTree(new File("../docs/desk-api.yaml"))
                        .get("paths")
                        .fieldNames())
                .toIterable()
                .hasSameElementsAs(covered);

        String id = auction().id().toString();
        stale = true;
        try (Served desk = new Served(
                "desk",
                "--account",
                folder.resolve(name),
                "--cluster",
                cluster.folder().clusterFile())) {
            for (Map.Entry<String, String> route : bodies.entrySet()) {
                String path = route.getKey().replace("{auction}", id);
                HttpResponse<String> answer =
                        route.getValue().isEmpty() ? desk.get(path) : desk.post(path, route.getValue());
                assertThat(answer.statusCode() + answer.body())
                        .as(path)
                        .matches("(503.*|200.*(\"doubt\":|\"unconfirmed\").*)hear no quorum.*");
            }
            assertThat(desk.get("/api/auctions/" + "0".repeat(64) + "/bids").statusCode())
                    .isEqualTo(503);
        }
    }

    @Test
    void theBoardMarksIt() throws Exception {
        try (Served board = new Served("board", "--cluster", cluster.folder().clusterFile())) {
            assertThat(board.get(Urls.AUCTIONS).headers().firstValue(Urls.WITHOUT_QUORUM_HEADER))
                    .isEmpty();
            stale = true;
            assertThat(board.get(Urls.AUCTIONS).headers().firstValue(Urls.WITHOUT_QUORUM_HEADER))
                    .isPresent();
        }
    }

    @Test
    void aReadOfTheLibraryFailsUnlessItIsGivenADoubt() {
        SigningKey key = cluster.folder().exchange();
        Map<String, Function<Reader, CompletableFuture<?>>> reads = Map.of(
                "auctions",
                Reader::auctions,
                "auction",
                reader -> reader.auction(name),
                "successor",
                Reader::successor,
                "handover",
                Reader::handover,
                "barredKey",
                reader -> reader.barredKey(key.verifyingKey()),
                "isInheritedName",
                reader -> reader.isInheritedName(name),
                "account",
                reader -> reader.account(name, key),
                "countedAccount",
                reader -> reader.countedAccount(name, key),
                "balances",
                reader -> reader.balances(key, Optional.empty()),
                "countedBalances",
                reader -> reader.countedBalances(key));
        List<String> covered = new ArrayList<>(reads.keySet());
        // What is proved, what is final, one validator's word, and what does not come from the ledger.
        covered.addAll(List.of(
                "listing",
                "result",
                "resultFrom",
                "lot",
                "lots",
                "wins",
                "rows",
                "pages",
                "bulletin",
                "bulletinPages",
                "shares"));
        covered.addAll(List.of(
                "end",
                "cancellation",
                "finalState",
                "fates",
                "awaitsInheritance",
                "status",
                "auctionAt",
                "clockNs",
                "entries"));
        assertThat(Stream.of(Reader.class.getMethods())
                        .filter(method -> method.getReturnType().equals(CompletableFuture.class))
                        .map(Method::getName))
                .hasSameElementsAs(covered);

        stale = true;
        reads.forEach((method, read) -> {
            assertFails(() -> Futures.await(read.apply(client.reader())));
            Doubt doubt = new Doubt();
            assertThat(Futures.await(read.apply(client.reader().despite(doubt))))
                    .isNotNull();
            assertThat(doubt.isRaised()).as(method).isTrue();
        });
        Trader trader = new Trader(client, AccountFolder.open(folder.resolve(name)));
        assertFails(trader::auctions);
        assertFails(trader::account);
        assertFails(trader::countedAccount);
        assertFails(() -> Futures.await(client.exchange(key).payouts(Optional.empty())));
    }

    @Test
    void theirRefusalIsNoneEither() {
        ok("exchange suspend NAME");
        stale = true;
        assertThat(run("account show").exit()).isEqualTo(Exit.UNAVAILABLE.code());
    }

    @Test
    void aMistakeThatMayRestOnItSaysSo() {
        for (boolean doubted : List.of(false, true)) {
            stale = doubted;
            Ran ran = run("exchange withdraw-lots NAME east");
            assertThat(ran.exit()).as(ran.toString()).isEqualTo(Exit.BAD_INPUT.code());
            assertThat(ran.err().contains("may be out of date"))
                    .as(ran.toString())
                    .isEqualTo(doubted);
        }
        stale = false;
        ok("exchange cancel NAME --reason Done");
    }

    @Test
    void anAuctionThatHasEndedIsStillReadByItsId() {
        AuctionInfo first = auction();
        ok("exchange cancel NAME --reason Storm");
        stale = true;
        assertThat(ok("auction lots --auction " + first.id())).contains("north");
        assertThat(Futures.await(client.reader().end(first.id())).stage()).isEqualTo(Stage.CANCELLED);
    }

    @Test
    void aCancellationReachesTheListingThatHasTheNameNow() {
        AuctionInfo first = auction();
        postpone();
        remembered = Optional.of(first);
        assertThat(ok("exchange cancel NAME --reason Fault")).startsWith("Cancelled");
        assertThat(auction().reason()).contains("Fault");
    }

    @Test
    void lotsAreNotCalledWithdrawnWhileALaterListingSellsThem() {
        ok("exchange withdraw-lots NAME north");
        AuctionInfo first = auction();
        ok("exchange postpone @lots.csv --name NAME --close +2h --reason Storm --relist");
        remembered = Optional.of(first);
        assertThat(run("exchange withdraw-lots NAME north").err())
                .contains("give its id in place of its name: " + auction().id());
        ok("exchange cancel NAME --reason Done");
    }

    private static void assertFails(Runnable read) {
        assertThatExceptionOfType(ClusterException.class)
                .isThrownBy(read::run)
                .withMessageContaining("hear no quorum")
                .matches(failure -> !failure.isRefusal());
    }

    private static boolean lets(Incoming request) {
        String path = request.address().replaceFirst("[?].*", "");
        if (path.equals(Urls.ORDERS)) {
            remembered = Optional.empty();
        }
        if (path.equals(Urls.ROLL) && (stale || remembered.isPresent())) {
            request.markWithoutQuorum();
            request.fail(503, "no quorum has signed its roll", new byte[0]);
            return false;
        }
        Optional<Object> old = remembered
                .filter(auction -> path.equals(Urls.AUCTIONS) || path.equals(Urls.auction(auction.name())))
                .map(auction -> path.equals(Urls.AUCTIONS)
                        ? new Replies.Auctions(List.of(auction), Optional.empty())
                        : auction);
        if (old.isPresent() || (stale && OF_THE_LEDGER.matcher(path).matches())) {
            request.markWithoutQuorum();
        }
        old.ifPresent(answer -> request.reply(Wire.encode(answer)));
        return old.isEmpty();
    }

    private void postpone() {
        ok("exchange postpone @lots.csv --name NAME --close +2h --reason Storm");
    }

    private AuctionInfo auction() {
        return Futures.await(client.reader().auction(name));
    }

    private String ok(String line) {
        Ran ran = run(line);
        assertThat(ran.exit()).as("%s: %s", line, ran).isZero();
        return ran.out();
    }

    private Ran run(String line) {
        List<String> words = Stream.of(line.replace("NAME", name).split(" "))
                .map(word -> word.replace("@", folder + File.separator))
                .toList();
        return Market.gavel(cluster, Map.of("--account", folder.resolve(name), "--auction", name), words);
    }
}
