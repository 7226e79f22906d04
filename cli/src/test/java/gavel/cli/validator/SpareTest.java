package gavel.cli.validator;

import static gavel.cli.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import gavel.cli.Gavel;
import gavel.core.host.Peer;
import gavel.node.Jvm;
import gavel.node.NodeConfig;
import gavel.node.SpareConfig;
import gavel.node.watch.Health;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.rehearsal.cluster.Addresses;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Four validators in two shards, of which the second has a bid. Validator a's machine there, and the spares, are real processes. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpareTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");
    private static final String CLUSTER = " --cluster @1/a/cluster.json";
    private static final String EXCHANGE = CLUSTER + " --key @exchange.key";
    private static final String OUTAGE = "shard 1 has no quorum: 2 validators vote there, 3 must, and it misses a, b";
    private static final Peer REPLACED = new Peer(1, 1);

    private final List<Process> processes = new ArrayList<>();

    @TempDir
    Path folder;

    private Administrator admin;
    private Cluster cluster;
    private Process old;
    private String account;

    @BeforeEach
    void start() throws Exception {
        admin = new Administrator(folder);
        String key = admin.ok("exchange create-key @exchange.key").strip();
        MEMBERS.forEach(name -> admin.init(1, name, 2, ""));
        cluster = admin.holdCeremony(1, MEMBERS, "--name grid --threshold 3 --exchange " + key);
        MEMBERS.forEach(name -> admin.ok("validator genesis @" + config(name, 1)));
        old = run(config("a", 1));
        admin.start(
                config("a", 0),
                config("b", 0),
                config("c", 0),
                config("d", 0),
                config("b", 1),
                config("c", 1),
                config("d", 1));
        eventually(() ->
                assertThat(Probe.health(cluster, REPLACED).map(Health::ready)).contains(true));
        account = IntStream.range(0, 99)
                .mapToObj(number -> "hydro" + number)
                .filter(name -> cluster.shardOf(name) == 1)
                .findFirst()
                .orElseThrow();
        Files.writeString(folder.resolve("accounts.csv"), admin.ok("account create " + account + " --dir @hydro"));
        Files.writeString(folder.resolve("money.csv"), "account,amount\n" + account + ",500\n");
        Files.writeString(folder.resolve("lots.csv"), "lot,reserve,deposit\nnorth,10,500\n");
        admin.ok("exchange enrol @accounts.csv" + EXCHANGE);
        admin.ok("exchange credit @money.csv --reference first" + EXCHANGE);
    }

    @AfterEach
    void stop() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        admin.close();
    }

    @Test
    void onlyAFenceThatSucceedsBringsTheSpareInAndTheOldProcessThenWakesToNoEffect() throws Exception {
        Path orders = Files.writeString(folder.resolve("orders"), "exit 1");
        SpareConfig spare = spare(Optional.of(List.of("/bin/sh", orders.toString(), "{host}", "{shard}")));
        Process standing = run("spare.json");
        awaitLog("spare.json", "is the spare of validator 1");
        bid();

        signal("-STOP");
        admin.stop(config("b", 1));
        awaitLog("spare.json", "is not fenced, so shard 1 is not taken: /bin/sh exited with 1");
        Files.writeString(orders, "sleep 600");
        awaitLog("spare.json", "/bin/sh did not finish in 2 s");
        eventually(() -> admin.refused("auction results" + CLUSTER, 3, OUTAGE));
        admin.refused("validator doctor @" + config("c", 0), 1, OUTAGE);
        assertThat(spare.post()).isEmpty();

        // It confirms a machine that is only paused, which a fence must never do.
        Files.writeString(orders, "test \"$1 $2\" = '127.0.0.1 1'");
        assertThat(admin.ok("auction results --wait --auction day" + CLUSTER)).contains(account, "400");
        assertThat(log("spare.json")).content().containsPattern("taking over shard 1, with [1-9]\\d* blocks");

        signal("-CONT");
        awaitOldIsReplaced();
        standing.destroyForcibly().onExit().join();
        run("spare.json");
        assertThat(admin.ok("auction rows north --auction day" + CLUSTER)).contains("won");
        eventually(() ->
                assertThat(admin.gavel("validator doctor @spare.json").text()).contains("it is voting, at log"));
    }

    @Test
    void withNoFenceNothingHappensUntilTheAdministratorSaysThatTheMachineIsGone() throws Exception {
        SpareConfig spare = spare(Optional.empty());
        run("spare.json");
        awaitLog("spare.json", "acts only when told to");
        admin.refused("validator replace @spare.json --shard 1 --gone", 2, "still answers");
        bid();

        old.destroyForcibly().onExit().join();
        admin.stop(config("b", 1));
        eventually(() -> admin.refused("auction results" + CLUSTER, 3, OUTAGE));
        admin.refused("validator replace @spare.json --shard 1", 2, "Make sure that its machine is off");
        admin.refused("validator replace @spare.json --gone", 2, "name its shard");
        admin.refused("validator replace @spare.json --shard 2 --gone", 2, "the cluster's last is 1");
        assertThat(spare.post()).isEmpty();

        admin.ok("validator replace @spare.json --shard 1 --gone");
        assertThat(admin.ok("auction results --wait --auction day" + CLUSTER)).contains(account, "400");
    }

    @Test
    void aMachineThatStillRunsIsReplacedByOneThatStartsLater() throws Exception {
        spare(Optional.empty());
        bid();

        admin.ok("validator replace @spare.json --shard 1");
        run("spare.json");
        awaitOldIsReplaced();
        eventually(() ->
                assertThat(Probe.health(cluster, REPLACED).map(Health::ready)).contains(true));
        admin.stop(config("b", 1));

        assertThat(admin.ok("auction results --wait --auction day" + CLUSTER)).contains(account, "400");
    }

    @Test
    void aSpareFindsItsShardAgainWithAnEmptyDisk() throws Exception {
        SpareConfig spare = spare(Optional.empty());
        old.destroyForcibly().onExit().join();
        admin.ok("validator replace @spare.json --shard 1 --gone");
        Process first = run("spare.json");
        eventually(() ->
                assertThat(Probe.health(cluster, REPLACED).map(Health::ready)).contains(true));
        first.destroyForcibly().onExit().join();

        Files.move(spare.data(), folder.resolve("lost"));
        run("spare.json");

        eventually(() ->
                assertThat(Probe.health(cluster, REPLACED).map(Health::ready)).contains(true));
    }

    @Test
    void aSpareFollowsTheLogWhileAllOfItsValidatorsProcessesAreDown() throws Exception {
        spare(Optional.empty());
        old.destroyForcibly().onExit().join();
        admin.stop(config("a", 0));
        run("spare.json");
        awaitLog("spare.json", "is the spare of validator 1");

        String port = Files.readString(log("spare.json")).replaceAll("(?s).*metrics are served on port (\\d+).*", "$1");
        URL metrics = URI.create("http://127.0.0.1:" + port + "/metrics").toURL();
        eventually(() -> assertThat(contentOf(metrics)).containsPattern("(?m)^gavel_log_height\\S* [1-9]"));
    }

    private void bid() {
        admin.ok("exchange list @lots.csv --name day --close " + Instant.now().plusSeconds(15) + EXCHANGE);
        admin.ok("bid place north 400 --account @hydro" + CLUSTER);
    }

    private void awaitOldIsReplaced() throws InterruptedException {
        Roster.Endpoint listed = cluster.roster().member(1).endpoints().get(1);
        eventually(() -> assertThat(Probe.health(cluster, REPLACED, listed).map(Health::describe))
                .contains("replaced"));
    }

    private SpareConfig spare(Optional<List<String>> fence) {
        NodeConfig model = NodeConfig.read(folder.resolve(config("a", 1)));
        SpareConfig spare = new SpareConfig(
                model.cluster(),
                model.keys(),
                folder.resolve("spare-data"),
                Addresses.loopback().apply(REPLACED),
                Optional.empty(),
                Optional.of(NodeConfig.ANY_LOOPBACK_PORT),
                fence,
                Optional.of(2));
        SpareConfig.FORMAT.write(folder.resolve("spare.json"), spare);
        return spare;
    }

    private Process run(String config) throws IOException {
        List<String> command = Jvm.validatorCommand(List.of("-Xmx256m", "-Dgavel.cold=true"));
        command.addAll(List.of(
                Gavel.class.getName(),
                "validator",
                "run",
                folder.resolve(config).toString()));
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(config).toFile()))
                .start());
        return processes.getLast();
    }

    private void signal(String which) throws Exception {
        assertThat(new ProcessBuilder("/bin/sh", "-c", "kill " + which + " " + old.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    private void awaitLog(String config, String text) throws InterruptedException {
        eventually(() -> assertThat(log(config)).content().contains(text));
    }

    private Path log(String config) {
        return folder.resolve(config + ".log");
    }

    private static String config(String member, int shard) {
        return "1/" + member + "/validator-" + shard + ".json";
    }
}
