package gavel.rehearsal.secrecy;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Bidding;
import gavel.client.Client;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.crypto.tdh2.KeyShare;
import gavel.node.Jvm;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.keys.KeyFolder;
import gavel.protocol.Cluster;
import gavel.protocol.Listing;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Sealer;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Stage;
import gavel.rehearsal.cluster.Addresses;
import gavel.rehearsal.cluster.ClusterFolder;
import gavel.rehearsal.cluster.EmbeddedCluster;
import gavel.rehearsal.cluster.Patience;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A one-shard cluster on the loopback, with a {@link Tap} on every validator. None runs until it is started. */
final class TappedCluster implements AutoCloseable {
    private static final int HEARTBEATS_TO_ANSWER = 12;
    private static final List<String> SMALL_JVM =
            List.of("-Xmx160m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1");

    final ClusterFolder folder;
    final Cluster cluster;
    final Traffic traffic;
    final Client client;

    private final SecureRandom random = new SecureRandom();
    private final Network network;
    private final List<NodeConfig> configs;
    private final Map<Integer, Tap> taps = new TreeMap<>();
    private final List<Node> nodes = new ArrayList<>();
    private final Map<Integer, Process> processes = new TreeMap<>();

    TappedCluster(Path dir, int validators, int quorum) throws IOException, InterruptedException, ExecutionException {
        folder = ClusterFolder.create(dir, validators, quorum, 1, Addresses.loopback());
        configs = EmbeddedCluster.holdCeremony(folder);
        cluster = folder.cluster();
        traffic = new Traffic(dir, validators);
        for (int validator = 1; validator <= validators; validator++) {
            Files.createFile(traffic.file(validator));
        }
        network = new Network(cluster);
        client = network.client();
    }

    /** Starts a validator inside this JVM, where the test can speak in its name. */
    void embed(int validator) throws IOException {
        Tap tap = new Tap(validator, cluster.size(), traffic.file(validator), Tap.Fuse.NONE);
        taps.put(validator, tap);
        nodes.add(tap.start(configs.get(validator - 1)));
    }

    /** Starts a validator as a process of its own. */
    void spawn(int validator, Duration clockAhead, Tap.Fuse fuse) throws IOException {
        Path config = folder.dir().resolve("config-" + validator + ".json");
        if (!Files.exists(config)) {
            NodeConfig.FORMAT.write(config, configs.get(validator - 1));
        }
        List<String> command = Jvm.validatorCommand(List.of());
        command.addAll(SMALL_JVM);
        Stream.of(Tap.class.getName(), validator, cluster.size(), traffic.file(validator), fuse, config)
                .forEach(argument -> command.add(argument.toString()));
        processes.put(
                validator,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(
                                ProcessBuilder.Redirect.appendTo(log(validator).toFile()))
                        .start());
        setClockAhead(validator, clockAhead);
    }

    void setClockAhead(int validator, Duration ahead) throws IOException {
        if (taps.containsKey(validator)) {
            taps.get(validator).setClockAhead(ahead);
        } else {
            OutputStream orders = processes.get(validator).getOutputStream();
            orders.write((ahead + "\n").getBytes(StandardCharsets.UTF_8));
            orders.flush();
        }
    }

    void broadcast(int embedded, Message message) {
        taps.get(embedded).broadcast(message);
    }

    void awaitCrash(int validator) throws InterruptedException {
        assertThat(processes.get(validator).waitFor()).isEqualTo(Tap.CRASHED);
    }

    void awaitRecovery() throws IOException, InterruptedException {
        Patience.await(
                "recovery",
                () -> validators()
                        .allMatch(validator -> traffic.from(validator, Message.Heartbeat.class).stream()
                                .anyMatch(Message.Heartbeat::active)));
    }

    /** Not a speed limit: a refusal sends nothing, so the only way to see one is to leave time for an answer. */
    void leaveTimeToAnswer(IntStream validators) throws IOException, InterruptedException {
        Map<Integer, Integer> before = validators.boxed().collect(Collectors.toMap(v -> v, this::heartbeats));
        Patience.await(
                "heartbeats",
                () -> before.entrySet().stream()
                        .allMatch(was -> heartbeats(was.getKey()) > was.getValue() + HEARTBEATS_TO_ANSWER));
    }

    /** Waits until every validator's own log has the auction at this stage, or past it. */
    void awaitStage(Digest auction, Stage stage) throws IOException, InterruptedException {
        Patience.await(
                "the stage " + stage,
                () -> validators()
                        .allMatch(validator -> stage(validator, auction)
                                .filter(reached -> reached.compareTo(stage) >= 0)
                                .isPresent()));
    }

    Optional<Stage> stage(int validator, Digest auction) {
        return client.reader()
                .auctionAt(validator, 0, auction.toString())
                .handle((info, _) -> Optional.ofNullable(info).map(known -> known.stage()))
                .join();
    }

    Sealer.Bidder enrol(String account) {
        SigningKey key = SigningKey.generate(random);
        order(new Instruction.Enrol(List.of(new Instruction.Enrolment(account, key.verifyingKey(), Optional.empty()))));
        return new Sealer.Bidder(key, 0);
    }

    void list(Listing listing, List<Ciphertext> reserves) throws IOException, InterruptedException {
        assertThat(order(new Instruction.ListAuction(listing, reserves))).isInstanceOf(Outcome.Listed.class);
        awaitStage(listing.id(cluster), Stage.OPEN);
    }

    /** Places the bids, and returns them once each has a receipt. */
    Entries bid(Listing listing, List<Sealer.Value> values) {
        Bidding bidding = client.bidding(listing.id(cluster), listing.closeNs(), 0);
        Entries bids = bidding.sealer().seal(values, random);
        assertThat(Futures.all(bidding.send(bids)).join()).hasOnlyElementsOfType(Fate.Acknowledged.class);
        return bids;
    }

    KeyShare share(int validator) {
        return KeyFolder.open(configs.get(validator - 1).keys()).share(cluster);
    }

    SigningKey identity(int validator) {
        return KeyFolder.open(configs.get(validator - 1).keys()).signingKey();
    }

    Path log(int validator) {
        return folder.dir().resolve("log-" + validator);
    }

    byte[] metrics(int validator) throws IOException {
        String port = Files.readString(Tap.metricsPortFile(configs.get(validator - 1)));
        try (InputStream body =
                URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
            return body.readAllBytes();
        }
    }

    IntStream validators() {
        return IntStream.rangeClosed(1, cluster.size());
    }

    static Listing listing(String name, Duration untilClose, int lots) {
        return new Listing(
                name,
                Times.nowNs() + untilClose.toNanos(),
                IntStream.range(0, lots)
                        .mapToObj(lot -> Listing.Lot.named("lot-" + lot))
                        .toList());
    }

    @Override
    public void close() {
        network.close();
        processes.values().forEach(Process::destroyForcibly);
        nodes.parallelStream().forEach(Node::close);
        processes.values().forEach(process -> process.onExit().join());
    }

    private Outcome order(Instruction instruction) {
        return client.exchange(folder.exchange()).order(instruction).join();
    }

    private int heartbeats(int validator) {
        return traffic.from(validator, Message.Heartbeat.class).size();
    }
}
