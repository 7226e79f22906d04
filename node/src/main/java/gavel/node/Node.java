package gavel.node;

import gavel.core.Host;
import gavel.core.Peer;
import gavel.core.Validator;
import gavel.core.message.Message;
import gavel.crypto.group.Group;
import gavel.crypto.tdh2.KeyShare;
import gavel.node.api.Api;
import gavel.node.host.CoreThread;
import gavel.node.host.ProcessHost;
import gavel.node.host.Workers;
import gavel.node.keys.KeyFolder;
import gavel.node.net.HttpsServer;
import gavel.node.net.Network;
import gavel.node.net.Site;
import gavel.node.store.DataFolder;
import gavel.node.store.DiskStore;
import gavel.node.store.StoreException;
import gavel.node.watch.Health;
import gavel.node.watch.Metrics;
import gavel.node.watch.Monitor;
import gavel.node.web.Board;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running validator process: the core, with real threads, a disk and sockets around it. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final CoreThread core = new CoreThread(this::fail);
    /** What {@link #close} must close, last opened first. */
    private final Deque<Runnable> closers = new ArrayDeque<>();

    private final BiPredicate<Peer, Message> inbound;
    private final Validator validator;
    private final Api api;
    private final Monitor monitor;

    private Node(NodeConfig config, UnaryOperator<Host> wrap, BiPredicate<Peer, Message> inbound) throws IOException {
        this.inbound = inbound;
        Group.warmUp();
        Cluster cluster = ClusterFile.read(config.cluster());
        KeyFolder keys = KeyFolder.open(config.keys());
        KeyShare share = keys.share(cluster);
        Peer self = config.peerIn(cluster, keys);
        Site site = new Site(cluster.roster(), self, keys.tls(), cluster.id(), config.listen());
        try {
            Metrics metrics = new Metrics();
            var store =
                    new DiskStore(new DataFolder(config.data()).open(cluster, self), core, this::fail, metrics::synced);
            closers.push(store::close);
            Workers workers = new Workers(Runtime.getRuntime().availableProcessors());
            closers.push(workers::close);
            Network<Message> network = new Network<>(Message.class, site, core, this::deliver);
            closers.push(network::close);
            HttpsServer server = new HttpsServer(site);
            closers.push(server::close);

            Host host = wrap.apply(new ProcessHost(core, workers, network, store));
            this.validator = new Validator(cluster, self, keys.signingKey(), share, host);
            this.api = new Api(validator, core);
            closers.push(api::close);
            core.execute(validator::start);
            this.monitor = new Monitor(validator, core, network);
            metrics.watch(monitor);
            metrics.watch(network);
            metrics.watch(workers);
            metrics.watch(validator.self().closeTimes());
            metrics.watch(store, config.data());
            metrics.gauge("client_connections", "Open connections to the API", server::connections);

            network.listen();
            Board board = new Board(cluster, self);
            server.listen(router -> {
                api.mount(router);
                board.mount(router);
                monitor.mount(router);
                metrics.mount(router);
            });
            core.start(network::flush);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
        LOG.info(
                "gavel {} is validator {} of {} (cluster {}), with peers on port {} and clients on {}",
                Release.VERSION,
                self,
                cluster.roster().name(),
                cluster.id(),
                site.endpoint(self).peerPort(),
                site.endpoint(self).apiPort());
    }

    /** Returns once both ports are open. Recovery goes on after that. */
    public static Node start(NodeConfig config) throws IOException {
        return start(config, UnaryOperator.identity(), (_, _) -> true);
    }

    /**
     * For rehearsals, which put their faults between the core and the world.
     *
     * @param inbound says, on the core thread, whether the core is to hear a message
     */
    public static Node start(NodeConfig config, UnaryOperator<Host> wrap, BiPredicate<Peer, Message> inbound)
            throws IOException {
        return new Node(config, wrap, inbound);
    }

    /**
     * Gives a new data folder the mark of a first start. It does nothing the second time, even if the folder is empty
     * again. Returns whether it did anything.
     */
    public static boolean genesis(NodeConfig config) {
        Cluster cluster = ClusterFile.read(config.cluster());
        KeyFolder keys = KeyFolder.open(config.keys());
        if (keys.hadGenesis(cluster, config.shard())) {
            return false;
        }
        CompletableFuture<Void> durable = new CompletableFuture<>();
        var database = new DataFolder(config.data()).open(cluster, config.peerIn(cluster, keys));
        try (var store = new DiskStore(database, Runnable::run, durable::completeExceptionally, _ -> {})) {
            Validator.genesis(store);
            store.afterSync(() -> durable.complete(null));
            durable.join();
        }
        keys.markGenesis(cluster, config.shard());
        return true;
    }

    public Health health() {
        return monitor.health();
    }

    public Api api() {
        return api;
    }

    /** Waits until the node is closed or has failed, and closes it. If it failed, this throws and says why. */
    public void awaitStop() throws IOException {
        try {
            stopped.join();
        } catch (CompletionException e) {
            throw new IOException(
                    "the validator has stopped voting: " + reason(Objects.requireNonNull(e.getCause())), e);
        } finally {
            close();
        }
    }

    /** Stops as a crash would, which the protocol must survive anyway. */
    @Override
    public synchronized void close() {
        stopped.complete(null);
        core.close();
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }

    private void deliver(Peer from, Message message) {
        if (inbound.test(from, message)) {
            validator.onMessage(from, message);
        }
    }

    /** A process that cannot write, or whose state is in doubt, must not go on looking alive to its peers. */
    private void fail(Throwable cause) {
        core.close();
        if (stopped.isDone()) {
            return;
        }
        if (cause instanceof StoreException) {
            LOG.error("stopped voting: {}", cause.getMessage());
        } else {
            LOG.error("stopped voting, because of a bug", cause);
        }
        stopped.completeExceptionally(cause);
    }

    private static String reason(Throwable cause) {
        return cause instanceof StoreException ? String.valueOf(cause.getMessage()) : cause.toString();
    }
}
