package gavel.protocol.tally;

import java.util.Arrays;

/**
 * One shard's rows, grouped by lot and cut into pages. A page's <em>leaf</em> is its place among all pages, and a
 * <em>row</em> is a slot's place among all rows. Immutable.
 */
public final class Paging {
    private final Standings standings;

    /** The slot of each row. */
    private final int[] slots;

    private final int[] firstRows;
    private final int[] firstLeaves;
    private final RowParts rowParts;

    public Paging(Standings standings) {
        Register register = standings.register();
        int lots = register.lots();
        this.standings = standings;
        this.slots = new int[register.size()];
        this.firstRows = new int[lots + 1];
        this.firstLeaves = new int[lots + 1];
        for (int lot = 0; lot < lots; lot++) {
            firstRows[lot + 1] = firstRows[lot] + register.rows(lot);
            firstLeaves[lot + 1] = firstLeaves[lot] + Page.count(register.rows(lot));
        }
        group(firstRows.clone());
        this.rowParts = new RowParts(standings);
    }

    /** Hashes one of {@code parts} equal runs of the pages. Any number of threads may each do one. */
    public HashedPages hash(int part, int parts) {
        return new HashedPages(this, (int) ((long) part * leaves() / parts), (int) ((part + 1L) * leaves() / parts));
    }

    Standings standings() {
        return standings;
    }

    int lots() {
        return firstRows.length - 1;
    }

    /** How many pages there are, in all lots. */
    public int leaves() {
        return firstLeaves[lots()];
    }

    int rows(int lot) {
        return firstRows[lot + 1] - firstRows[lot];
    }

    int firstLeaf(int lot) {
        return firstLeaves[lot];
    }

    int lotOf(int leaf) {
        int found = Arrays.binarySearch(firstLeaves, leaf);
        return found >= 0 ? found : -found - 2;
    }

    /** A page's first row. One past the last leaf, it is the number of rows. */
    int firstRow(int leaf) {
        int lot = lotOf(leaf);
        return firstRows[lot] + (leaf - firstLeaves[lot]) * Page.ROWS;
    }

    int slot(int row) {
        return slots[row];
    }

    RowParts rowParts() {
        return rowParts;
    }

    /** The leaf whose page has this slot's row. */
    int leafOf(int slot) {
        int lot = standings.register().lot(slot);
        int low = firstRows[lot];
        for (int high = firstRows[lot + 1] - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (standings.ranksBefore(slots[middle], slot)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return firstLeaves[lot] + (low - firstRows[lot]) / Page.ROWS;
    }

    private void group(int[] nextRows) {
        for (int slot : standings.ranked()) {
            slots[nextRows[standings.register().lot(slot)]++] = slot;
        }
    }
}
