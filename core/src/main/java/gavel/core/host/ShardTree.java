package gavel.core.host;

import gavel.protocol.Cluster;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The shards as a tree with the first at its top. Blocks and results go down it and tallies go up, so that no process
 * serves more than a few shards however many there are.
 *
 * <p>Each hop is between two processes of one validator, and the shard that is reached passes the thing on within itself.
 * Two quorums share an honest validator, so that is enough whichever processes are down in each.
 */
public final class ShardTree {
    /** Two hops then reach 43 shards. */
    private static final int CHILDREN = 6;

    private ShardTree() {}

    /** This validator's process in the shard above. */
    public static Optional<Peer> parent(Self self) {
        return self.shard() == 0 ? Optional.empty() : Optional.of(new Peer(self.validator(), parent(self.shard())));
    }

    /** This validator's processes in the shards directly below. */
    public static List<Peer> children(Self self, Cluster placed) {
        return IntStream.range(1, placed.shards())
                .filter(shard -> parent(shard) == self.shard())
                .mapToObj(shard -> new Peer(self.validator(), shard))
                .toList();
    }

    /** Whether {@code shard} is {@code top} or anywhere below it. */
    public static boolean isUnder(int shard, int top) {
        return shard > top ? isUnder(parent(shard), top) : shard == top;
    }

    private static int parent(int shard) {
        return (shard - 1) / CHILDREN;
    }
}
