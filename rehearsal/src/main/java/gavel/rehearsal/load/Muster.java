package gavel.rehearsal.load;

import gavel.core.host.Peer;
import gavel.node.watch.Probe;
import gavel.protocol.Cluster;
import gavel.rehearsal.cluster.Patience;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Waits for a cluster's processes before a day. Of a thousand machines a few never come, so it names those and goes on. */
public final class Muster {
    /** Longer than a warm-up lasts on one core. */
    public static final Duration WARM_WITHIN = Duration.ofMinutes(4);

    private static final Duration STRAGGLERS_WITHIN = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofSeconds(1);
    /** More handshakes at once would time out on one core. */
    private static final int SHARDS_AT_ONCE = 4;

    private static final int MOST_NAMED = 30;

    private final Observer observer;
    private final Cluster cluster;
    private final Consumer<String> progress;
    private List<Peer> absent = List.of();
    private long lastCameNs;

    public Muster(Observer observer, Consumer<String> progress) {
        this.observer = observer;
        this.progress = progress;
        cluster = observer.client().cluster();
    }

    /** Waits until orders can be logged. */
    public void awaitFirstShard() throws IOException, InterruptedException {
        Patience.await("the first shard", () -> leaveQuorums(observer.neverReady(0)));
    }

    /** A process of the shard that is ready. Hosts that take different turns begin with different validators. */
    public Peer awaitOne(int shard, int turn) throws IOException, InterruptedException {
        AtomicInteger asked = new AtomicInteger(turn);
        Patience.await("the validators", () -> observer.ready(inTurn(asked.incrementAndGet(), shard)));
        return inTurn(asked.get(), shard);
    }

    /** Waits until every process is ready, or every shard has a quorum and no further process has come for a while. */
    public void awaitReady() throws IOException, InterruptedException {
        Patience.await("the validators", this::areAllThatWillCome);
    }

    /** Waits for the processes' warm-ups, as a real day's morning would. */
    public void awaitWarm(Duration within) {
        long deadlineNs = System.nanoTime() + within.toNanos();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, cluster.shards()).forEach(shard -> {
                var _ = threads.submit(() -> awaitWarm(shard, deadlineNs));
            });
        }
    }

    private boolean awaitWarm(int shard, long deadlineNs) throws InterruptedException {
        for (int turn = 0; turn < cluster.size(); turn++) {
            Peer peer = inTurn(turn, shard);
            while (!absent.contains(peer) && Probe.isWarming(cluster, peer)) {
                if (System.nanoTime() - deadlineNs > 0) {
                    progress.accept("Shard " + shard + " has not finished its warm-up.");
                    return false;
                }
                Thread.sleep(POLL);
            }
        }
        return true;
    }

    private boolean areAllThatWillCome() {
        List<Peer> before = absent;
        absent = IntStream.range(0, cluster.shards())
                .boxed()
                .gather(Gatherers.mapConcurrent(SHARDS_AT_ONCE, observer::neverReady))
                .flatMap(List::stream)
                .toList();
        boolean overdue = !absent.isEmpty()
                && absent.equals(before)
                && System.nanoTime() - lastCameNs > STRAGGLERS_WITHIN.toNanos();
        if (overdue || !absent.equals(before)) {
            lastCameNs = System.nanoTime();
        }
        if (overdue) {
            progress.accept(absent.stream()
                    .limit(MOST_NAMED)
                    .map(peer -> peer + " on "
                            + cluster.roster()
                                    .member(peer.validator())
                                    .endpoints()
                                    .get(peer.shard())
                                    .host())
                    .collect(Collectors.joining(", ", "Not ready (" + absent.size() + "): ", ".")));
        }
        return absent.isEmpty() || (overdue && leaveQuorums(absent));
    }

    private boolean leaveQuorums(List<Peer> missing) {
        return missing.stream().collect(Collectors.groupingBy(Peer::shard, Collectors.counting())).values().stream()
                .allMatch(count -> cluster.size() - count >= cluster.quorum());
    }

    private Peer inTurn(int turn, int shard) {
        return new Peer(turn % cluster.size() + 1, shard);
    }
}
