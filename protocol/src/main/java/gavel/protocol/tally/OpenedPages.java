package gavel.protocol.tally;

import gavel.protocol.Money;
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

    /** The slot whose rank the best has in a tie. */
    private final int[] bestTieSlots;

    /** {@link Amounts#UNOPENABLE}, which is below every amount, for a lot with no valid bid here. */
    private final long[] bestCents;

    OpenedPages(HashedPages pages, long[][] byLane) {
        this.pages = pages;
        this.byLane = byLane;
        this.leaves = new byte[(pages.toLeaf - pages.fromLeaf) * Digest.SIZE];
        this.bestSlots = new int[pages.toLot - pages.fromLot];
        this.bestTieSlots = new int[bestSlots.length];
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
        if (bestCents[at] == Amounts.UNOPENABLE) {
            return Optional.empty();
        }
        Standings standings = pages.paging.standings();
        Register register = standings.register();
        return Optional.of(new Offer(
                register.slot(bestSlots[at]),
                standings.name(register.key(bestSlots[at])),
                new Money(bestCents[at]),
                register.copies().rank(bestTieSlots[at], standings.shard())));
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
            if (cents[i] >= bestCents[lot] && isValid(slot, cents[i])) {
                offer(lot, slot, cents[i]);
            }
        }
    }

    /** Takes a valid bid that is no lower than the best so far. */
    private void offer(int at, int slot, long cents) {
        Standings standings = pages.paging.standings();
        int tieSlot = standings.tieSlot(slot, other -> pages.amount(other, byLane));
        if (cents > bestCents[at] || standings.register().ranksBefore(tieSlot, bestTieSlots[at])) {
            bestSlots[at] = slot;
            bestTieSlots[at] = tieSlot;
            bestCents[at] = cents;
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
