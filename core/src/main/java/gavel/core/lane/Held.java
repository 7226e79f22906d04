package gavel.core.lane;

import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StoredBatch;

/** A batch in memory. Its signature stays on disk. */
public record Held(BatchId id, BatchHeader header, Entries entries) {
    public Held(StoredBatch batch, BatchId id) {
        this(id, batch.header(), batch.entries());
    }

    Held withoutEntries() {
        return new Held(id, header, Entries.NONE);
    }

    public LaneId lane() {
        return id.lane();
    }

    public int number() {
        return id.number();
    }

    /** What it takes of its owner's room. A batch costs about as much memory as an entry. */
    public int weight() {
        return header.count() + 1 + recordsWeight();
    }

    /** An honest header seldom has more than one record, but a liar's can double its memory with them. */
    int recordsWeight() {
        return header.records().size() > BatchHeader.MAX_RECORDS / 4 ? 1 : 0;
    }
}
