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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The {@link EntryChain} of every key in every lane of one auction, as of any batch. It takes six longs for an entry, which can leave the
 * heap, and no object for an entry or a key. Thread-safe.
 */
final class Chains {
    // An entry's columns, after the four of its chain's head. Rows and cells are numbered from 1 here, so that 0 is
    // none.
    private static final int BATCH_AND_INDEX = 4;
    private static final int COUNT_AND_PREVIOUS = 5;

    // A cell is one key's chain in one lane.
    private static final int LAST_ROW_AND_NEXT_CELL = 0;
    private static final int LANE = 1;

    // A key's columns.
    private static final int FIRST_CELL = 0;
    private static final int ENTRIES = 1;

    private final SlotTable keys;
    private final PagedRows cells;
    private final PagedRows rows;
    private final List<Held> batches = new ArrayList<>();
    private int cellCount;
    private int rowCount;

    Chains(long salt, PagedRows.Overflow space) {
        this.keys = new SlotTable(ENTRIES + 1, salt, space);
        this.cells = new PagedRows(LANE + 1, space);
        this.rows = new PagedRows(COUNT_AND_PREVIOUS + 1, space);
        rows.growTo(0);
    }

    /** A lane's batches must come in their order. */
    void add(Held batch) {
        Entries entries = batch.entries();
        synchronized (this) {
            batches.add(batch);
            for (int from = 0; from < entries.count(); from += Cells.AT_ONCE) {
                add(batch.lane(), entries, from, Math.min(entries.count() - from, Cells.AT_ONCE));
            }
        }
    }

    /** How many entries name the key. */
    synchronized long count(VerifyingKey key) {
        int number = keys.find(SlotTable.words(key));
        return number == SlotTable.ABSENT ? 0 : keys.get(number, ENTRIES);
    }

    /** These keys' chains up to the given batch of each lane, by key and then by lane. */
    synchronized List<EntryChain> upTo(Map<LaneId, Integer> heights, List<VerifyingKey> owned) {
        List<EntryChain> chains = new ArrayList<>();
        for (int key = 0; key < owned.size(); key++) {
            for (int cell = firstCell(owned.get(key)); cell > 0; cell = nextCell(cell)) {
                int row = lastRow(cell);
                LaneId lane = batchOf(row).lane();
                int height = heights.getOrDefault(lane, 0);
                while (row > 0 && batchOf(row).number() > height) {
                    row = previous(row);
                }
                if (row > 0) {
                    chains.add(new EntryChain(key, lane, countAt(row), head(row)));
                }
            }
        }
        chains.sort(Comparator.comparingInt(EntryChain::key).thenComparing(EntryChain::lane));
        return chains;
    }

    /** The entries of a chain after its first {@code known}. It may read the disk. */
    Stream<Entries> read(VerifyingKey key, EntryChain chain, int known) {
        return places(key, chain, known).reversed().stream().map(Supplier::get);
    }

    private synchronized List<Supplier<Entries>> places(VerifyingKey key, EntryChain chain, int known) {
        List<Supplier<Entries>> places = new ArrayList<>();
        for (int row = lastRow(cell(firstCell(key), chain.lane())); countAt(row) > known; row = previous(row)) {
            if (countAt(row) <= chain.count()) {
                BatchBody body = batchOf(row).body();
                int index = low(rows.get(row, BATCH_AND_INDEX));
                places.add(() -> body.only(index));
            }
        }
        return places;
    }

    /** Each step is made for all of them before the next, so that their reads of memory overlap. */
    private void add(LaneId lane, Entries entries, int from, int count) {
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

    private int cellOrNew(int key, LaneId lane) {
        int first = (int) keys.get(key, FIRST_CELL);
        int cell = cell(first, lane);
        if (cell == 0) {
            cell = ++cellCount;
            cells.growTo(cell);
            cells.set(cell, LAST_ROW_AND_NEXT_CELL, first);
            cells.set(cell, LANE, pair(lane.owner(), lane.boot()));
            keys.set(key, FIRST_CELL, cell);
        }
        return cell;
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
        cells.set(cell, LAST_ROW_AND_NEXT_CELL, pair(row, nextCell(cell)));
        keys.set(key, ENTRIES, keys.get(key, ENTRIES) + 1);
    }

    private int firstCell(VerifyingKey key) {
        int number = keys.find(SlotTable.words(key));
        return number == SlotTable.ABSENT ? 0 : (int) keys.get(number, FIRST_CELL);
    }

    private int cell(int first, LaneId lane) {
        long wanted = pair(lane.owner(), lane.boot());
        int cell = first;
        while (cell > 0 && cells.get(cell, LANE) != wanted) {
            cell = nextCell(cell);
        }
        return cell;
    }

    private int lastRow(int cell) {
        return high(cells.get(cell, LAST_ROW_AND_NEXT_CELL));
    }

    private int nextCell(int cell) {
        return low(cells.get(cell, LAST_ROW_AND_NEXT_CELL));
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
