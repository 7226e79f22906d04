package gavel.protocol.tally;

import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shard's rows, grouped by lot and cut into pages. A page's <em>leaf</em> is its place among all. Immutable. */
public final class Paging {
    /** A page as {@link Wire} encodes it, and its hash. */
    public record Encoded(byte[] bytes, Digest digest) {}

    private static final int HEADER_BYTES = 5 * Integer.BYTES;

    private final Standings standings;

    /** The position of each row, lot after lot. */
    private final int[] positions;

    private final int[] firstRows;
    private final int[] firstLeaves;

    public Paging(Standings standings, int lots) {
        this.standings = standings;
        this.firstRows = new int[lots + 1];
        this.firstLeaves = new int[lots + 1];
        int[] rows = new int[lots];
        for (int position = 0; position < standings.size(); position++) {
            if (standings.counts(position)) {
                rows[standings.lot(position)]++;
            }
        }
        for (int lot = 0; lot < lots; lot++) {
            firstRows[lot + 1] = firstRows[lot] + rows[lot];
            firstLeaves[lot + 1] = firstLeaves[lot] + Page.count(rows[lot]);
        }
        this.positions = new int[firstRows[lots]];
        int[] next = firstRows.clone();
        for (int position = 0; position < standings.size(); position++) {
            if (standings.counts(position)) {
                positions[next[standings.lot(position)]++] = position;
            }
        }
    }

    /** Encodes and hashes one of {@code parts} equal runs of the pages. Any number of threads may each do one. */
    public List<Encoded> encode(int part, int parts) {
        Run run = new Run((int) ((long) part * leaves() / parts), (int) ((part + 1L) * leaves() / parts));
        for (int position = 0; position < standings.size(); position++) {
            if (standings.counts(position)) {
                run.offer(position);
            }
        }
        return run.finish();
    }

    Standings standings() {
        return standings;
    }

    int lots() {
        return firstRows.length - 1;
    }

    int leaves() {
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

    /** The leaf whose page has the row at this position. */
    int leafOf(int position) {
        int lot = standings.lot(position);
        int row = Arrays.binarySearch(positions, firstRows[lot], firstRows[lot + 1], position);
        return firstLeaves[lot] + (row - firstRows[lot]) / Page.ROWS;
    }

    /** The positions of a page's rows. */
    int[] positions(int leaf) {
        int lot = lotOf(leaf);
        int from = firstRows[lot] + (leaf - firstLeaves[lot]) * Page.ROWS;
        return Arrays.copyOfRange(positions, from, Math.min(from + Page.ROWS, firstRows[lot + 1]));
    }

    /**
     * Fills a run of pages from the rows in rank order, with one page open for each lot. Fetching each page's rows in
     * turn would be simpler, but misses the cache several times for every row.
     */
    private final class Run {
        private final int from;
        private final Encoded[] pages;
        private final int[] seen = new int[lots()];
        private final @Nullable ByteBuffer[] open = new ByteBuffer[lots()];
        private final int longestRow = standings.longestRow();

        Run(int from, int to) {
            this.from = from;
            this.pages = new Encoded[to - from];
        }

        void offer(int position) {
            int lot = standings.lot(position);
            int row = seen[lot]++;
            int number = row / Page.ROWS;
            int at = firstLeaves[lot] + number - from;
            if (at < 0 || at >= pages.length) {
                return;
            }
            ByteBuffer page = open[lot];
            if (page == null || row % Page.ROWS == 0) {
                page = begin(lot, number);
            }
            standings.encodeRow(position, page);
            if (seen[lot] % Page.ROWS == 0 || seen[lot] == rows(lot)) {
                pages[at] = end(page);
            }
        }

        List<Encoded> finish() {
            for (int at = 0; at < pages.length; at++) {
                int lot = lotOf(from + at);
                if (rows(lot) == 0) {
                    pages[at] = end(begin(lot, 0));
                }
            }
            return List.of(pages);
        }

        private ByteBuffer begin(int lot, int number) {
            ByteBuffer page = open[lot];
            if (page == null) {
                page = ByteBuffer.allocate(HEADER_BYTES + Math.min(Page.ROWS, rows(lot)) * longestRow);
                open[lot] = page;
            }
            int count = Math.min(Page.ROWS, rows(lot) - number * Page.ROWS);
            return page.clear()
                    .putInt(standings.shard())
                    .putInt(lot)
                    .putInt(number)
                    .putInt(rows(lot))
                    .putInt(count);
        }

        private static Encoded end(ByteBuffer page) {
            byte[] bytes = Arrays.copyOf(page.array(), page.position());
            return new Encoded(bytes, Page.digest(bytes));
        }
    }
}
