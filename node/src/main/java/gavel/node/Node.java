package gavel.node;

import gavel.core.Validator;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Store;
import gavel.core.message.Message;
import gavel.core.recovery.Incarnation;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Recovery;
import gavel.crypto.group.Group;
import gavel.node.api.Api;
import gavel.node.host.CoreThread;
import gavel.node.host.CoresForReads;
import gavel.node.host.ProcessHost;
import gavel.node.host.Thrift;
import gavel.node.host.Workers;
import gavel.node.keys.KeyFolder;
import gavel.node.net.Site;
import gavel.node.net.SocketWatcher;
import gavel.node.peer.Network;
import gavel.node.port.HttpsServer;
import gavel.node.port.Incoming;
import gavel.node.store.DamagedCopies;
import gavel.node.store.DataFolder;
import gavel.node.store.Database;
import gavel.node.store.DiskStore;
import gavel.node.store.StoreException;
import gavel.node.store.StoreSocket;
import gavel.node.warm.WarmUp;
import gavel.node.watch.Health;
import gavel.node.watch.Metrics;
import gavel.node.watch.MetricsServer;
import gavel.node.watch.Monitor;
import gavel.node.watch.Vacancies;
import gavel.node.watch.Warmth;
import gavel.node.web.Board;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.log.Chain;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;

/** A running validator process: the core, with real threads, a disk and sockets around it. */
public final class Node implements AutoCloseable {
    private final Logger log;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final CoreThread core = new CoreThread(this::fail);
    /** What {@link #close} must close, last opened first. */
    private final Deque<Runnable> closers = new ArrayDeque<>();

    private final BiPredicate<Peer, Message> inbound;
    private final Validator validator;
    private final HttpsServer server;
    private final Api api;
    private volatile long extraSyncNs;
    private final Database database;
    private final DiskStore store;
    private final Monitor monitor;
    private final Metrics metrics = new Metrics();
    private final int apiPort;
    private final boolean startedWarm;

    /** Completes once no damaged store has the room that this one needs. */
    private CompletionStage<Void> hasRoom = CompletableFuture.completedFuture(null);

    /** What a spare brings: its store's log applied to a chain, and perhaps a JVM that has warmed up. */
    public record HeadStart(Chain chain, boolean warm) {}

    /** Takes over the database. */
    private Node(
            Seat seat,
            Database database,
            Optional<HeadStart> headStart,
            UnaryOperator<Host> wrap,
            BiPredicate<Peer, Message> inbound,
            Predicate<Incoming> requests)
            throws IOException {
        Cluster cluster = seat.cluster();
        Site site = seat.site();
        Peer self = site.self();
        this.log = site.log(Node.class);
        this.inbound = inbound;
        this.database = database;
        this.startedWarm = headStart.filter(HeadStart::warm).isPresent();
        this.apiPort = site.endpoint(self).apiPort();
        try {
            this.store = new DiskStore(database, core::executeFirst, this::fail, this::synced);
            closers.push(store::close);
            Workers workers = new Workers(Runtime.getRuntime().availableProcessors());
            closers.push(workers::close);
            Network<Message> network = new Network<>(Message.class, site, core::arrive, this::deliver, this::renewed);
            closers.push(network::close);
            this.server = new HttpsServer(site);
            closers.push(server::close);

            Host host = wrap.apply(new ProcessHost(core, workers, network, store, metrics.bids(), seat.successors()));
            Chain chain = headStart.map(HeadStart::chain).orElseGet(() -> new Chain(cluster));
            this.validator = new Validator(cluster, self, seat.identity(), seat.share(), host, chain);
            this.monitor = new Monitor(validator, core, network, store, site.log(Monitor.class));
            server.announce(() -> validator.moves().inShard(self.shard()));
            server.turnAwayWhile(validator.self().strain()::holdsUpOthers);
            server.giveWayTo(monitor::takenBytes);
            // On one core, a packet of its own delays every receipt more than the wait for a tick delays one message.
            core.thrift().exceptWhile(() -> workers.count() > 1 && monitor.closesWithin(Thrift.ENDS_BEFORE_A_CLOSE));
            CoresForReads forReads = new CoresForReads(workers, monitor::work);
            server.budget().follow(forReads, forReads::leastBeforeBids);
            this.api = new Api(validator, core::arrive, server.budget(), metrics.bids(), requests);
            closers.push(api::close);
            core.execute(validator::start);
            metrics.watch(monitor);
            metrics.watchShards(cluster, () -> List.of(monitor.health()));
            metrics.watch(network);
            metrics.watch(workers);
            metrics.watch(validator.self().closeTimes());
            metrics.watch(store, database.folder());
            metrics.gauge(
                    "read_budget_cores",
                    "The cores that reads and handshakes may use",
                    () -> Math.min(server.budget().cores(), workers.count()));
            metrics.gauge("client_connections", "Open connections to the API", server::connections);
            metrics.gauge(
                    "client_connections_known",
                    "Those that have proved an account or had a receipt",
                    server::knownConnections);

            network.listen();
            Vacancies vacancies = new Vacancies(other -> monitor.health().hears(other));
            Board board = new Board(cluster, self, validator.moves());
            server.listen(
                    router -> {
                        api.mount(router);
                        board.mount(router);
                        monitor.mount(router);
                        vacancies.mount(router, cluster);
                    },
                    api::handle);
            core.start(network::flush);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
        log.info(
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
        return start(config, Optional.empty());
    }

    public static Node start(NodeConfig config, Optional<HeadStart> headStart) throws IOException {
        return open(config, headStart, UnaryOperator.identity(), UnaryOperator.identity(), (_, _) -> true, _ -> true);
    }

    /**
     * For rehearsals, which put their faults between the core and the world.
     *
     * @param inbound says, on the core thread, whether the core is to hear a message
     */
    public static Node start(NodeConfig config, UnaryOperator<Host> wrap, BiPredicate<Peer, Message> inbound)
            throws IOException {
        return start(config, Optional.empty(), wrap, inbound, SocketWatcher.NONE, _ -> true);
    }

    /** The same with faults beneath TLS, and a test that says whether the API is to see a request. */
    public static Node start(
            NodeConfig config,
            Optional<HeadStart> headStart,
            UnaryOperator<Host> wrap,
            BiPredicate<Peer, Message> inbound,
            SocketWatcher sockets,
            Predicate<Incoming> requests)
            throws IOException {
        return open(config, headStart, site -> site.watchedBy(sockets), wrap, inbound, requests);
    }

    /** Starts as a build that speaks this version would. */
    static Node start(NodeConfig config, int protocol) throws IOException {
        return open(
                config,
                Optional.empty(),
                site -> site.speaking(protocol),
                UnaryOperator.identity(),
                (_, _) -> true,
                _ -> true);
    }

    private static Node open(
            NodeConfig config,
            Optional<HeadStart> headStart,
            UnaryOperator<Site> adjust,
            UnaryOperator<Host> wrap,
            BiPredicate<Peer, Message> inbound,
            Predicate<Incoming> requests)
            throws IOException {
        Group.warmUp();
        CompletableFuture<Void> libraries = Libraries.loadAhead();
        Seat seat = Seat.read(config);
        Jvm.whyNoVectors().ifPresent(seat.site().log(Node.class)::warn);
        Seat adjusted =
                new Seat(seat.cluster(), adjust.apply(seat.site()), seat.identity(), seat.share(), seat.successors());
        Database database =
                new DataFolder(config.data()).open(seat.cluster(), seat.site().self());
        boolean isFilled = Recovery.isFilled(database);
        libraries.join();
        Node node = new Node(adjusted, database, headStart, wrap, inbound, requests);
        node.hasRoom = isFilled
                ? node.monitor.recovered()
                : node.monitor
                        .recovered()
                        .thenRunAsync(new DamagedCopies(database.folder())::makeRoom, Thread::startVirtualThread);
        return node;
    }

    /**
     * Gives a new data folder the mark of a first start, for a caller that knows that the process has never run. It does
     * nothing the second time, even if the folder is empty again, and nothing to a store that has run without one, which
     * may be half refilled. Returns whether it did anything.
     */
    public static boolean genesis(NodeConfig config) {
        return genesis(config, false, Validator::genesis);
    }

    /**
     * The same for a caller that cannot know. See {@link Recovery#genesisIfAllAgree}.
     *
     * @param unused whether the shard can have had no auction, so that a second time does no harm
     */
    public static boolean genesisIfAllAgree(NodeConfig config, boolean unused) {
        return genesis(config, unused, Recovery::genesisIfAllAgree);
    }

    private static boolean genesis(NodeConfig config, boolean unused, Consumer<Store> mark) {
        Cluster cluster = ClusterFile.read(config.cluster());
        KeyFolder keys = KeyFolder.open(config.keys());
        if (!unused && keys.hadGenesis(cluster, config.shard())) {
            return false;
        }
        Peer self = config.peerIn(cluster, keys);
        boolean isNew;
        // A damaged store is a lost disk, so it must not be swapped for an empty one here.
        try (var database = new DataFolder(config.data()).openForGenesis(cluster, self)) {
            isNew = markIfNew(database, self, mark);
        }
        keys.markGenesis(cluster, config.shard());
        return isNew;
    }

    /** Lets the next start with this config take its process over from the machine that runs it now, once. */
    public static void takeOver(NodeConfig config, Leave leave) {
        Cluster cluster = ClusterFile.read(config.cluster());
        Peer self = config.peerIn(cluster, KeyFolder.open(config.keys()));
        try (var database = new DataFolder(config.data()).open(cluster, self)) {
            write(database, store -> {
                Recovery.takeOver(store, leave);
                return true;
            });
        }
    }

    /** Starts a process that keeps nothing: one of a new cluster, unless it has a leave to take another over. */
    public static Node inMemory(Seat seat, Optional<Leave> leave, UnaryOperator<Host> wrap) throws IOException {
        Database database = Database.inMemory();
        markIfNew(
                database,
                seat.site().self(),
                store -> leave.ifPresentOrElse(it -> Recovery.takeOver(store, it), () -> Validator.genesis(store)));
        return new Node(seat, database, Optional.empty(), wrap, (_, _) -> true, _ -> true);
    }

    /**
     * Opens the metrics' port, and returns it. If the config names none and the default is taken, it goes without: a
     * port that nobody asked for is no reason to stop voting.
     */
    public synchronized OptionalInt serveMetrics(NodeConfig config) throws IOException {
        SocketAddress address = config.metricsAddress(apiPort);
        try {
            MetricsServer server = new MetricsServer(metrics, address);
            closers.push(server::close);
            log.info("metrics are served on port {} of {}", server.port(), address.host());
            return OptionalInt.of(server.port());
        } catch (IOException e) {
            if (config.metrics().isPresent()) {
                throw e;
            }
            log.warn(e.getMessage());
            return OptionalInt.empty();
        }
    }

    /** Lets a {@link Maintenance} in another process use the store. A socket that cannot be made is no reason to stop voting. */
    public synchronized void lendStore() {
        try {
            closers.push(new StoreSocket(
                    database,
                    () -> monitor.closesWithin(Monitor.NEAR_A_CLOSE),
                    auction -> CompletableFuture.supplyAsync(() -> validator.mayUse(auction), core),
                    this::fail)::close);
        } catch (IOException e) {
            log.warn(
                    "archiving will need this process stopped, since it can make no socket in {}: {}",
                    database.folder(),
                    e.getMessage());
        }
    }

    /** Readies this JVM and its disk for a rush, in the background. Only a node that has its JVM to itself should. */
    public void warmUp() {
        warmUp((_, host) -> host);
    }

    /** The same for a node that was started with a wrapped host, whose like {@code wrap} must make. */
    public synchronized void warmUp(BiFunction<Seat, Host, Host> wrap) {
        var _ = hasRoom.thenRun(store::prepareLog);
        if (startedWarm) {
            monitor.warmth(Warmth.WARM);
        } else {
            closers.push(WarmUp.start(monitor, wrap)::close);
        }
    }

    public Health health() {
        return monitor.health();
    }

    /** For rehearsals: from now on each sync takes so much longer. */
    public void slowDisk(Duration extra) {
        extraSyncNs = extra.toNanos();
    }

    private void synced(long tookNs) {
        long extraNs = extraSyncNs;
        LockSupport.parkNanos(extraNs);
        metrics.synced(tookNs + extraNs);
    }

    public HttpsServer server() {
        return server;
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

    private static boolean markIfNew(Database database, Peer self, Consumer<Store> mark) {
        return write(database, store -> {
            boolean isNew = !Recovery.hasBooted(store, self.validator());
            if (isNew) {
                mark.accept(store);
            }
            return isNew;
        });
    }

    /** Returns what {@code change} says, once its writes are durable. */
    private static boolean write(Database database, Predicate<Store> change) {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        DiskStore store = new DiskStore(database, Runnable::run, durable::completeExceptionally, _ -> {});
        try {
            boolean changed = change.test(store);
            store.afterSync(() -> durable.complete(null));
            durable.join();
            return changed;
        } finally {
            store.stopWriting();
        }
    }

    private void deliver(Peer from, Address at, Message message) {
        if (inbound.test(from, message)) {
            if (message instanceof Message.Echo) {
                monitor.onEcho(from);
            }
            validator.onMessage(from, at, message);
        }
    }

    private void renewed(Peer peer, Address at) {
        validator.onLinkRenewed(peer, at);
    }

    /** A process that cannot write, or whose state is in doubt, must not go on looking alive to its peers. */
    private void fail(Throwable cause) {
        core.close();
        if (stopped.isDone()) {
            return;
        }
        if (isExplained(cause)) {
            log.error("stopped voting: {}", cause.getMessage());
        } else {
            log.error("stopped voting, because of a bug", cause);
        }
        stopped.completeExceptionally(cause);
    }

    private static boolean isExplained(Throwable cause) {
        return cause instanceof StoreException || cause instanceof Incarnation.Ended;
    }

    private static String reason(Throwable cause) {
        return isExplained(cause) ? String.valueOf(cause.getMessage()) : cause.toString();
    }
}
