package gavel.core.lane;

import gavel.core.fetch.Fetcher;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The batches that an earlier boot may have voted for and that the lanes have no room for, such as a liar's third rival
 * in one place. They stay on disk, to be served should a certificate for one appear, and no rival of one gets a vote.
 *
 * <p>An owner has as much room here as all the peers have for it in their lanes, up to what one message can tell of.
 */
public final class SpareBatches {
    private static final int MOST_PER_OWNER = 1 << 16;

    private final Self self;
    private final LaneStore disk;
    private final Fetcher<BatchId> fetcher;
    private final NavigableMap<BatchId, LaneStore.Spare> kept = new TreeMap<>();
    private final Map<BatchId, Promise> sought = new TreeMap<>();
    private final Map<Integer, Integer> counts = new HashMap<>();
    private final Map<Integer, Integer> weights = new HashMap<>();

    SpareBatches(Self self, LaneStore disk) {
        this.self = self;
        this.disk = disk;
        this.fetcher = new Fetcher<>(
                self,
                Timer.BATCH_FETCH.duration(),
                self::holders,
                batch -> new LaneMessage.Fetch(disk.auction(), batch, batch.number()));
        disk.scanSpares(this::add);
    }

    public boolean isEmpty() {
        return kept.isEmpty();
    }

    public boolean has(BatchId batch) {
        return kept.containsKey(batch);
    }

    /** Whether another batch is kept for this one's place. */
    boolean hasRivalOf(BatchId batch) {
        return !kept.isEmpty()
                && Stream.of(kept.lowerKey(batch), kept.higherKey(batch))
                        .anyMatch(other ->
                                other != null && other.lane().equals(batch.lane()) && other.number() == batch.number());
    }

    public int count(int owner) {
        return counts.getOrDefault(owner, 0);
    }

    public Stream<Promise> promises(int firstOwner, int lastOwner) {
        return kept.values().stream().map(LaneStore.Spare::promise).filter(promise -> {
            LaneId lane = promise.batch().lane();
            return lane.owner() >= firstOwner && lane.owner() <= lastOwner;
        });
    }

    /** Fetches these, whose signatures have been checked, and no others. */
    public void seekOnly(List<Promise> promises) {
        sought.clear();
        promises.stream()
                .filter(promise -> hasRoom(promise.batch().lane().owner()))
                .forEach(promise -> sought.put(promise.batch(), promise));
        fetcher.dropIf(batch -> !sought.containsKey(batch));
        List.copyOf(sought.keySet()).forEach(fetcher::want);
    }

    public void onBatches(int sender, LaneMessage.Batches reply) {
        Cluster cluster = self.cluster();
        fetcher.onReply(
                reply.asked(),
                self.shardPeers().get(sender - 1),
                Host.Priority.BACKGROUND,
                () -> Fetched.chained(cluster, reply).map(List::getFirst),
                fetched -> {
                    Promise promise = sought.remove(reply.asked());
                    if (promise != null && hasRoom(promise.batch().lane().owner())) {
                        LaneStore.Spare spare = new LaneStore.Spare(
                                promise, fetched.batch().entries().count() + 1);
                        disk.put(spare, fetched.batch());
                        self.store().afterSync(() -> add(spare));
                    }
                });
    }

    /** Frees the room of those whose places the lanes have filled with certified batches. */
    public void forget(Predicate<BatchId> isSuperseded) {
        for (BatchId batch : kept.keySet().stream().filter(isSuperseded).toList()) {
            charge(Objects.requireNonNull(kept.remove(batch)), -1);
            disk.deleteSpare(batch);
        }
    }

    private boolean hasRoom(int owner) {
        return count(owner) < MOST_PER_OWNER
                && weights.getOrDefault(owner, 0) < 2L * self.cluster().size() * ShardLimits.UNCERTIFIED_PER_OWNER;
    }

    private void add(LaneStore.Spare spare) {
        if (kept.put(spare.promise().batch(), spare) == null) {
            charge(spare, 1);
        }
    }

    private void charge(LaneStore.Spare spare, int sign) {
        int owner = spare.promise().batch().lane().owner();
        counts.merge(owner, sign, Integer::sum);
        weights.merge(owner, sign * spare.weight(), Integer::sum);
    }
}
