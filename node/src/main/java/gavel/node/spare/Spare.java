package gavel.node.spare;

import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.crypto.group.Group;
import gavel.node.Node;
import gavel.node.NodeConfig;
import gavel.node.Release;
import gavel.node.Seat;
import gavel.node.SpareConfig;
import gavel.node.host.ProcessHost;
import gavel.node.keys.KeyFolder;
import gavel.node.store.DataFolder;
import gavel.node.store.DiskStore;
import gavel.node.warm.WarmUp;
import gavel.node.watch.Health;
import gavel.node.watch.Metrics;
import gavel.node.watch.MetricsServer;
import gavel.node.watch.Monitor;
import gavel.node.watch.Warming;
import gavel.node.watch.Warmth;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.file.ClusterFile;
import gavel.protocol.log.Chain;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process that is in no shard yet. It warms up and follows the log, until a fence or its administrator gives it one. */
public final class Spare implements Warming, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Spare.class);
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** What to start the node with. */
    public record Relief(NodeConfig config, Optional<Node.HeadStart> headStart) {}

    private final SpareConfig config;
    private final Cluster cluster;
    private final int validator;
    private final Lookout lookout;
    private final DiskStore store;
    private final Follower follower;
    private final Rounds rounds;
    private final ExecutorService fences = Executors.newVirtualThreadPerTaskExecutor();
    private final LongAdder failedFences = new LongAdder();
    private final CompletableFuture<Void> storeFailed = new CompletableFuture<>();
    private final Deque<Runnable> closers = new ArrayDeque<>();
    private volatile Warmth warmth = Warmth.SKIPPED;

    private Spare(SpareConfig config) {
        this.config = config;
        this.cluster = ClusterFile.read(config.cluster());
        KeyFolder keys = KeyFolder.open(config.keys());
        // A takeover is no time to learn that the share is missing.
        keys.share(cluster);
        this.validator = keys.validatorIn(cluster.roster());
        this.lookout = new Lookout(cluster, keys.signingKey());
        this.store = new DiskStore(
                new DataFolder(config.data()).open(cluster, new Peer(validator, DataFolder.NO_SHARD)),
                Runnable::run,
                storeFailed::completeExceptionally,
                _ -> {});
        this.follower = new Follower(cluster, validator, lookout, store);
        this.rounds = new Rounds(cluster, lookout, () -> closesWithin(Monitor.NEAR_A_CLOSE));
        closers.addAll(List.of(rounds::close, follower::stop, fences::shutdownNow, lookout::close, store::close));
    }

    /**
     * Returns once the spare has a shard, which after a restart it may have at once.
     *
     * @param wrap as for {@link Node#warmUp(BiFunction)}
     */
    public static Relief standBy(SpareConfig config, BiFunction<Seat, Host, Host> wrap)
            throws IOException, InterruptedException {
        Optional<Node.HeadStart> headStart = Optional.empty();
        if (config.post().isEmpty()) {
            NodeConfig.requireApart(config.keys(), config.data());
            Group.warmUp();
            try (Spare spare = new Spare(config)) {
                spare.serveMetrics();
                spare.store.prepareLog();
                spare.closers.push(WarmUp.start(spare, wrap)::close);
                headStart = Optional.of(spare.awaitPost());
            }
        }
        SpareConfig.Post post = config.post().orElseThrow();
        NodeConfig own = config.in(post.shard());
        if (post.leave().isPresent()) {
            Node.takeOver(own, post.leave().get());
            config.post(post.shard(), Optional.empty());
        }
        return new Relief(own, headStart);
    }

    @Override
    public boolean mayPractise() {
        return true;
    }

    @Override
    public boolean isSpare() {
        return true;
    }

    @Override
    public boolean closesWithin(Duration soon) {
        return follower.nextCloseNs() < ProcessHost.systemWallNs() + soon.toNanos();
    }

    @Override
    public void warmth(Warmth reached) {
        warmth = reached;
    }

    @Override
    public void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }

    private Node.HeadStart awaitPost() throws IOException, InterruptedException {
        LOG.info(
                "gavel {} is the spare of validator {} of {}, {}",
                Release.VERSION,
                validator,
                cluster.roster().name(),
                config.fence()
                        .map(words -> "and fences with " + words.getFirst())
                        .orElse("and acts only when told to"));
        Optional<Vigil> vigil = config.fence()
                .map(command -> new Fence(command, config.fenceTimeout()))
                .map(fence -> new Vigil(cluster, validator, lookout, (host, shard) -> begin(fence, host, shard)));
        while (config.post().isEmpty()) {
            Thread.sleep(PERIOD);
            requireStore();
            OptionalInt held =
                    IntStream.range(0, lookout.shards()).filter(this::runsHere).findFirst();
            if (held.isPresent()) {
                config.post(held.getAsInt(), Optional.empty());
                break;
            }
            vigil.ifPresent(it -> it.look(System.nanoTime(), closesWithin(Monitor.NEAR_A_CLOSE))
                    .ifPresent(fenced -> config.post(fenced.shard(), Optional.of(fenced.leave()))));
        }
        Chain chain = follower.stop();
        LOG.warn(
                "taking over shard {}, with {} blocks of the log",
                config.post().orElseThrow().shard(),
                chain.height());
        CompletableFuture<Void> synced = new CompletableFuture<>();
        store.afterSync(() -> synced.complete(null));
        CompletableFuture.anyOf(synced, storeFailed).exceptionally(_ -> null).join();
        requireStore();
        return new Node.HeadStart(chain, warmth == Warmth.WARM);
    }

    /** Whether the shard has this machine for its process, though the disk has forgotten. Of 2q - n, one passes on the latest move. */
    private boolean runsHere(int shard) {
        Peer own = new Peer(validator, shard);
        return lookout.health(own).isEmpty()
                && Vigil.others(cluster, lookout, shard).size() >= cluster.overlap()
                && lookout.address(own).equals(Address.of(config.endpoint()));
    }

    private CompletableFuture<?> begin(Fence fence, String host, int shard) {
        CompletableFuture<Void> confirmed = new CompletableFuture<>();
        fences.execute(() -> {
            try {
                fence.confirm(host, shard);
                confirmed.complete(null);
            } catch (IOException | InterruptedException e) {
                failedFences.increment();
                confirmed.completeExceptionally(e);
            }
        });
        return confirmed;
    }

    private void requireStore() throws IOException {
        try {
            storeFailed.getNow(null);
        } catch (CompletionException e) {
            throw new IOException(
                    "the spare has stopped: " + storeFailed.exceptionNow().getMessage(), e);
        }
    }

    /** One other process of each such shard, since the organisation then has no metrics of its own from there. */
    private List<Health> whereOwnIsSilent() {
        return IntStream.range(0, lookout.shards())
                .filter(shard -> lookout.health(new Peer(validator, shard)).isEmpty())
                .boxed()
                .flatMap(shard -> Vigil.others(cluster, lookout, shard).stream().limit(1))
                .toList();
    }

    /** Its metrics are all that shows of it, so it does not go without them as a node would. */
    private void serveMetrics() throws IOException {
        Metrics metrics = new Metrics();
        metrics.gauge("warm", "Whether it has warmed up", () -> warmth == Warmth.WARM ? 1 : 0);
        metrics.gauge("log_height", "Blocks of the control log applied", follower::height);
        metrics.gauge("spare_failed_fences", "Fencing commands that failed or hung", failedFences::sum);
        metrics.gauge(
                "spare_shards_watched",
                "Its validator's processes that answer it",
                () -> IntStream.range(0, lookout.shards())
                        .filter(shard ->
                                lookout.health(new Peer(validator, shard)).isPresent())
                        .count());
        metrics.gauge("spare_unreached", "Processes whose peer port took no connection from it", rounds::unreached);
        metrics.watchShards(cluster, this::whereOwnIsSilent);
        MetricsServer server = new MetricsServer(
                metrics, config.in(0).metricsAddress(config.endpoint().apiPort()));
        closers.push(server::close);
        LOG.info("metrics are served on port {}", server.port());
    }
}
