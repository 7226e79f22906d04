package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Bids;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.EmbeddedCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A cluster for each class, and commands to give it. Each test has an account and an auction of its own name. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class Market {
    static final String LOTS = "lot;reserve;deposit;lowest;highest\nnorth;100;500;10;400\nsouth;100;;;\n";

    /** Five seconds of pauses, the "few" that are promised. Counting them, not the time, spares a stalled machine. */
    private static final int MOST_POLLS = 50;

    private static final Duration POLL = Duration.ofMillis(100);

    @TempDir
    static Path folder;

    static EmbeddedCluster cluster;
    static Weather weather;
    String name;

    /** When {@link #open}'s auction closes. */
    String close = "+1h";

    /** Whether commands get the test's name as their --auction. */
    boolean namesAuction = true;

    record Ran(int exit, String out, String err) {}

    @BeforeAll
    static void start() throws Exception {
        weather = new Weather();
        cluster = new EmbeddedCluster(folder.resolve("cluster"), 4, 3, weather::clock, weather, weather::lets);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** The first reading that is not merely out of date. Any other wrong one is returned, for the caller to fail on. */
    static <T> T onceCurrent(Supplier<T> read, Predicate<T> stale) throws InterruptedException {
        for (int polls = 1; ; polls++) {
            T value = read.get();
            if (!stale.test(value)) {
                return value;
            }
            assertThat(polls).as("readings that were still %s", value).isLessThan(MOST_POLLS);
            Thread.sleep(POLL);
        }
    }

    void enrol(String account) throws IOException {
        name = account;
        ok("exchange enrol %s", file("account", ok("account create %s --dir %s", name, folder.resolve(name))));
        ok(
                "exchange credit %s --reference %s",
                file("credit", "account,amount\n" + name + ",10000\n"), "first-" + name);
    }

    void open(String both) throws IOException {
        enrol(both);
        ok("exchange list %s --name %s --close %s", file("lots", LOTS), name, close);
    }

    /** A backup of the account's folder. */
    Path copy() throws IOException {
        return copy(folder.resolve(name));
    }

    static Path copy(Path from) throws IOException {
        Path to = Files.createTempDirectory(from.getParent(), "backup");
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.skip(1).toList()) {
                Files.copy(file, to.resolve(from.relativize(file).toString()).normalize());
            }
        }
        return to;
    }

    AuctionInfo auction() {
        return withCluster(client -> Futures.await(client.reader().auction(name)));
    }

    /** As a running program has them. */
    <T> T withBids(Function<Bids, T> work) {
        return withBids(folder.resolve(name), work);
    }

    <T> T withBids(Path account, Function<Bids, T> work) {
        return withCluster(client -> work.apply(new Trader(client, AccountFolder.open(account))
                .bids(Futures.await(client.reader().auction(name)))));
    }

    static <T> T withCluster(Function<Client, T> work) {
        try (Network network = new Network(cluster.folder().cluster())) {
            return work.apply(network.client());
        }
    }

    Path file(String stem, String content) throws IOException {
        return Files.writeString(folder.resolve(stem + ".csv"), content);
    }

    JsonNode json(String line, Object... values) {
        return Json.decode(JsonNode.class, ok(line + " --json", values));
    }

    String ok(String line, Object... values) {
        Ran ran = run(line, values);
        assertThat(ran.exit).as(ran.toString()).isZero();
        return ran.out;
    }

    String refused(String line, Object... values) {
        Ran ran = run(line, values);
        assertThat(ran.exit).as(ran.toString()).isEqualTo(Exit.BAD_INPUT.code());
        return ran.err;
    }

    Ran run(String line, Object... values) {
        var next = Arrays.asList(values).iterator();
        List<String> words = Stream.of(line.split(" "))
                .map(word -> word.equals("%s") ? next.next().toString() : word)
                .toList();
        Path account = folder.resolve(name);
        return gavel(
                cluster,
                namesAuction ? Map.of("--account", account, "--auction", name) : Map.of("--account", account),
                words);
    }

    /** Runs a command in this JVM. Beside the cluster's files, {@code options} stand in for those that it leaves out. */
    static Ran gavel(EmbeddedCluster on, Map<String, Object> options, List<String> words) {
        Map<String, Object> defaults = new HashMap<>(options);
        defaults.put("--cluster", on.folder().clusterFile());
        defaults.put("--key", on.folder().exchangeKeyFile());
        String[] args = words.toArray(String[]::new);
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Gavel.commandLine(args)
                .setDefaultValueProvider(arg ->
                        arg instanceof CommandLine.Model.OptionSpec option && defaults.containsKey(option.longestName())
                                ? defaults.get(option.longestName()).toString()
                                : null)
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err, true))
                .execute(args);
        return new Ran(exit, out.toString(), err.toString());
    }
}
