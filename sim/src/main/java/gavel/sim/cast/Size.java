package gavel.sim.cast;

import gavel.sim.world.Dice;
import java.util.List;

/** A cluster's n, q and shard count. */
public record Size(int validators, int quorum, int shards) {
    private static final Size FULL = new Size(21, 14, 1);
    private static final List<Size> SMALL = List.of(
            new Size(3, 2, 1),
            new Size(4, 3, 1),
            new Size(4, 3, 1),
            new Size(5, 3, 1),
            new Size(5, 4, 1),
            new Size(6, 4, 1),
            new Size(7, 5, 1),
            new Size(9, 6, 1));

    /** Every tenth seed is 14 of 21. */
    public static Size of(long seed, Dice dice) {
        boolean full = seed % 10 == 0;
        Size size = full ? FULL : dice.pick(SMALL);
        int shards = dice.chance(full ? 0.1 : 0.3) ? dice.between(2, full ? 2 : 4) : 1;
        return new Size(size.validators, size.quorum, dice.chance(0.02) && size.validators <= 4 ? 12 : shards);
    }

    public Size withShards(int count) {
        return new Size(validators, quorum, count);
    }

    /** How many may lie, or have lost a disk and not refilled it, at one time. */
    public int tolerated() {
        return 2 * quorum - validators - 1;
    }

    /** How many the cluster can make progress without. */
    public int spare() {
        return validators - quorum;
    }

    @Override
    public String toString() {
        return quorum + " of " + validators + (shards == 1 ? "" : " in " + shards + " shards");
    }
}
