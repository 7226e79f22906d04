package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** A run of pages with their amounts: its Merkle leaves, and its best bid on each lot. Immutable. */
public final class OpenedPages {
    final HashedPages pages;

    /** 32 bytes for each page. */
    final byte[] leaves;

    private final long[][] byLane;

    /** For each lot of the run. */
    private final int[] bestSlots;

    /** {@link Amounts#UNOPENABLE}, which is below every amount, for a lot with no valid bid here. */
    private final long[] bestCents;

    OpenedPages(HashedPages pages, long[][] byLane) {
        this.pages = pages;
        this.byLane = byLane;
        this.leaves = new byte[(pages.toLeaf - pages.fromLeaf) * Digest.SIZE];
        this.bestSlots = new int[pages.toLot - pages.fromLot];
        this.bestCents = new long[bestSlots.length];
        Arrays.fill(bestCents, Amounts.UNOPENABLE);
        for (int leaf = pages.fromLeaf; leaf < pages.toLeaf; leaf++) {
            long[] cents = pages.amounts(leaf, byLane);
            weigh(leaf, cents);
            Page.leaf(pages.digest(leaf), encode(cents)).write(leaves, (leaf - pages.fromLeaf) * Digest.SIZE);
        }
    }

    /** The best valid bid on one of its lots. */
    Optional<Offer> best(int lot) {
        int at = lot - pages.fromLot;
        return bestCents[at] == Amounts.UNOPENABLE
                ? Optional.empty()
                : Optional.of(pages.paging.standings().offer(bestSlots[at], bestCents[at]));
    }

    byte[] encodedAmounts(int leaf) {
        return encode(pages.amounts(leaf, byLane));
    }

    private void weigh(int leaf, long[] cents) {
        Paging paging = pages.paging;
        int lot = paging.lotOf(leaf) - pages.fromLot;
        int first = paging.firstRow(leaf);
        for (int i = 0; i < cents.length; i++) {
            int slot = pages.slot(first + i);
            if (cents[i] >= bestCents[lot]
                    && isValid(slot, cents[i])
                    && (cents[i] > bestCents[lot] || paging.standings().winsTie(slot, bestSlots[lot]))) {
                bestSlots[lot] = slot;
                bestCents[lot] = cents[i];
            }
        }
    }

    private boolean isValid(int slot, long cents) {
        Standings standings = pages.paging.standings();
        return Status.unlessWon(standings.standing(slot), standings.register().depositCents(slot), cents)
                == Status.LOST;
    }

    private static byte[] encode(long[] cents) {
        ByteBuffer bytes = ByteBuffer.allocate(cents.length * Long.BYTES);
        bytes.asLongBuffer().put(cents);
        return bytes.array();
    }
}
