package gavel.protocol.tally;

import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.table.EntryTable;
import gavel.protocol.table.IntSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The copy at which each slot counts: its earliest whose signature verifies, or else its earliest. Stamps are kept by batch, and
 * copies are not compared until the cut is {@linkplain #settle whole}, so the cut may change any stamp.
 */
final class Copies {
    // A batch's words.
    private static final int STAMP = 0;
    private static final int NUMBER = 1;
    private static final int LANE_AND_FIRST = 2;
    private static final int WORDS = 3;

    /** A position, with its batch's stamp. */
    record Copy(long stampNs, long batchAndIndex, long laneAndPlace) {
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

    private final EntryTable table;
    private final List<LaneId> lanes = new ArrayList<>();
    private final Map<LaneId, Integer> laneNumbers = new HashMap<>();

    /** By serial number. */
    private long[] batches = {};

    private final BitSet slots = new BitSet();
    private final BitSet verified = new BitSet();

    /** The rows that are not their slots' first. */
    private final BitSet laterRows = new BitSet();

    /** The slots that count at such a row, and by slot that row. */
    private final BitSet moved = new BitSet();

    private int[] movedTo = {};

    Copies(EntryTable table) {
        this.table = table;
    }

    /** Notes a batch's stamp, and says whether the batch is new. */
    boolean see(int serial, StampedBatch batch) {
        BatchHeader header = batch.header();
        int at = serial * WORDS;
        batches = at < batches.length ? batches : Arrays.copyOf(batches, 2 * at + WORDS);
        boolean isNew = batches[at + NUMBER] == 0;
        batches[at + STAMP] = batch.stampNs();
        batches[at + NUMBER] = (long) header.number() << Integer.SIZE;
        batches[at + LANE_AND_FIRST] = (long) number(header.lane()) << Integer.SIZE | header.first();
        return isNew;
    }

    /** By number. */
    List<LaneId> lanes() {
        return lanes;
    }

    /** Takes each row once, and says whether it is the first to verify its slot. */
    boolean add(int row, int slot) {
        (row == slot ? slots : laterRows).set(row);
        boolean isFirst = table.isWellSigned(row) && !verified.get(slot);
        if (isFirst) {
            verified.set(slot);
        }
        return isFirst;
    }

    /**
     * Call it after the last row and stamp.
     *
     * @param hasAccount by a key's number. The signature of any other key verifies nothing
     */
    void settle(IntPredicate hasAccount) {
        movedTo = new int[laterRows.isEmpty() ? 0 : slots.length()];
        laterRows.stream().forEach(row -> {
            int slot = table.original(row);
            int best = row(slot);
            boolean bySignature =
                    table.isWellSigned(row) != table.isWellSigned(best) && hasAccount.test(table.key(row));
            if (bySignature ? table.isWellSigned(row) : isBefore(at(row), at(best))) {
                moved.set(slot);
                movedTo[slot] = row;
            }
        });
    }

    boolean has(int slot) {
        return slots.get(slot);
    }

    /** Every slot's number is below this. */
    int numbers() {
        return slots.length();
    }

    boolean isVerified(int slot) {
        return verified.get(slot);
    }

    /** The slots with no copy whose signature verifies. */
    IntStream unverified() {
        BitSet rest = (BitSet) slots.clone();
        rest.andNot(verified);
        return rest.stream();
    }

    Rank rank(int slot, int shard) {
        Copy copy = get(slot);
        return new Rank(copy.stampNs, shard, lanes.get(copy.lane()), copy.batch(), copy.index());
    }

    boolean ranksBefore(int slot, int other) {
        return isBefore(get(slot), get(other));
    }

    /** Puts a range of slots in rank order. */
    void sort(int[] some, int from, int to) {
        int[] filed = Arrays.copyOfRange(some, from, to);
        int[] order = new int[filed.length];
        long[] stampsNs = new long[filed.length];
        // Each comparison would otherwise wait for the memory in turn. So would one longer loop.
        for (int done = 0; done < filed.length; done += Page.ROWS) {
            int end = Math.min(filed.length, done + Page.ROWS);
            table.prefetch(filed, done, end);
            for (int at = done; at < end; at++) {
                order[at] = table.batch(row(filed[at]));
            }
            for (int at = done; at < end; at++) {
                stampsNs[at] = batches[order[at] * WORDS + STAMP];
                order[at] = at;
            }
        }
        IntSort.sort(
                order,
                0,
                order.length,
                (one, other) -> stampsNs[one] != stampsNs[other]
                        ? stampsNs[one] < stampsNs[other]
                        : ranksBefore(filed[one], filed[other]));
        for (int at = 0; at < order.length; at++) {
            some[from + at] = filed[order[at]];
        }
    }

    /** Reads the batches of these slots, whose rows are in the cache, and returns what means nothing. */
    long prefetch(int[] some) {
        int[] starts = new int[some.length];
        for (int at = 0; at < some.length; at++) {
            starts[at] = table.batch(row(some[at])) * WORDS;
        }
        long sum = 0;
        for (int start : starts) {
            sum += batches[start] + batches[start + WORDS - 1];
        }
        return sum;
    }

    Copy get(int slot) {
        return at(row(slot));
    }

    /** The row at which the slot counts. */
    int row(int slot) {
        return moved.get(slot) ? movedTo[slot] : slot;
    }

    private Copy at(int row) {
        int at = table.batch(row) * WORDS;
        int index = table.index(row);
        return new Copy(batches[at + STAMP], batches[at + NUMBER] + index, batches[at + LANE_AND_FIRST] + index);
    }

    private boolean isBefore(Copy one, Copy other) {
        if (one.stampNs != other.stampNs) {
            return one.stampNs < other.stampNs;
        }
        return one.lane() != other.lane()
                ? lanes.get(one.lane()).compareTo(lanes.get(other.lane())) < 0
                : one.batchAndIndex < other.batchAndIndex;
    }

    private int number(LaneId lane) {
        return laneNumbers.computeIfAbsent(lane, _ -> {
            lanes.add(lane);
            return lanes.size() - 1;
        });
    }
}
