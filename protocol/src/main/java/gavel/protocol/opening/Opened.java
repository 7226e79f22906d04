package gavel.protocol.opening;

import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Every amount in one shard's cut, in cents, or {@link Amounts#UNOPENABLE}. Never change the arrays. */
public final class Opened {
    private static final long[] NONE = {};

    private final Map<LaneId, long[]> lanes;
    private final Map<LaneId, int[]> megawatts;
    private final long[] reserves;

    public Opened(Map<LaneId, long[]> lanes, Map<LaneId, int[]> megawatts, long[] reserves) {
        this.lanes = Map.copyOf(lanes);
        this.megawatts = Map.copyOf(megawatts);
        this.reserves = reserves;
    }

    /** Of bids that have no quantity. */
    public Opened(Map<LaneId, long[]> lanes, long[] reserves) {
        this(
                lanes,
                lanes.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, lane -> new int[lane.getValue().length])),
                reserves);
    }

    /** Joins the {@link Bodies#amounts amounts} of every chunk. */
    public static Opened of(SortedMap<ChunkId, long[]> chunks) {
        Map<Optional<LaneId>, Integer> lengths = new HashMap<>();
        chunks.forEach((id, amounts) -> lengths.put(id.lane(), id.start() + amounts.length / 2));
        Map<LaneId, long[]> cents = new HashMap<>();
        Map<LaneId, int[]> megawatts = new HashMap<>();
        long[] reserves = new long[lengths.getOrDefault(Optional.<LaneId>empty(), 0)];
        chunks.forEach((id, amounts) -> {
            int size = amounts.length / 2;
            int length = lengths.getOrDefault(id.lane(), 0);
            long[] into = id.lane()
                    .map(lane -> cents.computeIfAbsent(lane, _ -> new long[length]))
                    .orElse(reserves);
            System.arraycopy(amounts, 0, into, id.start(), size);
            id.lane().ifPresent(lane -> {
                int[] ofLane = megawatts.computeIfAbsent(lane, _ -> new int[length]);
                for (int i = 0; i < size; i++) {
                    ofLane[id.start() + i] = (int) amounts[size + i];
                }
            });
        });
        return new Opened(cents, megawatts, reserves);
    }

    /**
     * Opens a shard's cut from the validators' evidence, trusting none of it, on all processors.
     *
     * @param lanes each lane's batches, from number 1 to the cut
     * @param reserves every lot's for shard 0, and none for any other
     * @throws IllegalArgumentException naming the first chunk whose evidence is missing or false
     */
    public static Opened verify(
            Cluster cluster,
            Digest auction,
            Map<LaneId, List<CheckedBatch>> lanes,
            List<Ciphertext> reserves,
            List<OpenedChunk> evidence) {
        Map<ChunkId, OpenedChunk> byId =
                evidence.stream().collect(Collectors.toMap(OpenedChunk::id, Function.identity(), (first, _) -> first));
        List<ChunkId> ids = ChunkId.covering(Optional.empty(), reserves.size());
        lanes.forEach((lane, batches) -> ids.addAll(ChunkId.covering(Optional.of(lane), length(batches))));
        ids.sort(Comparator.naturalOrder());
        List<Optional<long[]>> amounts = ids.parallelStream()
                .map(id -> Optional.ofNullable(byId.get(id))
                        .flatMap(opened -> opened.amounts(id.lane()
                                .map(lane -> Chunk.ofBids(cluster, auction, id, lanes.getOrDefault(lane, List.of())))
                                .orElseGet(() -> Chunk.ofReserves(cluster, auction, id, reserves)))))
                .toList();
        SortedMap<ChunkId, long[]> opened = new TreeMap<>();
        for (int i = 0; i < ids.size(); i++) {
            ChunkId id = ids.get(i);
            String problem = byId.containsKey(id) ? "is not proved by its shares" : "is missing";
            opened.put(
                    id,
                    amounts.get(i)
                            .orElseThrow(() -> new IllegalArgumentException("the opening of " + id + " " + problem)));
        }
        return of(opened);
    }

    /** How many entries a lane has in these batches, which start with number 1. */
    public static int length(List<CheckedBatch> batches) {
        return batches.isEmpty() ? 0 : batches.getLast().batch().header().end();
    }

    /** By position in the lane. */
    public long[] amounts(LaneId lane) {
        return lanes.getOrDefault(lane, NONE);
    }

    /** By position in the lane. It is 0 where a bid has no quantity or no amount. */
    public int[] megawatts(LaneId lane) {
        return megawatts.getOrDefault(lane, new int[0]);
    }

    /** By lot. Only shard 0 has them. */
    public long[] reserves() {
        return reserves;
    }
}
