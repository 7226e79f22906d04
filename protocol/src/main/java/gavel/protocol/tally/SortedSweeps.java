package gavel.protocol.tally;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.LotHistory.Said;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import org.jspecify.annotations.Nullable;

/** One key's sweeps of one lot, or its books. There may be millions, so each is only a slot that has its date. */
final class SortedSweeps implements LotHistory.Sweeps<Integer> {
    private final Sets sets;
    private final int[] downwards;

    SortedSweeps(Register register, int[] slots) {
        this.sets = register.sets();
        this.downwards = slots;
        register.lines().sortDownwards(downwards);
    }

    @Override
    public @Nullable Said<Integer> lastBefore(Precedence date) {
        int at = firstBelow(date);
        if (at == downwards.length) {
            return null;
        }
        int slot = downwards[at];
        return new Said<>(slot, Line.FIRST, sets.date(slot), true, Entries.NO_MARK, Scope.SWEEP, false);
    }

    boolean has(Precedence date) {
        int at = firstBelow(date);
        return at > 0 && sets.date(downwards[at - 1]).equals(date);
    }

    private int firstBelow(Precedence date) {
        int low = 0;
        for (int high = downwards.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (date.overrides(sets.date(downwards[middle]))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
