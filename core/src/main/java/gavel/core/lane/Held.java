package gavel.core.lane;

import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StoredBatch;

/** A batch that this process holds. Its signature stays on disk, and its entries may. */
public record Held(BatchId id, BatchHeader header, BatchBody body, int withdrawals) {
    public Held(StoredBatch batch, BatchId id) {
        this(id, batch.header(), new BatchBody(batch.header(), batch.entries()), withdrawalsIn(batch.entries()));
    }

    private static int withdrawalsIn(Entries entries) {
        int count = 0;
        for (int i = 0; i < entries.count(); i++) {
            count += entries.isWithdrawal(i) ? 1 : 0;
        }
        return count;
    }

    /** It may read the disk, so ask the header for their count. */
    public Entries entries() {
        return body.entries();
    }

    public LaneId lane() {
        return id.lane();
    }

    public int number() {
        return id.number();
    }

    /** What it takes of its owner's room.  */
    public int weight() {
        return header.count() + ShardLimits.ENTRIES_PER_BATCH + recordsWeight();
    }

    int bids() {
        return header.count() - withdrawals;
    }

    /** An honest header seldom has more than one record, but a liar's can double its memory with them. */
    int recordsWeight() {
        return header.records().size() > BatchHeader.MAX_RECORDS / 4 ? ShardLimits.ENTRIES_PER_BATCH : 0;
    }
}
