package gavel.protocol.lane;

import gavel.protocol.bid.Entries;

/** A batch that is certain to be in the cut. Until the whole cut is held, its stamp may still become an earlier one. */
public record StampedBatch(BatchHeader header, long stampNs, BatchBody body) {
    public StampedBatch(BatchHeader header, long stampNs, Entries entries) {
        this(header, stampNs, new BatchBody(header, entries));
    }

    /** It may read the disk, so ask the header for their count. */
    public Entries entries() {
        return body.entries();
    }

    public Rank rank(int index) {
        return new Rank(stampNs, header.shard(), header.lane(), header.number(), index);
    }
}
