package gavel.protocol.legacy;

import gavel.protocol.bid.SlotTable;
import gavel.protocol.tally.Register;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * What each of one account's slots takes in the walk: its own deposit, or what a later change that overrides it takes, if
 * that is less. So a bid that is withdrawn takes nothing from the bids that stand.
 *
 * <p>The change finds exactly its own amount freed, so it is funded. A slot that stands at the end has therefore taken its
 * whole deposit.
 *
 * <p>Liars can fill their lanes with one account's changes, so it keeps no object for each.
 */
public final class LeastDeposits {
    /** In the order of their numbers. */
    private final int[] slots;

    private final long[] takenCents;

    /** Each change's group and the position of its revision among them all, in order. A group has the changes that name one slot, and goes by one of them. */
    private final long[] places;

    /** A tree of minima over the places, with its leaves in the second half. It has the changes that have been visited. */
    private final long[] least;

    /** @param inRankOrder all of one key */
    public LeastDeposits(Register register, int[] inRankOrder) {
        Changes all = new Changes(register);
        int[] changes = Arrays.stream(inRankOrder).filter(all::isChange).toArray();
        LatestChanges groups = new LatestChanges(register, changes.length);
        Arrays.stream(changes).forEach(groups::put);
        this.slots = Arrays.stream(inRankOrder).sorted().toArray();
        this.takenCents = new long[slots.length];
        long[] revisions =
                Arrays.stream(changes).mapToLong(register::revision).sorted().toArray();
        IntUnaryOperator position = slot -> Arrays.binarySearch(revisions, register.revision(slot));
        this.places = Arrays.stream(changes)
                .mapToLong(slot -> place(groups.beside(slot), position.applyAsInt(slot)))
                .sorted()
                .toArray();
        this.least = new long[2 * places.length];
        Arrays.fill(least, Long.MAX_VALUE);
        for (int i = inRankOrder.length - 1; i >= 0; i--) {
            int slot = inRankOrder[i];
            long cents = register.depositCents(slot);
            int naming = groups.naming(register.key(slot), register.slot(slot));
            if (naming != SlotTable.ABSENT) {
                cents = Math.min(cents, leastFrom(naming, 0));
            }
            if (all.isChange(slot)) {
                int group = groups.beside(slot);
                int revision = position.applyAsInt(slot);
                cents = Math.min(cents, leastFrom(group, revision + 1));
                for (int at = leaf(group, revision); at > 0; at /= 2) {
                    least[at] = Math.min(least[at], cents);
                }
            }
            takenCents[Arrays.binarySearch(slots, slot)] = cents;
        }
    }

    long takenCents(int slot) {
        return takenCents[Arrays.binarySearch(slots, slot)];
    }

    private static long place(int group, int revision) {
        return (long) group << Integer.SIZE | revision;
    }

    /** Of the first place from this one on. Equal places all give the same one of them, which is as good. */
    private int leaf(int group, int revision) {
        int at = Arrays.binarySearch(places, place(group, revision));
        return places.length + (at < 0 ? -at - 1 : at);
    }

    /** The least that a visited change of the group takes, from this revision up. */
    private long leastFrom(int group, int revision) {
        long cents = Long.MAX_VALUE;
        for (int from = leaf(group, revision), to = leaf(group, Integer.MAX_VALUE); from < to; from /= 2, to /= 2) {
            if (from % 2 == 1) {
                cents = Math.min(cents, least[from++]);
            }
            if (to % 2 == 1) {
                cents = Math.min(cents, least[--to]);
            }
        }
        return cents;
    }
}
