package gavel.rehearsal.cluster;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.node.Jvm;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.Seat;
import gavel.node.SpareConfig;
import gavel.node.keys.KeyCeremony;
import gavel.node.keys.KeyFolder;
import gavel.node.spare.Spare;
import gavel.protocol.Roster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.file.Passphrases;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.lies.Liar;
import gavel.rehearsal.lies.Lie;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The main class of a validator in a rehearsal: the real node, with the faults that the one users run cannot have. It
 * stops when its standard input ends, so it cannot outlive its supervisor.
 */
public final class RehearsedValidator {
    /** Why the process is started. */
    enum Mode {
        /** Take part in the ceremony, make the data folder, and exit. */
        CEREMONY,
        /** The same if it is still to be done, and then run. */
        RUN
    }

    private final SocketFaults sockets = new SocketFaults();
    private volatile Handicap handicap = Handicap.NONE;
    private volatile @Nullable Liar liar;
    private Consumer<Duration> disk = _ -> {};

    private RehearsedValidator() {}

    /** The arguments are the mode, the validator's number, its config file and the roster. */
    public static void main(String[] args) {
        Jvm.loadVectorApi();
        try {
            new RehearsedValidator()
                    .run(Mode.valueOf(args[0]), Integer.parseInt(args[1]), Path.of(args[2]), Path.of(args[3]));
            System.exit(0);
        } catch (Exception e) {
            LoggerFactory.getLogger(RehearsedValidator.class).error("stopping", e);
            System.exit(1);
        }
    }

    private void run(Mode mode, int validator, Path file, Path roster) throws Exception {
        // It comes ahead of the supervisor's orders.
        var _ = Passphrases.given();
        BufferedReader supervisor = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        obey(supervisor);
        Thread.ofPlatform().name("supervisor").daemon().start(() -> {
            while (true) {
                obey(supervisor);
            }
        });
        if (SpareConfig.FORMAT.matches(file)) {
            SpareConfig config = SpareConfig.read(file);
            await(config.cluster());
            Spare.Relief relief = Spare.standBy(config, RehearsedValidator::faultless);
            serve(validator, relief.config(), config.endpoint(), relief.headStart());
            return;
        }
        NodeConfig config = NodeConfig.read(file);
        setUp(config, roster);
        if (mode != Mode.CEREMONY) {
            Roster.Member own = ClusterFile.ROSTER.read(roster).member(validator);
            serve(validator, config, own.endpoints().get(config.shard()), Optional.empty());
        }
    }

    private void serve(int validator, NodeConfig config, Roster.Endpoint endpoint, Optional<Node.HeadStart> headStart)
            throws IOException {
        Peer self = new Peer(validator, config.shard());
        sockets.takeClientsAt(endpoint.apiPort());
        Node node = Node.start(
                config,
                headStart,
                host -> wrap(host, self, config),
                this::hears,
                sockets,
                new Sitting(() -> handicap.lies())::passes);
        slowWith(node::slowDisk);
        node.serveMetrics(config);
        node.lendStore();
        node.warmUp(RehearsedValidator::faultless);
        node.awaitStop();
    }

    private static void await(Path clusterFile) throws InterruptedException {
        while (!Files.exists(clusterFile)) {
            Thread.sleep(50);
        }
    }

    private static void setUp(NodeConfig config, Path roster) throws Exception {
        if (config.shard() == 0 && !Files.exists(config.cluster())) {
            KeyCeremony.run(config, ClusterFile.ROSTER.read(roster), System.out::println);
            return;
        }
        await(config.cluster());
        // This does nothing after the first time, so a wiped disk is not passed off as a new one.
        Node.genesis(config);
    }

    private synchronized Host wrap(Host real, Peer self, NodeConfig config) {
        Liar wrapped = new Liar(
                ClusterFile.read(config.cluster()),
                self,
                KeyFolder.open(config.keys()).signingKey(),
                new HandicappedHost(real, () -> handicap, TickDelay.fromFlag()));
        liar = wrapped;
        adopt(handicap);
        return wrapped;
    }

    private synchronized void slowWith(Consumer<Duration> slowDisk) {
        disk = slowDisk;
        adopt(handicap);
    }

    private static Host faultless(Seat seat, Host real) {
        return new Liar(
                seat.cluster(),
                seat.site().self(),
                seat.identity(),
                new HandicappedHost(real, () -> Handicap.NONE, TickDelay.NONE));
    }

    private boolean hears(Peer from, Message message) {
        Liar current = liar;
        if (handicap.unheard().contains(from.validator())) {
            return false;
        }
        if (current != null) {
            current.hear(from, message);
        }
        return true;
    }

    private void obey(BufferedReader supervisor) {
        try {
            String line = supervisor.readLine();
            if (line == null) {
                Runtime.getRuntime().halt(0);
            }
            adopt(JsonFiles.MAPPER.readValue(line, Handicap.class));
        } catch (IOException e) {
            Runtime.getRuntime().halt(1);
        }
    }

    private synchronized void adopt(Handicap next) {
        handicap = next;
        sockets.adopt(next);
        disk.accept(Duration.ofMillis(next.extraSyncMs()));
        Liar current = liar;
        if (current != null) {
            next.lies().stream().filter(lie -> !Sitting.tells(lie)).forEach(lie -> current.adopt(Lie.named(lie)));
        }
    }
}
