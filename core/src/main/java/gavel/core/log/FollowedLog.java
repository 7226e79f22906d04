package gavel.core.log;

import gavel.core.host.Store;
import gavel.protocol.Cluster;
import gavel.protocol.log.Block;
import gavel.protocol.log.Chain;

/** The log on the disk and in the memory of a spare, which is in no shard yet. A {@link ControlLog} can go on from both. */
public final class FollowedLog {
    private final Cluster cluster;
    private final StoredLedger replica;

    public FollowedLog(Cluster cluster, Store store) {
        this.cluster = cluster;
        LogArchive archive = new LogArchive(store);
        this.replica = new StoredLedger(new Chain(cluster), archive, chain -> {
            if (archive.computed(chain.height()).isEmpty()) {
                Checkpoints.keep(chain, archive);
            }
        });
    }

    public Chain chain() {
        return replica.chain();
    }

    /** Throws {@link IllegalArgumentException}, and changes nothing, unless it is the log's next block. */
    public void apply(Block block) {
        if (!block.verify(cluster)) {
            throw new IllegalArgumentException("no quorum has committed block " + block.height());
        }
        replica.apply(block);
    }
}
