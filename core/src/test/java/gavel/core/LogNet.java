package gavel.core;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.log.ControlLog;
import gavel.core.message.LogMemory;
import gavel.core.message.LogMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Control logs on manual hosts, joined by a network on which every message takes one millisecond. */
public final class LogNet {
    public record Packet(Peer from, Peer to, LogMessage message) {}

    public record Node(ManualHost host, Self self, ControlLog log) {}

    /** Everything sent to a running process, whether or not it arrived. */
    public final List<Packet> traffic = new ArrayList<>();

    public Predicate<Packet> lose;

    /** What each message takes on top of its millisecond. */
    public int delayMs;

    private final Queue<Map.Entry<Long, Packet>> inFlight = new ArrayDeque<>();
    private final TestCluster keys;
    private final Map<Peer, Node> up = new LinkedHashMap<>();
    private final Map<Peer, ManualHost> disks = new HashMap<>();
    private final Map<Peer, Integer> boots = new HashMap<>();
    private long nowMs;

    public LogNet(TestCluster keys) {
        this(keys, _ -> false);
    }

    public LogNet(TestCluster keys, Predicate<Packet> lose) {
        this.lose = lose;
        this.keys = keys;
        for (int shard = 0; shard < keys.cluster().shards(); shard++) {
            for (int validator = 1; validator <= keys.cluster().size(); validator++) {
                load(new Peer(validator, shard));
            }
        }
        up.values().forEach(node -> activate(node, List.of()));
        runMs(400);
    }

    public Node node(int validator, int shard) {
        return up.get(new Peer(validator, shard));
    }

    public ControlLog log(int validator) {
        return node(validator, 0).log();
    }

    public List<ControlLog> logs() {
        return up.values().stream().map(Node::log).toList();
    }

    public void kill(int validator, int shard) {
        Peer peer = new Peer(validator, shard);
        disks.put(peer, up.remove(peer).host().afterCrash());
    }

    public void wipe(int validator) {
        disks.remove(new Peer(validator, 0));
    }

    /** Starts killed processes of the first shard, and does for each what recovery would. */
    public void start(int... validators) {
        List<Node> nodes = Arrays.stream(validators)
                .mapToObj(validator -> load(new Peer(validator, 0)))
                .toList();
        for (Node node : nodes) {
            Peer peer = node.self().peer();
            boots.merge(peer, 1, Integer::sum);
            List<Node> shard = up.values().stream()
                    .filter(other -> other.self().shard() == 0)
                    .toList();
            shard.forEach(other -> boots.forEach((booted, boot) -> other.self().learnBoot(booted.validator(), boot)));
            activate(
                    node,
                    shard.stream()
                            .filter(other -> !other.equals(node))
                            .limit(keys.cluster().quorum() - 1)
                            .map(other -> other.log().memory())
                            .toList());
        }
    }

    public void runMs(long ms) {
        for (long i = 0; i < ms; i++) {
            step();
        }
    }

    /** How many milliseconds pass until the condition holds. It fails the test after a simulated two minutes. */
    public long msUntil(BooleanSupplier condition) {
        long startMs = nowMs;
        while (!condition.getAsBoolean()) {
            assertThat(nowMs - startMs).as("milliseconds waited").isLessThan(120_000);
            step();
        }
        return nowMs - startMs;
    }

    public long msUntilHeight(long height) {
        return msUntil(() -> logs().stream().allMatch(log -> log.ledger().height() >= height));
    }

    private Node load(Peer peer) {
        ManualHost host = disks.getOrDefault(peer, new ManualHost());
        // Its physical clock went on while it was down.
        host.skewNs = Duration.ofMillis(nowMs).toNanos() - host.monotonicNs();
        Self self = new Self(keys.cluster(), peer, keys.identity(peer.validator()), host);
        Node node = new Node(host, self, new ControlLog(self, () -> 0, () -> {}));
        up.put(peer, node);
        return node;
    }

    private static void activate(Node node, List<LogMemory> memories) {
        node.log().adopt(memories, () -> {
            node.self().activate();
            node.log().start();
        });
        node.host().runMs(0);
    }

    private void step() {
        up.forEach((from, node) -> {
            node.host().runMs(1);
            for (ManualHost.Sent sent : node.host().sent) {
                sent.to()
                        .forEach(to -> inFlight.add(
                                Map.entry(nowMs + delayMs, new Packet(from, to, (LogMessage) sent.message()))));
            }
            node.host().sent.clear();
        });
        if (nowMs++ % Timer.HEARTBEAT.duration().toMillis() == 0) {
            up.keySet()
                    .forEach(from -> up.forEach((to, node) -> {
                        if (from.shard() == to.shard()) {
                            node.self().liveness().heard(from.validator());
                        }
                    }));
        }
        while (!inFlight.isEmpty() && inFlight.element().getKey() < nowMs) {
            Packet packet = inFlight.remove().getValue();
            Node to = up.get(packet.to());
            if (to != null) {
                traffic.add(packet);
                if (!lose.test(packet)) {
                    to.log().onMessage(packet.from(), packet.message());
                }
            }
        }
    }
}
