package gavel.rehearsal.cluster;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.keys.KeyCeremony;
import gavel.node.net.SocketWatcher;
import gavel.node.port.Incoming;
import gavel.protocol.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** A few real validators on the loopback, all inside this JVM. It starts in a moment, and survives no fault. */
public final class EmbeddedCluster implements AutoCloseable {
    private final ClusterFolder folder;
    private final List<Node> nodes = new ArrayList<>();

    public EmbeddedCluster(Path dir, int validators, int threshold)
            throws IOException, InterruptedException, ExecutionException {
        this(dir, validators, threshold, UnaryOperator.identity(), SocketWatcher.NONE, (_, _) -> true);
    }

    /** The same with a test's hand on each validator's host and connections, and on which requests its API sees. */
    public EmbeddedCluster(
            Path dir,
            int validators,
            int threshold,
            UnaryOperator<Host> wrap,
            SocketWatcher sockets,
            BiPredicate<Integer, Incoming> requests)
            throws IOException, InterruptedException, ExecutionException {
        this(ClusterFolder.create(dir, validators, threshold, 1, Addresses.loopback()), wrap, sockets, requests);
    }

    /** The same in a folder that has its roster, with one shard, and has had no ceremony. */
    public EmbeddedCluster(
            ClusterFolder folder,
            UnaryOperator<Host> wrap,
            SocketWatcher sockets,
            BiPredicate<Integer, Incoming> requests)
            throws IOException, InterruptedException, ExecutionException {
        this.folder = folder;
        for (NodeConfig config : holdCeremony(folder)) {
            int validator = nodes.size() + 1;
            nodes.add(Node.start(
                    config,
                    Optional.empty(),
                    wrap,
                    (_, _) -> true,
                    sockets,
                    request -> requests.test(validator, request)));
        }
        while (!nodes.stream().allMatch(node -> node.health().ready())) {
            Thread.sleep(10);
        }
    }

    /** Holds a one-shard cluster's ceremony on threads of this JVM, and returns the configs, validator 1's first. */
    public static List<NodeConfig> holdCeremony(ClusterFolder folder)
            throws IOException, InterruptedException, ExecutionException {
        List<NodeConfig> configs = new ArrayList<>();
        List<Callable<Cluster>> ceremonies = new ArrayList<>();
        for (Peer peer : folder.processes(_ -> true)) {
            ProcessFolder process = ProcessFolder.under(folder.dir(), peer);
            process.create(folder);
            NodeConfig config = NodeConfig.read(process.config());
            configs.add(config);
            ceremonies.add(() -> KeyCeremony.run(config, folder.roster(), _ -> {}));
        }
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Cluster> ceremony : threads.invokeAll(ceremonies)) {
                ceremony.get();
            }
        }
        return configs;
    }

    public ClusterFolder folder() {
        return folder;
    }

    @Override
    public void close() {
        nodes.forEach(Node::close);
    }
}
