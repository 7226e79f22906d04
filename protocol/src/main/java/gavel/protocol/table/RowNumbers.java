package gavel.protocol.table;

import java.util.Arrays;

/**
 * Hands out the {@link EntryTable}'s rows. A lot takes its numbers in blocks, so that the pages, which results wait for, read
 * neighbouring rows. Filing pays for that during bidding. journal/one-table.md has both figures.
 */
final class RowNumbers {
    private static final int LARGEST_BLOCK = 32;

    /** A block is at most this part of the lot's rows so far, so few numbers stay unused however many lots there are. */
    private static final int PARTS = 4;

    // A lot's columns.
    private static final int NEXT = 0;
    private static final int END = 1;
    private static final int TAKEN = 2;
    private static final int COLUMNS = 3;

    private int[] lots = {};
    private int end;

    int next(int lot) {
        int at = (lot == EntryTable.NO_LOT ? 0 : lot + 1) * COLUMNS;
        lots = at < lots.length ? lots : Arrays.copyOf(lots, 2 * at + COLUMNS);
        if (lots[at + NEXT] == lots[at + END]) {
            int block = Math.clamp(lots[at + TAKEN] / PARTS, 1, LARGEST_BLOCK);
            lots[at + NEXT] = end;
            end += block;
            lots[at + END] = end;
            lots[at + TAKEN] += block;
        }
        return lots[at + NEXT]++;
    }
}
