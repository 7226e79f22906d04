package gavel.node.api;

import gavel.core.host.Archived;
import gavel.core.host.Store;
import gavel.core.lane.Held;
import gavel.core.lane.LaneStore;
import gavel.core.refill.Refill;
import gavel.protocol.bid.PagedRows;
import gavel.wire.Digest;
import java.lang.ref.SoftReference;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntSupplier;

/**
 * The indexes of the ended auctions that were last asked about, each made by reading that auction from the disk. Traders
 * read every cancelled listing of a postponed auction, so they are bounded by size and not by number.
 * They are held softly, because the unsettled auctions may come to need all of the heap. For one thread.
 */
final class EndedIndexes {
    private static final int PARTS_OF_THE_HEAP = 16;

    /** So that empty ones are not kept without end. */
    private static final int LEAST_BYTES = 100_000;

    /** An index and its size. What has left the heap counts too, since it takes the machine's memory and disk. */
    private final class Kept implements PagedRows.Overflow {
        SoftReference<EntryIndex> index = new SoftReference<>(null);
        long bytes = LEAST_BYTES;

        @Override
        public void count(long more) {
            bytes += more;
        }

        @Override
        public int pagesToMove() {
            return Math.max(pagesToMove.getAsInt(), bytes > mostBytes ? 1 : 0);
        }

        @Override
        public LongBuffer allocate(int words) {
            bytes += (long) words * Long.BYTES;
            return store.scratch(words);
        }
    }

    private final Store store;
    private final int shard;
    private final long mostBytes;
    private final IntSupplier pagesToMove;
    private final SequencedMap<Digest, Kept> indexes = new LinkedHashMap<>();
    private int cancelledCopies;

    /** @param pagesToMove as the unsettled auctions' tables must */
    EndedIndexes(Store store, int shard, long heapBytes, IntSupplier pagesToMove) {
        this.store = store;
        this.shard = shard;
        this.mostBytes = heapBytes / PARTS_OF_THE_HEAP;
        this.pagesToMove = pagesToMove;
    }

    /** @param copies has grown if the store may have gained batches of a cancelled auction */
    EntryIndex of(Digest auction, boolean settled, int copies) {
        if (copies > cancelledCopies) {
            cancelledCopies = copies;
            indexes.clear();
        }

        Kept kept = indexes.get(auction);
        EntryIndex index = kept == null ? null : kept.index.get();
        if (kept == null || index == null) {
            // A part would count towards the asker's quorum as the whole, and be kept.
            if (settled && !Refill.isWhole(store, auction)) {
                throw OwnEntryRoute.incomplete();
            }
            kept = new Kept();
            index = read(auction, kept);
        }
        indexes.putLast(auction, kept);
        while (indexes.size() > 1
                && indexes.values().stream().mapToLong(it -> it.bytes).sum() > mostBytes) {
            indexes.pollFirstEntry();
        }
        return index;
    }

    private EntryIndex read(Digest auction, Kept into) {
        LaneStore disk = new LaneStore(store, auction);
        EntryIndex index = new EntryIndex(disk, shard, into);
        into.index = new SoftReference<>(index);
        return Archived.unless(store, auction, Archived.Part.BIDS, () -> {
                    disk.scanBatches(batch -> index.add(new Held(batch, batch.id())));
                    return index;
                })
                .orElseThrow(OwnEntryRoute::incomplete);
    }
}
