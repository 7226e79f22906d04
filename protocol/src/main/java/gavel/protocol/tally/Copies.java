package gavel.protocol.tally;

import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.StampedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The copy at which each slot counts: its earliest whose signature verifies, or else its earliest. That is a minimum,
 * so copies may come in any order, and again with an earlier stamp, and nothing ever has to be undone.
 */
final class Copies {
    /** How many of the table's columns this takes, from the first. */
    static final int COLUMNS = 3;

    private static final int STAMP = 0;
    private static final int BATCH_AND_INDEX = 1;
    private static final int LANE_AND_PLACE = 2;
    private static final long NOT_SEEN = Long.MAX_VALUE;

    /** A copy as the columns have it. */
    record Copy(long stampNs, long batchAndIndex, long laneAndPlace) {
        Copy(StampedBatch batch, int lane, int index) {
            this(
                    batch.stampNs(),
                    (long) batch.header().number() << Integer.SIZE | index,
                    (long) lane << Integer.SIZE | (batch.header().first() + index));
        }

        int lane() {
            return (int) (laneAndPlace >>> Integer.SIZE);
        }

        int batch() {
            return (int) (batchAndIndex >>> Integer.SIZE);
        }

        int index() {
            return (int) batchAndIndex;
        }

        /** Its position in its lane. */
        int place() {
            return (int) laneAndPlace;
        }
    }

    private final SlotTable table;
    private final List<LaneId> lanes = new ArrayList<>();
    private final Map<LaneId, Integer> laneNumbers = new HashMap<>();

    /** By lane and batch number. */
    private final List<long[]> stampsSeenNs = new ArrayList<>();

    private final BitSet unverified = new BitSet();

    /** The earliest copy with a bad signature, of the few slots that also have a good one. */
    private final Map<Integer, Copy> spoiled = new HashMap<>();

    Copies(SlotTable table) {
        this.table = table;
    }

    /** Notes a batch, and says whether it is new or has an earlier stamp than before. */
    boolean see(StampedBatch batch) {
        int lane = number(batch.header().lane());
        int number = batch.header().number();
        long[] seenNs = stampsSeenNs.get(lane);
        if (number >= seenNs.length) {
            int known = seenNs.length;
            seenNs = Arrays.copyOf(seenNs, 2 * number + 1);
            Arrays.fill(seenNs, known, seenNs.length, NOT_SEEN);
            stampsSeenNs.set(lane, seenNs);
        }
        if (batch.stampNs() > seenNs[number]) {
            throw new IllegalStateException("the stamp of batch " + batch.rank(0) + " has become a later one");
        }
        boolean earlier = batch.stampNs() < seenNs[number];
        seenNs[number] = batch.stampNs();
        return earlier;
    }

    int number(LaneId lane) {
        return laneNumbers.computeIfAbsent(lane, _ -> {
            lanes.add(lane);
            stampsSeenNs.add(new long[0]);
            return lanes.size() - 1;
        });
    }

    /** By number. */
    List<LaneId> lanes() {
        return lanes;
    }

    void addFirst(int slot, Copy copy, boolean verified) {
        set(slot, copy);
        if (!verified) {
            unverified.set(slot);
        }
    }

    void addAnother(int slot, Copy copy, boolean verified) {
        if (verified != unverified.get(slot)) {
            set(slot, earlier(get(slot), copy));
        } else if (verified) {
            spoiled.put(slot, get(slot));
            unverified.clear(slot);
            set(slot, copy);
        } else {
            spoiled.merge(slot, copy, this::earlier);
        }
    }

    /** Moves a slot to its earliest copy of all, because its key turns out to be no bidder's. */
    void disregardSignatures(int slot) {
        Copy other = spoiled.get(slot);
        if (other != null) {
            set(slot, earlier(get(slot), other));
        }
    }

    boolean isVerified(int slot) {
        return !unverified.get(slot);
    }

    /** The slots with no copy whose signature verifies. */
    IntStream unverified() {
        return unverified.stream();
    }

    Rank rank(int slot, int shard) {
        Copy copy = get(slot);
        return new Rank(copy.stampNs, shard, lanes.get(copy.lane()), copy.batch(), copy.index());
    }

    boolean ranksBefore(int slot, int other) {
        long stampNs = table.get(slot, STAMP);
        long otherNs = table.get(other, STAMP);
        return stampNs != otherNs ? stampNs < otherNs : isBefore(get(slot), get(other));
    }

    /** Puts a range of slots in rank order. */
    void sort(int[] slots, int from, int to) {
long[] keys = new long[to - from];
Arrays.setAll(keys, at -> table.get(slots[from + at], STAMP));
// The JDK sorts only plain numbers quickly. So each has the top of a stamp over a slot, and ties are sorted again.
long earliestNs = Arrays.stream(keys).min().orElse(0);
long spanNs = Arrays.stream(keys).max().orElse(0) - earliestNs;
int shift = Math.max(0, Integer.SIZE + 1 - Long.numberOfLeadingZeros(spanNs));
Arrays.setAll(keys, at -> (keys[at] - earliestNs) >>> shift << Integer.SIZE | slots[from + at]);
Arrays.sort(keys);
for (int at = 0, tied = 0; at < keys.length; at++) {
slots[from + at] = (int) keys[at];
if (at + 1 == keys.length || (keys[at + 1] ^ keys[at]) >>> Integer.SIZE != 0) {
if (at > tied) {
IntSort.sort(slots, from + tied, from + at + 1, this::ranksBefore);
}
tied = at + 1;
}
}
}

    private Copy earlier(Copy one, Copy other) {
        return isBefore(one, other) ? one : other;
    }

    private boolean isBefore(Copy one, Copy other) {
        if (one.stampNs != other.stampNs) {
            return one.stampNs < other.stampNs;
        }
        return one.lane() != other.lane()
                ? lanes.get(one.lane()).compareTo(lanes.get(other.lane())) < 0
                : one.batchAndIndex < other.batchAndIndex;
    }

    Copy get(int slot) {
        return new Copy(table.get(slot, STAMP), table.get(slot, BATCH_AND_INDEX), table.get(slot, LANE_AND_PLACE));
    }

    private void set(int slot, Copy copy) {
        table.set(slot, STAMP, copy.stampNs);
        table.set(slot, BATCH_AND_INDEX, copy.batchAndIndex);
        table.set(slot, LANE_AND_PLACE, copy.laneAndPlace);
    }
}
