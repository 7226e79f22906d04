package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Digest;
import java.util.Arrays;

/**
 * The pages of a run of lots, which lack only their amounts. It keeps each page's hash, and what the clearing needs of each row,
 * but not the page: that is a fifth of the memory, and encoding a page again costs little.
 */
public final class HashedPages {
    /** For a row that does not {@link Standing#counts count}, whose amount is not published under an account's name. */
    private static final short NO_LANE = -1;

    final Paging paging;
    final int fromLot;
    final int toLot;
    final int fromLeaf;
    final int toLeaf;

    private final Copies copies;
    private final int fromRow;
    private final Digest[] digests;

    // For each row.
    private final int[] slots;
    private final short[] lanes;
    private final int[] places;
    private final int[] keys;
    private final byte[] standings;
    private final long[] depositsCents;

    HashedPages(Paging paging, int fromLot, int toLot) {
        this.paging = paging;
        this.fromLot = fromLot;
        this.toLot = toLot;
        this.fromLeaf = paging.firstLeaf(fromLot);
        this.toLeaf = paging.firstLeaf(toLot);
        this.copies = paging.standings().register().copies();
        this.fromRow = paging.firstRow(fromLeaf);
        this.digests = new Digest[toLeaf - fromLeaf];
        this.slots = new int[paging.firstRow(toLeaf) - fromRow];
        this.lanes = new short[slots.length];
        this.places = new int[slots.length];
        this.standings = new byte[slots.length];
        this.keys = new int[slots.length];
        this.depositsCents = new long[slots.length];
        PageEncoder encoder = new PageEncoder(paging);
        for (int lot = fromLot; lot < toLot; lot++) {
            hash(lot, encoder);
        }
    }

    Digest digest(int leaf) {
        return digests[leaf - fromLeaf];
    }

    int slot(int row) {
        return slots[row - fromRow];
    }

    int key(int row) {
        return keys[row - fromRow];
    }

    Standing standing(int row) {
        return Standing.numbered(standings[row - fromRow]);
    }

    long depositCents(int row) {
        return depositsCents[row - fromRow];
    }

    /** The leaf whose page has the row of this slot, which is in one of these lots. */
    int leafOf(int slot) {
        int lot = paging.standings().register().lot(slot);
        int first = paging.firstRow(paging.firstLeaf(lot));
        int low = first;
        for (int high = first + paging.rows(lot) - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (copies.ranksBefore(slot(middle), slot)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return paging.firstLeaf(lot) + (low - first) / Page.ROWS;
    }

    int[] slots(int from, int to) {
        return Arrays.copyOfRange(slots, from - fromRow, to - fromRow);
    }

    /** What its rows publish. */
    Contents.OfRun read(Contents contents) {
        long[] cents = new long[slots.length];
        int[] mws = new int[slots.length];
        for (int at = 0; at < cents.length; at++) {
            cents[at] = lanes[at] == NO_LANE ? Amounts.UNOPENABLE : contents.cents[lanes[at]][places[at]];
        }
        for (int at = 0; at < mws.length; at++) {
            mws[at] = lanes[at] == NO_LANE ? 0 : contents.mws[lanes[at]][places[at]];
        }
        return new Contents.OfRun(fromRow, cents, mws);
    }

    /** A lot at a time, so that its rows are fetched from memory once. */
    private void hash(int lot, PageEncoder encoder) {
        int from = paging.firstRow(paging.firstLeaf(lot)) - fromRow;
        int to = from + paging.rows(lot);
        paging.standings().register().slotsOfLot(lot, slots, from);
        copies.sort(slots, from, to);
        for (int leaf = paging.firstLeaf(lot); leaf < paging.firstLeaf(lot + 1); leaf++) {
            // A confidential page's rows are hashed one by one, with their amounts.
            if (!paging.standings().listing().isConfidential()) {
                digests[leaf - fromLeaf] = encoder.digest(this, leaf);
            }
            locate(paging.firstRow(leaf) - fromRow, paging.firstRow(leaf + 1) - fromRow);
        }
    }

    private void locate(int from, int to) {
        Register register = paging.standings().register();
        for (int at = from; at < to; at++) {
            int slot = slots[at];
            Copies.Copy copy = copies.get(slot);
            Standing standing = paging.standings().standing(slot);
            lanes[at] = standing.counts() ? (short) copy.lane() : NO_LANE;
            places[at] = copy.place();
            standings[at] = (byte) standing.ordinal();
            keys[at] = register.key(slot);
            depositsCents[at] = register.depositCents(slot);
        }
    }
}
