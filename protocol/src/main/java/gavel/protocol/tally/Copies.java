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
    private static final int COUNT = 3;
    private static final int WORDS = 4;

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

    /** Once the cut is whole, by serial number: how many entries rank before the batch. */
    private int[] before = {};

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
        batches[at + COUNT] = header.count();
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
        rankBatches();
        movedTo = new int[laterRows.isEmpty() ? 0 : slots.length()];
        laterRows.stream().forEach(row -> {
            int slot = table.original(row);
            int best = row(slot);
            boolean bySignature =
                    table.isWellSigned(row) != table.isWellSigned(best) && hasAccount.test(table.key(row));
            if (bySignature ? table.isWellSigned(row) : order(row) < order(best)) {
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

    /** Once it is settled. */
    boolean ranksBefore(int slot, int other) {
        return order(row(slot)) < order(row(other));
    }

    /** Puts a range of slots in rank order, which they nearly have. The JDK's sort takes new paths for a large lot, and would be compiled again at the close. */
    void sort(int[] some, int from, int to) {
        int[] orders = new int[to - from];
        int[] serials = new int[to - from];
        for (int done = from; done < to; done += Page.ROWS) {
            int end = Math.min(to, done + Page.ROWS);
            table.prefetch(some, done, end);
            for (int at = done; at < end; at++) {
                serials[at - from] = table.batch(row(some[at]));
                orders[at - from] = table.index(row(some[at]));
            }
        }
        // In a loop of its own, so that the waits for memory overlap.
        int[] places = new int[orders.length];
        for (int at = 0; at < orders.length; at++) {
            orders[at] += before[serials[at]];
            places[at] = at;
        }
        IntSort.sort(places, 0, places.length, (one, other) -> orders[one] < orders[other]);
        int[] unsorted = Arrays.copyOfRange(some, from, to);
        for (int at = 0; at < places.length; at++) {
            some[from + at] = unsorted[places[at]];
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
            sum += batches[start] + batches[start + LANE_AND_FIRST];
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

    /** The position's place among all, in rank order. */
    private int order(int row) {
        return before[table.batch(row)] + table.index(row);
    }

    private void rankBatches() {
        int[] serials = IntStream.range(0, batches.length / WORDS)
                .filter(serial -> batches[serial * WORDS + COUNT] > 0)
                .toArray();
        IntSort.sort(serials, 0, serials.length, (one, other) -> isBefore(one * WORDS, other * WORDS));
        before = new int[batches.length / WORDS];
        int entries = 0;
        for (int serial : serials) {
            before[serial] = entries;
            entries += (int) batches[serial * WORDS + COUNT];
        }
    }

    /** Of the batches whose words begin there. */
    private boolean isBefore(int one, int other) {
        if (batches[one + STAMP] != batches[other + STAMP]) {
            return batches[one + STAMP] < batches[other + STAMP];
        }
        int byLane = lane(one).compareTo(lane(other));
        return byLane != 0 ? byLane < 0 : batches[one + NUMBER] < batches[other + NUMBER];
    }

    private LaneId lane(int at) {
        return lanes.get((int) (batches[at + LANE_AND_FIRST] >>> Integer.SIZE));
    }

    private int number(LaneId lane) {
        return laneNumbers.computeIfAbsent(lane, _ -> {
            lanes.add(lane);
            return lanes.size() - 1;
        });
    }
}
