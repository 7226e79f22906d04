package gavel.node.spare;

import gavel.core.host.Peer;
import gavel.core.recovery.Leave;
import gavel.core.recovery.Takeover;
import gavel.crypto.sign.SigningKey;
import gavel.node.host.ProcessHost;
import gavel.node.watch.Health;
import gavel.node.watch.PinnedHttp;
import gavel.node.watch.Vacancies;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Moves;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.protocol.api.Pass;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps asking after the health of the processes that it is asked about, each on a thread of its own. */
final class Lookout implements Vigil.Eyes, AutoCloseable {
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final Duration FRESH = Duration.ofMillis(1_500);
    private static final Duration WANTED_FOR = Duration.ofSeconds(3);
    private static final int LOOKS_FOR_EACH_OF_MOVES = 10;

    private record Answer(PinnedHttp http, Health health, long atNs) {}

    private final Cluster cluster;
    private final SigningKey identity;
    private final Moves moves;
    private final Map<Peer, Asking> asking = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    Lookout(Cluster cluster, SigningKey identity) {
        this.identity = identity;
        this.cluster = cluster;
        this.moves = new Moves(cluster);
    }

    @Override
    public Optional<Health> health(Peer peer) {
        return answer(peer).map(Answer::health);
    }

    @Override
    public Leave leave(Peer peer) {
        return Leave.of(Takeover.GONE, moves, peer);
    }

    @Override
    public Roster.Endpoint endpoint(Peer peer) {
        return moves.endpoint(peer.validator(), peer.shard());
    }

    @Override
    public boolean claim(Peer own) {
        Pass pass = pass();
        List<CompletableFuture<Boolean>> asked = IntStream.rangeClosed(1, cluster.size())
                .mapToObj(other -> http(new Peer(other, own.shard())))
                .flatMap(Optional::stream)
                .map(http -> CompletableFuture.supplyAsync(() -> http.accepts(Vacancies.PATH, pass), threads)
                        .completeOnTimeout(false, FRESH.toMillis(), TimeUnit.MILLISECONDS))
                .toList();
        return Shortage.isGranted(asked.stream().map(CompletableFuture::join).toList());
    }

    Address address(Peer peer) {
        return moves.address(peer.validator(), peer.shard());
    }

    /** Shows that the spare is its validator's. */
    Pass pass() {
        return Pass.sign(cluster, identity, ProcessHost.systemWallNs());
    }

    @Override
    public int shards() {
        return moves.cluster().shards();
    }

    void follow(Placement present) {
        moves.learn(present);
    }

    /** The way to a process that answers. */
    Optional<PinnedHttp> http(Peer peer) {
        return answer(peer).map(Answer::http);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private Optional<Answer> answer(Peer peer) {
        Asking one = asking.computeIfAbsent(peer, _ -> {
            Asking begun = new Asking(peer);
            threads.execute(begun);
            return begun;
        });
        one.wantedNs = System.nanoTime();
        return Optional.ofNullable(one.latest).filter(it -> System.nanoTime() - it.atNs() < FRESH.toNanos());
    }

    private final class Asking implements Runnable {
        private final Peer peer;
        private volatile long wantedNs = System.nanoTime();
        private volatile @Nullable Answer latest;

        Asking(Peer peer) {
            this.peer = peer;
        }

        @Override
        public void run() {
            try {
                while (isWanted()) {
                    askAt(endpoint(peer));
                    Thread.sleep(PERIOD);
                }
            } catch (InterruptedException _) {
                // The spare has a shard, or is stopping.
            } finally {
                asking.remove(peer);
            }
        }

        private void askAt(Roster.Endpoint endpoint) throws InterruptedException {
            try {
                PinnedHttp http = PinnedHttp.reach(cluster.roster().member(peer.validator()), endpoint);
                for (int look = 0; isWanted() && endpoint.equals(endpoint(peer)); look++) {
                    if (look % LOOKS_FOR_EACH_OF_MOVES == 0) {
                        moves.learn(http.get(Urls.MOVES, Replies.Moves.class).moves());
                    }
                    Health health = http.get("/health", Health.class);
                    if (health.isOf(cluster, peer)) {
                        latest = new Answer(http, health, System.nanoTime());
                    }
                    Thread.sleep(PERIOD);
                }
            } catch (IOException | MalformedException _) {
                // Its last answer grows old.
            }
        }

        private boolean isWanted() {
            return !threads.isShutdown() && System.nanoTime() - wantedNs < WANTED_FOR.toNanos();
        }
    }
}
