package gavel.protocol.opening;

import gavel.protocol.lane.LaneId;
import java.util.BitSet;
import java.util.Map;

/**
 * Which positions need shares, by the entries that a {@link HeadTable} had filed at one moment. Those are the heads. A
 * position that has stopped being one never becomes one again, so shares that are made early are at worst wasted.
 */
public final class Heads {
    public static final Heads NONE = new Heads(Map.of());

    /** Never change the parts. */
    record OfLane(int length, BitSet needless, BitSet forbidden, BitSet linking) {}

    private static final OfLane EMPTY = new OfLane(0, new BitSet(), new BitSet(), new BitSet());

    private final Map<LaneId, OfLane> lanes;

    Heads(Map<LaneId, OfLane> lanes) {
        this.lanes = lanes;
    }

    /** How many of the lane's entries it knows. */
    public int length(LaneId lane) {
        return lanes.getOrDefault(lane, EMPTY).length();
    }

    /** The chunk's positions that are no heads. */
    public Places needless(ChunkId id) {
        return Places.of(lane(id).needless().get(id.start(), id.end()));
    }

    /** How many those are. */
    public int needlessIn(ChunkId id) {
        return lane(id).needless().get(id.start(), id.end()).cardinality();
    }

    /** Those among them that must get no share. */
    public Places forbidden(ChunkId id) {
        return Places.of(lane(id).forbidden().get(id.start(), id.end()));
    }

    /** How many of the chunk's entries carry a link to a position. */
    public int linksIn(ChunkId id) {
        return lane(id).linking().get(id.start(), id.end()).cardinality();
    }

    /** Whether a combination that skips these positions has every head, and nothing that must stay sealed. */
    public boolean allow(ChunkId id, Places skipped) {
        return needless(id).hasAll(skipped) && skipped.hasAll(forbidden(id));
    }

    private OfLane lane(ChunkId id) {
        return id.lane().map(lanes::get).orElse(EMPTY);
    }
}
