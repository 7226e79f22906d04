package gavel.protocol.bid;

import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows of a few ints each, for one job. Unlike {@link PagedRows}, a few cost next to nothing, and the heap's budget need not know of
 * them: all but the first megabytes are in the overflow.
 */
final class IntRows {
    /** What a cell has until it is set. */
    static final int NONE = -1;

    private static final int CELLS_ON_HEAP = 1 << 20;
    private static final int PAGE_CELLS = 1 << 16;

    private final int columns;
    private final PagedRows.Overflow overflow;

    // Both have each value plus one.
    private int[] first;
    private final List<LongBuffer> pages = new ArrayList<>();

    /** @param rows how many to expect. It grows past them */
    IntRows(int rows, int columns, PagedRows.Overflow overflow) {
        this.columns = columns;
        this.overflow = overflow;
        this.first = new int[Math.min(rows * columns, CELLS_ON_HEAP)];
    }

    int get(int row, int column) {
        int cell = row * columns + column;
        if (cell < CELLS_ON_HEAP) {
            return cell < first.length ? first[cell] - 1 : NONE;
        }
        return page(cell) < pages.size() ? (int) (pages.get(page(cell)).get(word(cell)) >>> shift(cell)) - 1 : NONE;
    }

    /** Of many rows, of which some may be {@link #NONE}. In this loop their waits for memory overlap. */
    int[] column(int[] rows, int column) {
        int[] values = new int[rows.length];
        for (int at = 0; at < rows.length; at++) {
            values[at] = rows[at] == NONE ? NONE : get(rows[at], column);
        }
        return values;
    }

    void set(int row, int column, int value) {
        int cell = row * columns + column;
        if (cell < CELLS_ON_HEAP) {
            if (cell >= first.length) {
                first = Arrays.copyOf(first, Math.min(2 * cell + columns, CELLS_ON_HEAP));
            }
            first[cell] = value + 1;
            return;
        }
        while (page(cell) >= pages.size()) {
            pages.add(overflow.allocate(PAGE_CELLS / 2));
        }
        LongBuffer page = pages.get(page(cell));
        long neighbour = page.get(word(cell)) & ~(0xFFFF_FFFFL << shift(cell));
        page.put(word(cell), neighbour | Integer.toUnsignedLong(value + 1) << shift(cell));
    }

    /** From this column and the next. */
    long getLong(int row, int column) {
        return (long) get(row, column) << Integer.SIZE | Integer.toUnsignedLong(get(row, column + 1));
    }

    void setLong(int row, int column, long value) {
        set(row, column, (int) (value >>> Integer.SIZE));
        set(row, column + 1, (int) value);
    }

    private static int page(int cell) {
        return (cell - CELLS_ON_HEAP) / PAGE_CELLS;
    }

    private static int word(int cell) {
        return cell % PAGE_CELLS / 2;
    }

    private static int shift(int cell) {
        return cell % 2 * Integer.SIZE;
    }
}
