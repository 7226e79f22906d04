package gavel.protocol.opening;

import java.util.stream.Stream;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.lane.LaneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A fixed run of positions in one lane, or among the reserves. The last chunk of each ends early, at the cut or at the
 * last lot. The first three are short, so that a quiet lane too has chunks that are whole before the close.
 *
 * @param lane empty for the reserves, which belong to shard 0
 */
public record ChunkId(Optional<LaneId> lane, int index) implements Comparable<ChunkId> {
    public static final int MAX_SIZE = 1024;

    private static final int[] FIRST_STARTS = {0, 16, 64, 256};
    private static final Comparator<ChunkId> ORDER = Comparator.comparing(
                    (ChunkId id) -> id.lane.orElse(null), Comparator.nullsFirst(Comparator.<LaneId>naturalOrder()))
            .thenComparingInt(ChunkId::index);

    public ChunkId {
        if (index < 0 || index >= Integer.MAX_VALUE / MAX_SIZE) {
            throw new IllegalArgumentException("no chunk has the index " + index);
        }
    }

    public static ChunkId first(Optional<LaneId> lane) {
        return new ChunkId(lane, 0);
    }

    /** The chunks of a lane, or of the reserves, that has so many positions. */
    public static List<ChunkId> covering(Optional<LaneId> lane, int length) {
        List<ChunkId> ids = new ArrayList<>();
        for (ChunkId id = first(lane); id.start() < length; id = id.next()) {
            ids.add(id);
        }
        return ids;
    }

    public static void requireFits(Elements... elements) {
if (Stream.of(elements).mapToLong(Elements::size).sum() > MAX_SIZE) {
throw new IllegalArgumentException("no chunk has " + List.of(elements));
        }
    }

    public ChunkId next() {
        return new ChunkId(lane, index + 1);
    }

    public int start() {
        return start(index);
    }

    /** The position after its last, if the lane goes that far. */
    public int end() {
        return start(index + 1);
    }

    @Override
    public int compareTo(ChunkId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return "chunk " + index + " of " + lane.map(id -> "lane " + id).orElse("the reserves");
    }

    private static int start(int index) {
        return index < FIRST_STARTS.length ? FIRST_STARTS[index] : (index - FIRST_STARTS.length + 1) * MAX_SIZE;
    }
}
