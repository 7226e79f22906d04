package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.read.Watch;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Trader;
import gavel.core.host.Peer;
import gavel.node.NodeConfig;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.tally.RevealedRow;
import gavel.rehearsal.cluster.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The traders and the exchange keep the cluster file of the ceremony throughout. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlacementTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
    private static final List<String> TRADERS = List.of("anna", "boris", "carl");
    private static final String CLUSTER = " --cluster @first.json";
    private static final String KEY = " --key @exchange.key" + CLUSTER;

    @TempDir
    Path folder;

    private final Function<Peer, Roster.Endpoint> addresses = Addresses.loopback();
    private Administrator admin;
    private Cluster first;

    @BeforeEach
    void startOneShard() throws Exception {
        admin = new Administrator(folder);
        String exchange = admin.ok("exchange create-key @exchange.key").strip();
        MEMBERS.forEach(name -> admin.init(1, name, 1, ""));
        first = admin.holdCeremony(1, MEMBERS, "--name grid --threshold 3 --exchange " + exchange);
        ClusterFile.write(folder.resolve("first.json"), first);
        admin.start(configs(0));
        for (String name : TRADERS) {
            Files.writeString(folder.resolve("row.csv"), admin.ok("account create " + name + " --dir @" + name));
            admin.ok("exchange enrol @row.csv" + KEY);
        }
        Files.writeString(folder.resolve("money.csv"), "account,amount\nanna,1000\nboris,1000\ncarl,1000\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,1,100\n");
        admin.ok("exchange credit @money.csv --reference first" + KEY);
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void aClusterGoesFromOneShardToThreeToTwoAndBackToThree() throws Exception {
        trade("monday", Map.of("anna", 0, "boris", 0, "carl", 0));

        try (Network desk = new Network(first)) {
            Trader carl = new Trader(desk.client(), AccountFolder.open(folder.resolve("carl")));
            try (Watch watch = carl.watch(true, () -> {})) {
                drawUp("three", "--shards 3 --addresses " + machines(1, 2), "anna,1\nboris,2\ncarl,2\n");
                admin.refused("exchange place @three.json" + KEY, 1, "gavel validator accept");
                accept("three");
                admin.refused("exchange place @three.json" + KEY, 3, "new shard 1");
                begin(1, 2);
                admin.ok("exchange list @lots.csv --name tuesday --close +1h" + KEY);
                admin.ok("bid place north 77 --auction tuesday --account @anna" + CLUSTER);
                admin.refused("exchange place @three.json" + KEY, 1, "only between auctions");
                admin.ok("exchange cancel tuesday --reason Growing" + KEY);
                assertThat(admin.ok("exchange place @three.json" + KEY)).startsWith("Ordered.");
                assertThat(admin.ok("exchange place @three.json" + KEY)).startsWith("Already ordered.");
                admin.start();
                assertThat(admin.ok("exchange ready" + CLUSTER)).isNotEmpty();
                while (watch.current()
                        .filter(it -> it.schedule().placement().isPresent()
                                && it.own().isPresent())
                        .isEmpty()) {
                    Thread.sleep(50);
                }
            }
        }
        trade("tuesday", Map.of("anna", 1, "boris", 2, "carl", 2));

        drawUp("two", "--shards 2", "anna,0\nboris,1\ncarl,1\n");
        admin.refused("validator accept @1/a/validator-0.json @two.json", 1, "not archived: tuesday");
        admin.refused("exchange place @two.json" + KEY, 1, "gavel validator archive");
        MEMBERS.forEach(name -> admin.ok("validator archive @1/" + name + "/validator-2.json --to @shelf --keep 0"));
        accept("two");
        admin.ok("exchange place @two.json" + KEY);
        admin.stop(configs(2));
        trade("wednesday", Map.of("anna", 0, "boris", 1, "carl", 1));
        admin.refused("audit export tuesday --out @stranded" + KEY, 1, "archived");
        admin.refused("bid list --auction tuesday --account @boris" + CLUSTER, 1, "archived");
        assertThat(admin.ok("account winnings --auction tuesday --account @carl" + CLUSTER))
                .contains("40.00");

        admin.start(configs(2));
        try (Stream<Path> shelf = Files.list(folder.resolve("shelf"))) {
            for (Path file : shelf.toList()) {
                int validator = Integer.parseInt(file.toString().replaceAll(".*-validator-(\\d)-.*", "$1"));
                admin.ok("validator unarchive @1/" + MEMBERS.get(validator - 1) + "/validator-2.json " + file);
            }
        }
        for (String day : List.of("monday", "tuesday", "wednesday")) {
            admin.ok("audit export " + day + " --out @export-" + day + KEY);
            admin.ok("audit @export-" + day + " --chain @chain.json" + CLUSTER);
            Path fresh = folder.resolve("fresh-" + day);
            AccountFolder.create(
                    fresh,
                    "boris",
                    AccountFolder.open(folder.resolve("boris")).keys().getFirst());
            assertThat(admin.ok("bid list --auction " + day + " --account " + fresh + CLUSTER))
                    .contains("30.00");
        }

        drawUp("again", "--shards 3 --addresses " + machines(2), "anna,2\nboris,0\ncarl,1\n");
        admin.refused("validator accept @1/a/validator-0.json @again.json", 1, "former process of shard 2");
        admin.stop(configs(2));
        accept("again");
        begin(2);
        admin.ok("exchange place @again.json" + KEY);
        admin.start();
        trade("thursday", Map.of("anna", 2, "boris", 0, "carl", 1));
        admin.refused("audit export tuesday --out @gone" + KEY, 1, "archived");
        assertThat(admin.ok("exchange accounts --csv" + KEY).lines())
                .hasSize(4)
                .anyMatch(line -> line.startsWith("carl") && line.contains("840.00"));
    }

    @Test
    void aPlacementThatCannotWorkIsNotDrawnUp() throws IOException {
        String draw = "exchange placement @next.json" + KEY;
        admin.refused(draw + " --shards 2", 2, "endpoint of a in the new shard 1");
        admin.refused(draw + " --shards 65", 2, "1 to 64 shards");
        admin.refused(draw + " --shards 2 --addresses " + machines(1, 2), 2, "no process of a new shard");
        for (var row : Map.of("anna,1", "the last is 0", "nobody,0", "not enrolled", "anna,0\nanna,0", "twice")
                .entrySet()) {
            Files.writeString(folder.resolve("pins.csv"), "account,shard\n" + row.getKey() + "\n");
            admin.refused(draw + " --pins @pins.csv", 2, row.getValue());
        }
        assertThat(folder.resolve("next.json")).doesNotExist();

        Files.writeString(folder.resolve("day.csv"), "account,bids\nanna,500\nboris,300\ncarl,200\n");
        assertThat(admin.ok(draw + " --shards 2 --level @day.csv --addresses " + machines(1)))
                .contains("would have 500 of those bids, and has 1,000 now");
        assertThat(admin.ok("exchange placement" + KEY)).startsWith("Placement 0 has 1 shard and");
    }

    @Test
    void aShardBeginsAfterASecondDraftAndRefillsWhileItsRemovalWaits() throws Exception {
        drawUp("dropped", "--shards 2 --addresses " + machines(1), "anna,1\n");
        accept("dropped");
        for (String config : configs(1)) {
            genesis(config, 1);
        }
        drawUp("two", "--shards 2 --addresses " + machines(1), "anna,1\n");
        accept("two");
        begin(1);
        admin.ok("exchange place @two.json" + KEY);

        drawUp("one", "--shards 1", "anna,0\n");
        accept("one");
        admin.stop(configs(1)[0]);
        emptyFolder(configs(1)[0], 1);
        admin.start(configs(1)[0]);

        assertThat(admin.ok("exchange ready" + CLUSTER)).contains("4 of 4 validators are ready");
    }

    @Test
    @ExpectedToFail(value = "it tries to open the running process's store", withExceptions = AssertionError.class)
    void genesisCanBeRepeatedWhileTheNewShardAwaitsItsOrder() throws Exception {
        drawUp("two", "--shards 2 --addresses " + machines(1), "anna,1\n");
        accept("two");
        begin(1);

        assertThat(admin.ok("validator genesis @" + configs(1)[0])).contains("Nothing to do");
    }

    @Test
    void aFormerProcessDoesNotPassForAShardThatHasBegun() throws Exception {
        drawUp("two", "--shards 2 --addresses " + machines(1), "anna,1\n");
        accept("two");
        begin(1);
        admin.ok("exchange place @two.json" + KEY);
        drawUp("one", "--shards 1", "anna,0\n");
        accept("one");
        admin.ok("exchange place @one.json" + KEY);

        drawUp("again", "--shards 2 --addresses @machines.csv", "anna,1\n");
        admin.stop(configs(1)[0]);
        admin.ok("validator accept @1/a/validator-0.json @again.json");

        genesis(configs(1)[0], 1);
    }

    @Test
    void anAddedShardThatIsOffIsSeenThoughTheFirstAnswersLate() throws Exception {
        drawUp("two", "--shards 2 --addresses " + machines(1), "anna,1\n");
        accept("two");
        begin(1);
        admin.ok("exchange place @two.json" + KEY);
        admin.stop(configs(1));

        // Each process waits at its next message, for longer than the command's first look lasts.
        var silence = new CompletableFuture<Boolean>().completeOnTimeout(false, 3, TimeUnit.SECONDS);
        Stream.of(configs(0)).forEach(config -> admin.deafen(config, (_, _) -> silence.join()));

        assertThat(admin.gavel("exchange ready" + CLUSTER).exit()).isEqualTo(3);
    }

    /** Carl wins, and each bid is counted in its account's shard. */
    private void trade(String day, Map<String, Integer> homes) {
        admin.ok("exchange list @lots.csv --name " + day + " --close +20s" + KEY);
        for (int i = 0; i < TRADERS.size(); i++) {
            assertThat(admin.ok("bid place north %d --auction %s --account @%s%s"
                            .formatted(20 + 10 * i, day, TRADERS.get(i), CLUSTER)))
                    .contains("acknowledged");
        }
        try (Network network = new Network(first)) {
            Client client = network.client();
            AuctionInfo auction = Futures.await(client.reader().auction(day));
            Futures.join(client.reader().end(auction.id()));
            try (Network cold = new Network(first)) {
                var reader = cold.client().reader();
                List<RevealedRow> rows =
                        Futures.await(reader.lot(auction.id(), 0).thenCompose(reader::rows));
                assertThat(rows.stream()
                                .collect(Collectors.toMap(
                                        RevealedRow::account, row -> row.rank().shard())))
                        .isEqualTo(homes);
            }
        }
        assertThat(admin.ok("account winnings --auction " + day + " --account @carl" + CLUSTER))
                .contains("40.00");
    }

    private void drawUp(String name, String options, String pins) throws IOException {
        Files.writeString(folder.resolve("pins.csv"), "account,shard\n" + pins);
        admin.ok("exchange placement @" + name + ".json --pins @pins.csv " + options + KEY);
    }

    private void accept(String placement) {
        MEMBERS.forEach(name -> admin.ok("validator accept @1/" + name + "/validator-0.json @" + placement + ".json"));
    }

    private String machines(Integer... shards) throws IOException {
        StringBuilder rows = new StringBuilder("validator,shard,endpoint\n");
        for (int shard : shards) {
            for (String name : MEMBERS) {
                Roster.Endpoint at = addresses.apply(new Peer(1, shard));
                rows.append("%s,%d,%s:%d:%d\n".formatted(name, shard, at.host(), at.peerPort(), at.apiPort()));
            }
        }
        Files.writeString(folder.resolve("machines.csv"), rows);
        return "@machines.csv";
    }

    /** Starts new shards on empty folders, and waits until each has a quorum. */
    private void begin(int... shards) throws Exception {
        for (int shard : shards) {
            for (String config : configs(shard)) {
                genesis(config, shard);
                admin.launch(config);
            }
            for (String config : configs(shard)) {
                admin.await(config, health -> health.voting() == MEMBERS.size());
            }
        }
    }

    private void genesis(String config, int shard) throws IOException {
        emptyFolder(config, shard);
        assertThat(admin.ok("validator genesis @" + config)).contains("is ready for its first start");
    }

    private void emptyFolder(String config, int shard) throws IOException {
        NodeConfig own = NodeConfig.read(folder.resolve(config).resolveSibling("validator-0.json"));
        Files.deleteIfExists(folder.resolve(config));
        NodeConfig.FORMAT.write(
                folder.resolve(config),
                new NodeConfig(own.cluster(), own.keys(), Files.createTempDirectory(folder, "data"), shard));
    }

    private static String[] configs(int shard) {
        return MEMBERS.stream()
                .map(name -> "1/" + name + "/validator-" + shard + ".json")
                .toArray(String[]::new);
    }
}
