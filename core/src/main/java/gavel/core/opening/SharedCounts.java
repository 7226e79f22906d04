package gavel.core.opening;

import gavel.core.host.Store;
import gavel.protocol.opening.ChunkId;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers how many of each owner's entries have their shares. A process that has just started would otherwise take a whole
 * day for unshared, and give no vote until it had gone over it again.
 */
final class SharedCounts {
    private static final int WORTH_STORING = 2 * ChunkId.MAX_SIZE;

    private final Store store;
    private final Digest auction;
    private final Map<Integer, Integer> stored = new HashMap<>();

    SharedCounts(Store store, Digest auction) {
        this.store = store;
        this.auction = auction;
        Tables.SHARED.scan(store, count -> stored.put(count.owner(), count.entries()), auction);
    }

    /** Takes this boot's counts by owner, and gives the highest of any boot. */
    Map<Integer, Integer> update(Map<Integer, Integer> counts) {
        Map<Integer, Integer> highest = new HashMap<>(stored);
        counts.forEach((owner, entries) -> {
            highest.merge(owner, entries, Math::max);
            if (entries >= stored.getOrDefault(owner, 0) + WORTH_STORING) {
                stored.put(owner, entries);
                Tables.SHARED.put(store, new Tables.SharedCount(owner, entries), auction, owner);
            }
        });
        return highest;
    }
}
