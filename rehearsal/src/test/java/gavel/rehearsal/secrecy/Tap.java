package gavel.rehearsal.secrecy;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.wire.Wire;
import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Sits between one validator and its host. It writes down each message before it leaves for another validator, so the
 * record survives a crash. It can also send more, change the clock, and crash the process at a chosen message.
 */
public final class Tap {
    /** The message at which the process crashes. */
    enum Fuse {
        NONE,
        BEFORE_HELD,
        BEFORE_RELEASE,
        /** The eavesdropper gets the release, and no validator does. */
        DURING_RELEASE;

        boolean blowsAt(Message message) {
            return switch (this) {
                case NONE -> false;
                case BEFORE_HELD -> message instanceof OpeningMessage.Held;
                case BEFORE_RELEASE, DURING_RELEASE -> message instanceof OpeningMessage.Release;
            };
        }
    }

    static final int CRASHED = 86;

    /** For earlier messages to leave the process. Nothing further is sent meanwhile. */
    private static final Duration DRAIN = Duration.ofMillis(100);

    private final int validator;
    private final OutputStream record;
    private final Fuse fuse;
    private final Queue<Message> injected = new ConcurrentLinkedQueue<>();
    private final List<Peer> everyone;
    private volatile long aheadNs;
    private boolean blown;

    Tap(int validator, int validators, Path record, Fuse fuse) throws IOException {
        this.validator = validator;
        this.record = new FileOutputStream(record.toFile(), true);
        this.fuse = fuse;
        this.everyone = IntStream.rangeClosed(1, validators)
                .mapToObj(other -> new Peer(other, 0))
                .toList();
    }

    /** Runs a tapped validator until standard input ends. Each line there sets its clock ahead by that duration. */
    public static void main(String[] args) throws IOException {
        Tap tap =
                new Tap(Integer.parseInt(args[0]), Integer.parseInt(args[1]), Path.of(args[2]), Fuse.valueOf(args[3]));
        var orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        tap.setClockAhead(Duration.parse(orders.readLine()));
        tap.start(NodeConfig.read(Path.of(args[4])));
        orders.lines().map(Duration::parse).forEach(tap::setClockAhead);
        Runtime.getRuntime().halt(0);
    }

    Node start(NodeConfig config) throws IOException {
        Node node = Node.start(config, this::wrap, (_, _) -> true);
        int port = node.serveMetrics(new NodeConfig(
                        config.cluster(),
                        config.keys(),
                        config.data(),
                        config.shard(),
                        config.listen(),
                        Optional.of(NodeConfig.ANY_LOOPBACK_PORT)))
                .orElseThrow();
        Files.writeString(metricsPortFile(config), String.valueOf(port));
        return node;
    }

    static Path metricsPortFile(NodeConfig config) {
        return config.keys().resolveSibling("metrics-port");
    }

    /** It leaves with the next heartbeat at the latest, because only the core thread may send. */
    void broadcast(Message message) {
        injected.add(message);
    }

    void setClockAhead(Duration ahead) {
        aheadNs = ahead.toNanos();
    }

    private Host wrap(Host real) {
        return (Host) Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) -> switch (method.getName()) {
                    case "wallNs" -> real.wallNs() + aheadNs;
                    case "send" -> {
                        send(
                                real,
                                ((List<?>) args[0])
                                        .stream().map(Peer.class::cast).toList(),
                                (Message) args[1]);
                        for (Message message = injected.poll(); message != null; message = injected.poll()) {
                            send(real, everyone, message);
                        }
                        yield null;
                    }
                    default -> method.invoke(real, args);
                });
    }

    private void send(Host real, List<Peer> to, Message message) throws IOException {
        if (blown) {
            return;
        }
        blown = fuse.blowsAt(message);
        if ((!blown || fuse == Fuse.DURING_RELEASE) && to.stream().anyMatch(peer -> peer.validator() != validator)) {
            record.write(Wire.encode(Wire.encode(Message.class, message)));
        }
        if (blown) {
            real.after(DRAIN, () -> Runtime.getRuntime().halt(CRASHED));
        } else {
            real.send(to, message);
        }
    }
}
