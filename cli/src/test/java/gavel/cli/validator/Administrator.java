package gavel.cli.validator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.Gavel;
import gavel.client.Futures;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.message.BiddingMessage;
import gavel.core.message.Message;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.watch.Health;
import gavel.protocol.Cluster;
import gavel.protocol.Edition;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Json;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.lies.ForwardingHost;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Types commands in one folder, and runs the validators that they set up in this JVM. */
final class Administrator implements AutoCloseable {
    record Ran(int exit, String text, String notes) {}

    private record StalledStore(Store real) implements Store {
        @Override
        public boolean isStalled() {
            return true;
        }

        @Override
        public void put(byte[] key, byte[] value) {
            real.put(key, value);
        }

        @Override
        public void delete(byte[] prefix) {
            real.delete(prefix);
        }

        @Override
        public void afterSync(Runnable action) {
            real.afterSync(action);
        }

        @Override
        public Optional<byte[]> get(byte[] key) {
            return real.get(key);
        }

        @Override
        public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
            real.scan(prefix, visitor);
        }
    }

    private final Path folder;
    private final Function<Peer, Roster.Endpoint> addresses = Addresses.loopback();
    private final Map<String, Node> running = new HashMap<>();
    private final Map<String, BiPredicate<Peer, Message>> unheard = new ConcurrentHashMap<>();
    private final Set<String> stalled = ConcurrentHashMap.newKeySet();
    private Duration clocksAhead = Duration.ZERO;

    Administrator(Path folder) {
        this.folder = folder;
    }

    void init(int epoch, String name, int shards, String more) {
        String endpoints = IntStream.range(0, shards)
                .mapToObj(shard -> addresses.apply(new Peer(1, shard)))
                .map(at -> " --endpoint %s:%d:%d".formatted(at.host(), at.peerPort(), at.apiPort()))
                .collect(Collectors.joining());
        ok("validator init @" + epoch + "/" + name + " --name " + name + endpoints + more);
    }

    Cluster holdCeremony(int epoch, List<String> names, String options) throws IOException {
        return holdCeremony(epoch, names, options, Edition.NEWEST);
    }

    Cluster holdCeremony(int epoch, List<String> names, String options, Edition rules) throws IOException {
        String files = names.stream()
                .map(name -> " @%d/%s/%s.member.json".formatted(epoch, name, name))
                .collect(Collectors.joining());
        String roster = ok("validator roster --json --out @roster.json " + options + files);
        String fingerprint = rules == Edition.NEWEST
                ? Json.mapper().readTree(roster).get("roster").asText()
                : rewriteRoster(rules);
        Futures.all(names.stream()
                        .map(name -> "validator ceremony @%d/%s/validator-0.json @roster.json --fingerprint %s"
                                .formatted(epoch, name, fingerprint))
                        .map(line -> CompletableFuture.supplyAsync(() -> ok(line), task -> new Thread(task).start()))
                        .toList())
                .join();
        return ClusterFile.read(folder.resolve("%d/%s/cluster.json".formatted(epoch, names.getFirst())));
    }

    /** Has every validator of the cluster before this one accept it. */
    Cluster accept(Cluster next) throws IOException {
        try (Stream<Path> files = Files.find(folder, 3, (file, _) -> file.endsWith("cluster.json"))) {
            files.filter(file -> next.roster().succeeds(ClusterFile.read(file)))
                    .map(file -> file.resolveSibling("validator-0.json"))
                    .filter(Files::exists)
                    .forEach(config -> ok("validator accept " + config + " " + next.id()));
        }
        return next;
    }

    /** As an earlier release would have made it. It returns the fingerprint. */
    private String rewriteRoster(Edition rules) {
        Path file = folder.resolve("roster.json");
        Roster roster = ClusterFile.ROSTER.read(file).under(rules);
        ClusterFile.ROSTER.write(file, roster);
        return roster.id().toString();
    }

    /** Starts a process that may never be ready. */
    void launch(String config) throws IOException {
        long aheadNs = clocksAhead.toNanos();
        UnaryOperator<Host> clock = real -> new ForwardingHost(real) {
            @Override
            public long wallNs() {
                return host.wallNs() + aheadNs;
            }

            @Override
            public Store store() {
                return stalled.contains(config) ? new StalledStore(host.store()) : host.store();
            }

            @Override
            public void send(List<Peer> to, Message message) {
                host.send(to, message);
            }
        };
        running.put(
                config,
                Node.start(
                        NodeConfig.read(folder.resolve(config)),
                        clock,
                        (from, message) ->
                                !unheard.getOrDefault(config, (_, _) -> false).test(from, message)));
        running.get(config).lendStore();
    }

    /** Stops whatever runs, and starts these with clocks that show this time. The commands keep the real one. */
    void restartAt(Instant time, String... configs) throws Exception {
        stop(running.keySet().toArray(String[]::new));
        moveClocksTo(time);
        start(configs);
    }

    /** For the processes that start from now on. */
    void moveClocksTo(Instant time) {
        clocksAhead = Instant.now().until(time);
    }

    /** From now on this process hears nothing about lanes, though it still sends its own and answers reads. */
    void deafen(String config) {
        deafen(config, (_, message) -> message instanceof BiddingMessage);
    }

    void deafen(String config, BiPredicate<Peer, Message> to) {
        unheard.put(config, to);
    }

    /** From now on this process's store says that it has stalled, or that it has not. */
    void stall(String config, boolean stalls) {
        var _ = stalls ? stalled.add(config) : stalled.remove(config);
    }

    /** Waits until the process's health says so. */
    void await(String config, Predicate<Health> condition) throws InterruptedException {
        while (!condition.test(running.get(config).health())) {
            Thread.sleep(20);
        }
    }

    /** Starts these, and waits until every running process is ready. */
    void start(String... configs) throws Exception {
        for (String config : configs) {
            launch(config);
        }
        while (!running.values().stream().allMatch(node -> node.health().ready())) {
            Thread.sleep(20);
        }
    }

    void stop(String... configs) {
        Arrays.stream(configs).map(running::remove).forEach(Node::close);
    }

    String ok(String line) {
        Ran ran = gavel(line);
        assertThat(ran.exit()).as(ran.text()).isZero();
        return ran.text();
    }

    void refused(String line, int exit, String cause) {
        Ran ran = gavel(line);
        assertThat(ran.text()).contains(cause);
        assertThat(ran.exit()).isEqualTo(exit);
    }

    /** Runs a command, in which @ stands for the test's folder. */
    Ran gavel(String line) {
        StringWriter out = new StringWriter();
        StringWriter errors = new StringWriter();
        int exit = Gavel.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(errors))
                .execute(Arrays.stream(line.split(" "))
                        .map(word -> word.replace("@", folder + "/"))
                        .toArray(String[]::new));
        return new Ran(exit, exit == 0 ? out.toString() : errors.toString() + out, errors.toString());
    }

    @Override
    public void close() {
        running.values().forEach(Node::close);
    }
}
