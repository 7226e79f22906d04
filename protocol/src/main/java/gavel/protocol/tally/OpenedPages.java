package gavel.protocol.tally;

import gavel.protocol.bid.Amounts;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A run of pages with their amounts: its Merkle leaves, and its best bid on each lot. Immutable. */
public final class OpenedPages {
    final HashedPages pages;

    /** 32 bytes for each page. */
    final byte[] leaves;

    private final long[][] byLane;
    private final int firstLot;

    /** From {@link #firstLot} to the last lot that has a page here. */
    private final int[] bestSlots;

    /** {@link Amounts#UNOPENABLE}, which is below every amount, for a lot with no valid bid here. */
    private final long[] bestCents;

    OpenedPages(HashedPages pages, long[][] byLane) {
        this.pages = pages;
        this.byLane = byLane;
        this.leaves = new byte[(pages.toLeaf - pages.fromLeaf) * Digest.SIZE];
        this.firstLot = pages.paging.lotOf(pages.fromLeaf);
        this.bestSlots = new int[pages.paging.lotOf(pages.toLeaf - 1) + 1 - firstLot];
        this.bestCents = new long[bestSlots.length];
        Arrays.fill(bestCents, Amounts.UNOPENABLE);
        for (int leaf = pages.fromLeaf; leaf < pages.toLeaf; leaf++) {
            long[] cents = pages.amounts(leaf, byLane);
            weigh(leaf, cents);
            Page.leaf(pages.digest(leaf), encode(cents)).write(leaves, (leaf - pages.fromLeaf) * Digest.SIZE);
        }
    }

    /** Puts its best bids into a list by lot, wherever they beat what is there. */
    void improve(List<Optional<Offer>> best) {
        for (int i = 0; i < bestSlots.length; i++) {
            if (bestCents[i] != Amounts.UNOPENABLE) {
                Offer offer = pages.paging.standings().offer(bestSlots[i], bestCents[i]);
                best.set(firstLot + i, Offer.better(best.get(firstLot + i), Optional.of(offer)));
            }
        }
    }

    byte[] encodedAmounts(int leaf) {
        return encode(pages.amounts(leaf, byLane));
    }

    /** A lot's rows come in rank order, so only a higher amount displaces the best so far. */
    private void weigh(int leaf, long[] cents) {
        Paging paging = pages.paging;
        int lot = paging.lotOf(leaf) - firstLot;
        int first = paging.firstRow(leaf);
        for (int i = 0; i < cents.length; i++) {
            if (cents[i] > bestCents[lot] && isValid(paging.slot(first + i), cents[i])) {
                bestSlots[lot] = paging.slot(first + i);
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
