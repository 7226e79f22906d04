package gavel.core.lane;

import gavel.core.Self;
import gavel.core.Threshold;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Does in slices what a process that is far behind has put off, so that its votes and the result need not wait for it.
 *
 * <ul>
 *   <li>The {@link LeafIndex} of stored batches only saves copies their room, so it is made only during bidding.
 *   <li>After bidding, the {@link Book} gets the time that the opening leaves.
 * </ul>
 */
final class Arrears {
    private final Self self;
    private final Replica replica;
    private final Bookkeeper bookkeeper;
    private final BooleanSupplier open;
    private boolean yields;
    private boolean working;
    private boolean stopped;

    Arrears(Self self, Replica replica, Bookkeeper bookkeeper, BooleanSupplier open) {
        this.self = self;
        this.replica = replica;
        this.bookkeeper = bookkeeper;
        this.open = open;
    }

    void yieldToOpening(boolean isBusy) {
        yields = isBusy;
    }

    void advance() {
        if (!working) {
            step();
        }
    }

    void stop() {
        stopped = true;
    }

    private void step() {
        int slice = self.host().threshold(Threshold.SLICE);
        boolean indexes = !replica.leaves().isWhole() && open.getAsBoolean();
        working = !stopped && (indexes || (!bookkeeper.isCurrent() && !yields));
        if (working) {
            if (indexes) {
                replica.leaves().catchUp(slice, replica::isDependable);
            } else {
                bookkeeper.catchUp(slice);
            }
            self.host().after(Duration.ZERO, this::step);
        }
    }
}
