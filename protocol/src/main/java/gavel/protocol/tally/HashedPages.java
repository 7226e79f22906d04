package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.function.Function;

/**
 * A run of pages that lacks only its amounts. It keeps each page's hash and where each amount will be, but not the
 * page: that is a tenth of the memory, and encoding a page again costs little.
 */
public final class HashedPages {
    /** Nobody vouches for a badly signed bid's amount, so it is not published under an account's name. */
    private static final short NO_LANE = -1;

    final Paging paging;
    final int fromLeaf;
    final int toLeaf;

    private final int fromRow;
    private final Digest[] digests;
    private final short[] lanes;
    private final int[] places;

    HashedPages(Paging paging, int fromLeaf, int toLeaf) {
        this.paging = paging;
        this.fromLeaf = fromLeaf;
        this.toLeaf = toLeaf;
        this.fromRow = paging.firstRow(fromLeaf);
        this.digests = new Digest[toLeaf - fromLeaf];
        this.lanes = new short[paging.firstRow(toLeaf) - fromRow];
        this.places = new int[lanes.length];
        PageEncoder encoder = new PageEncoder(paging);
        for (int leaf = fromLeaf; leaf < toLeaf; leaf++) {
            digests[leaf - fromLeaf] = encoder.digest(leaf);
            locate(paging.firstRow(leaf), paging.firstRow(leaf + 1));
        }
    }

    /** Takes each lane's cents by place in the lane, with {@link Amounts#UNOPENABLE} where there are none. */
    public OpenedPages open(Function<LaneId, long[]> amounts) {
        return new OpenedPages(
                this,
                paging.standings().register().lanes().stream().map(amounts).toArray(long[][]::new));
    }

    Digest digest(int leaf) {
        return digests[leaf - fromLeaf];
    }

    /** The amounts that a page publishes, out of every lane's. */
    long[] amounts(int leaf, long[][] byLane) {
        int first = paging.firstRow(leaf);
        long[] cents = new long[paging.firstRow(leaf + 1) - first];
        for (int i = 0, at = first - fromRow; i < cents.length; i++, at++) {
            cents[i] = lanes[at] == NO_LANE ? Amounts.UNOPENABLE : byLane[lanes[at]][places[at]];
        }
        return cents;
    }

    private void locate(int first, int end) {
        Standings standings = paging.standings();
        for (int row = first; row < end; row++) {
            int slot = paging.slot(row);
            int batch = standings.batchOf(slot);
            lanes[row - fromRow] = standings.standing(slot) == Standing.BAD_SIGNATURE
                    ? NO_LANE
                    : paging.rowParts().lane(batch);
            places[row - fromRow] = paging.rowParts().firstPlace(batch) + standings.index(slot);
        }
    }
}
