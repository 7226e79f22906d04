package gavel.core.roll;

import gavel.core.lane.Held;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Cells;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.LaneId;
import gavel.protocol.roll.EntryChain;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The {@link EntryChain} of every key in every lane of one auction, as of any batch. It takes six longs for an entry, which can leave the
 * heap, and no object for an entry or a key. Thread-safe.
 */
final class Chains {
    // An entry's columns, after the four of its chain's head. Rows, groups and lanes are numbered from 1 here, so that
    // 0 is
    // none.
    private static final int BATCH_AND_INDEX = 4;
    private static final int COUNT_AND_PREVIOUS = 5;

    // A cell is one key's chain in one lane: its last row, and the lane's number. Every signer reads all of an asker's
    // cells for each call, so they lie side by side, in groups that each begin with the number of the next.
    private static final int GROUP = 8;

    // A key's columns.
    private static final int FIRST_GROUP = 0;
    private static final int ENTRIES = 1;

    /** @param lastRows by the number of each batch with entries */
    private record LaneRows(LaneId id, int number, NavigableMap<Integer, Integer> lastRows) {}

    /** The chains up to some batch of each lane. It serves until the next batch is added. */
    final class Reach {
        // Both go by a lane's number.
        private final int[] lastRows = new int[lanes.size() + 1];
        private final int[] ranks = new int[lanes.size() + 1];

        private final List<LaneId> ranked = List.copyOf(lanes.keySet());

        private Reach(Map<LaneId, Integer> heights) {
            int rank = 0;
            for (LaneRows lane : lanes.values()) {
                Map.Entry<Integer, Integer> last = lane.lastRows().floorEntry(heights.getOrDefault(lane.id(), 0));
                lastRows[lane.number()] = last == null ? 0 : last.getValue();
                ranks[lane.number()] = rank++;
            }
        }

        /** By key, and then by lane. */
        List<EntryChain> of(List<VerifyingKey> owned) {
            List<EntryChain> chains = new ArrayList<>();
            synchronized (Chains.this) {
                for (int key = 0; key < owned.size(); key++) {
                    int[] tips = tips(owned.get(key));
                    for (int rank = 0; rank < tips.length; rank++) {
                        if (tips[rank] > 0) {
                            chains.add(new EntryChain(key, ranked.get(rank), countAt(tips[rank]), head(tips[rank])));
                        }
                    }
                }
            }
            return chains;
        }

        private int[] tips(VerifyingKey key) {
            int[] tips = new int[ranked.size()];
            for (int cell = firstCell(key); laneOf(cell) > 0; cell = nextCell(cell)) {
                int row = lastRow(cell);
                while (row > lastRows[laneOf(cell)]) {
                    row = previous(row);
                }
                tips[ranks[laneOf(cell)]] = row;
            }
            return tips;
        }
    }

    private final SlotTable keys;
    private final PagedRows groups;
    private final PagedRows rows;
    private final List<Held> batches = new ArrayList<>();
    private final Map<LaneId, LaneRows> lanes = new TreeMap<>();
    private int groupCount;
    private int rowCount;

    Chains(long salt, PagedRows.Overflow space) {
        this.keys = new SlotTable(ENTRIES + 1, salt, space);
        this.groups = new PagedRows(GROUP, space);
        this.rows = new PagedRows(COUNT_AND_PREVIOUS + 1, space);
        rows.growTo(0);
        groups.growTo(0);
    }

    /** A lane's batches must come in their order. */
    void add(Held batch) {
        Entries entries = batch.entries();
        synchronized (this) {
            batches.add(batch);
            LaneRows lane =
                    lanes.computeIfAbsent(batch.lane(), id -> new LaneRows(id, lanes.size() + 1, new TreeMap<>()));
            for (int from = 0; from < entries.count(); from += Cells.AT_ONCE) {
                add(lane.number(), entries, from, Math.min(entries.count() - from, Cells.AT_ONCE));
            }
            lane.lastRows().put(batch.number(), rowCount);
        }
    }

    /** How many entries name the key. */
    synchronized long count(VerifyingKey key) {
        int number = keys.find(SlotTable.words(key));
        return number == SlotTable.ABSENT ? 0 : keys.get(number, ENTRIES);
    }

    synchronized Reach upTo(Map<LaneId, Integer> heights) {
        return new Reach(heights);
    }

    /** The entries of a chain after its first {@code known}. It may read the disk. */
    Stream<Entries> read(VerifyingKey key, EntryChain chain, int known) {
        return places(key, chain, known).reversed().stream().map(Supplier::get);
    }

    private synchronized List<Supplier<Entries>> places(VerifyingKey key, EntryChain chain, int known) {
        List<Supplier<Entries>> places = new ArrayList<>();
        int lane = Objects.requireNonNull(lanes.get(chain.lane())).number();
        for (int row = lastRow(cell(firstCell(key), lane)); countAt(row) > known; row = previous(row)) {
            if (countAt(row) <= chain.count()) {
                BatchBody body = batchOf(row).body();
                int index = low(rows.get(row, BATCH_AND_INDEX));
                places.add(() -> body.only(index));
            }
        }
        return places;
    }

    /** Each step is made for all of them before the next, so that their reads of memory overlap. */
    private void add(int lane, Entries entries, int from, int count) {
        Digest[] words = new Digest[count];
        Arrays.setAll(words, i -> SlotTable.words(entries.key(from + i)));
        int[] numbers = keys.addAll(words);
        int[] theirCells = new int[count];
        Arrays.setAll(theirCells, i -> cellOrNew(numbers[i], lane));

        long fetched = 0;
        for (int cell : theirCells) {
            fetched += rows.get(lastRow(cell), 0) + rows.get(lastRow(cell), COUNT_AND_PREVIOUS);
        }
        keys.keep(fetched);
        for (int i = 0; i < count; i++) {
            append(numbers[i], theirCells[i], entries, from + i);
        }
    }

    private int cellOrNew(int key, int lane) {
        if (keys.get(key, FIRST_GROUP) == 0) {
            keys.set(key, FIRST_GROUP, newGroup());
        }
        int cell = cell((int) keys.get(key, FIRST_GROUP) * GROUP + 1, lane);
        if (laneOf(cell) == 0) {
            groups.set(cell / GROUP, cell % GROUP, pair(0, lane));
            // A key's cells always end with a free one.
            if (cell % GROUP == GROUP - 1) {
                groups.set(cell / GROUP, 0, newGroup());
            }
        }
        return cell;
    }

    private int newGroup() {
        groups.growTo(++groupCount);
        return groupCount;
    }

    private void append(int key, int cell, Entries entries, int index) {
        int previous = lastRow(cell);
        int row = ++rowCount;
        rows.growTo(row);
        Digest head = EntryChain.link(head(previous), entries, index);
        rows.set(row, 0, head.w0());
        rows.set(row, 1, head.w1());
        rows.set(row, 2, head.w2());
        rows.set(row, 3, head.w3());
        rows.set(row, BATCH_AND_INDEX, pair(batches.size() - 1, index));
        rows.set(row, COUNT_AND_PREVIOUS, pair(countAt(previous) + 1, previous));
        groups.set(cell / GROUP, cell % GROUP, pair(row, laneOf(cell)));
        keys.set(key, ENTRIES, keys.get(key, ENTRIES) + 1);
    }

    /** Group 0 stays free. */
    private int firstCell(VerifyingKey key) {
        int number = keys.find(SlotTable.words(key));
        return (number == SlotTable.ABSENT ? 0 : (int) keys.get(number, FIRST_GROUP)) * GROUP + 1;
    }

    /** The lane's, or else the free one. */
    private int cell(int first, int lane) {
        int cell = first;
        while (laneOf(cell) != lane && laneOf(cell) > 0) {
            cell = nextCell(cell);
        }
        return cell;
    }

    private int lastRow(int cell) {
        return high(groups.get(cell / GROUP, cell % GROUP));
    }

    private int laneOf(int cell) {
        return low(groups.get(cell / GROUP, cell % GROUP));
    }

    private int nextCell(int cell) {
        return cell % GROUP < GROUP - 1 ? cell + 1 : (int) groups.get(cell / GROUP, 0) * GROUP + 1;
    }

    private Held batchOf(int row) {
        return batches.get(high(rows.get(row, BATCH_AND_INDEX)));
    }

    /** Row 0 is all zeros, as an empty chain is. */
    private Digest head(int row) {
        return new Digest(rows.get(row, 0), rows.get(row, 1), rows.get(row, 2), rows.get(row, 3));
    }

    private int countAt(int row) {
        return high(rows.get(row, COUNT_AND_PREVIOUS));
    }

    private int previous(int row) {
        return low(rows.get(row, COUNT_AND_PREVIOUS));
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }

    private static int high(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }

    private static int low(long pair) {
        return (int) pair;
    }
}
