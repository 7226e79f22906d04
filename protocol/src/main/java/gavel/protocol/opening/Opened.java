package gavel.protocol.opening;

import gavel.crypto.sign.VerifyingKey;
import gavel.crypto.tdh2.Ciphertext;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Amounts;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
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
            Predicate<VerifyingKey> isBarred,
            List<Ciphertext> reserves,
            List<OpenedChunk> evidence) {
        EvidenceCheck check = new EvidenceCheck(cluster.key(), auction, lanes.values(), isBarred, reserves);
        check.reserves(evidence);
        new TreeMap<>(lanes).forEach((lane, batches) -> check.lane(lane, batches, evidence));
        return check.opened();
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
