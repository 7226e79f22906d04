package gavel.node.api;

import gavel.core.host.Self;
import gavel.core.lane.Held;
import gavel.core.lane.LaneStore;
import gavel.core.lane.ShardLimits;
import gavel.core.refill.Refill;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The indexes of the ended auctions that were last asked about, each made by reading that auction from the disk. Traders
 * read every cancelled listing of a postponed auction, so they are bounded by size and not by number. For one thread.
 */
final class EndedIndexes {
    private static final int MOST_ENTRIES = 2 * ShardLimits.ENTRIES_PER_SHARD;

    /** So that empty ones are not kept without end. */
    private static final int LEAST_WEIGHT = 10_000;

    private final Backend backend;
    private final Self self;
    private final SequencedMap<Digest, EntryIndex> indexes = new LinkedHashMap<>();
    private int cancelledCopies;

    EndedIndexes(Backend backend) {
        this.backend = backend;
        this.self = backend.validator().self();
    }

    /** @param copies has grown if the store may have gained batches of a cancelled auction */
    EntryIndex of(Digest auction, boolean settled, int copies) {
        if (copies > cancelledCopies) {
            cancelledCopies = copies;
            indexes.clear();
        }

        // A part would count towards the asker's quorum as the whole, and be kept.
        if (settled && !indexes.containsKey(auction) && !Refill.isWhole(self.store(), auction)) {
            throw OwnEntryRoute.incomplete();
        }
        EntryIndex index = indexes.computeIfAbsent(auction, _ -> backend.unlessArchived(auction, () -> read(auction)));
        indexes.putLast(auction, index);
        while (weight() > MOST_ENTRIES) {
            indexes.pollFirstEntry();
        }
        return index;
    }

    private long weight() {
        return indexes.values().stream()
                .mapToLong(index -> Math.max(LEAST_WEIGHT, index.size()))
                .sum();
    }

    private EntryIndex read(Digest auction) {
        LaneStore disk = new LaneStore(self.store(), auction);
        EntryIndex index = new EntryIndex(disk, self.shard(), self.heapSpace());
        disk.scanBatches(batch -> index.add(new Held(batch, batch.id())));
        return index;
    }
}
