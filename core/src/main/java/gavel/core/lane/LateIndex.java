package gavel.core.lane;

import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Completes the {@link LeafIndex} of the batches that were stored before a start, on a worker, so that votes need not wait
 * for it. It only saves copies their room, so it is of no use after bidding.
 */
public final class LateIndex {
    private final Self self;
    private final Replica replica;
    private final BooleanSupplier open;
    private boolean working;

    public LateIndex(Self self, Replica replica, BooleanSupplier open) {
        this.self = self;
        this.replica = replica;
        this.open = open;
    }

    public void advance() {
        if (!working) {
            step();
        }
    }

    private void step() {
        working = !replica.leaves().isWhole() && open.getAsBoolean();
        if (working) {
            List<Held> batches = replica.leaves().nextUnindexed(self.host().threshold(Threshold.CHECKER_JOB));
            self.host()
                    .work(
                            Host.Priority.NORMAL,
                            () -> batches.stream()
                                    .map(batch -> batch.entries().tree())
                                    .toList(),
                            trees -> {
                                trees.forEach(tree -> replica.leaves().catchUp(tree, replica::isDependable));
                                step();
                            });
        }
    }
}
