package gavel.protocol.tally;

import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One shard's rows, grouped by lot and cut into pages. A page's <em>leaf</em> is its place among all. Immutable. */
public final class Paging {
    /** A page as {@link Wire} encodes it, and its hash. */
    public record Encoded(byte[] bytes, Digest digest) {}

    /** No row comes near 256 bytes, whatever its account's name. */
    private static final int MAX_PAGE_BYTES = Page.ROWS * 256;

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
        List<Encoded> pages = new ArrayList<>();
        byte[] scratch = new byte[MAX_PAGE_BYTES];
        long end = (part + 1L) * leaves() / parts;
        for (int leaf = (int) ((long) part * leaves() / parts); leaf < end; leaf++) {
            byte[] bytes = encode(leaf, scratch);
            pages.add(new Encoded(bytes, Page.digest(bytes)));
        }
        return pages;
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

    private byte[] encode(int leaf, byte[] scratch) {
        ByteBuffer out = ByteBuffer.wrap(scratch);
        int lot = lotOf(leaf);
        int[] rows = positions(leaf);
        out.putInt(standings.shard())
                .putInt(lot)
                .putInt(leaf - firstLeaves[lot])
                .putInt(rows(lot))
                .putInt(rows.length);
        for (int position : rows) {
            standings.encodeRow(position, out);
        }
        return Arrays.copyOf(scratch, out.position());
    }
}
