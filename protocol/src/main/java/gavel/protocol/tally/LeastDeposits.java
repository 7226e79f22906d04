package gavel.protocol.tally;

import gavel.protocol.bid.Change;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What each of one account's slots takes in the walk: its own deposit, or what a later change that overrides it takes, if
 * that is less. So a bid that is withdrawn takes nothing from the bids that stand.
 *
 * <p>The change finds exactly its own amount freed, so it is funded. A slot that stands at the end has therefore taken its
 * whole deposit.
 */
final class LeastDeposits {
    /** Below every change's. */
    private static final int ORIGINAL = -1;

    private LeastDeposits() {}

    /** The cents of those slots that take less than their deposit. */
    static Map<Integer, Long> of(Register register, int[] inRankOrder) {
        Map<Integer, Long> lowered = new HashMap<>();
        // By the slot that they name. Each has the least that is taken from a revision up, so its values rise with its
        // keys.
        Map<Digest, NavigableMap<Integer, Long>> later = new HashMap<>();
        for (int i = inRankOrder.length - 1; i >= 0; i--) {
            int slot = inRankOrder[i];
            long cents = least(register.depositCents(slot), later, register.slot(slot), ORIGINAL);
            if (register.isChange(slot)) {
                Change change = register.change(slot);
                cents = least(cents, later, change.original(), change.revision());
                add(later.computeIfAbsent(change.original(), _ -> new TreeMap<>()), change.revision(), cents);
            }
            if (cents < register.depositCents(slot)) {
                lowered.put(slot, cents);
            }
        }
        return lowered;
    }

    private static long least(long cents, Map<Digest, NavigableMap<Integer, Long>> later, Digest named, int above) {
        NavigableMap<Integer, Long> changes = later.get(named);
        Map.Entry<Integer, Long> next = changes == null ? null : changes.higherEntry(above);
        return next == null ? cents : Math.min(cents, next.getValue());
    }

    private static void add(NavigableMap<Integer, Long> changes, int revision, long cents) {
        long least = changes.merge(revision, cents, Math::min);
        for (var lower = changes.lowerEntry(revision);
                lower != null && lower.getValue() >= least;
                lower = changes.lowerEntry(revision)) {
            changes.remove(lower.getKey());
        }
    }
}
