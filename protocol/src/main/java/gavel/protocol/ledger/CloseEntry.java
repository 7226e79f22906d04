package gavel.protocol.ledger;

import gavel.protocol.close.Cut;
import gavel.wire.Digest;
import java.util.List;

/** The log position from which an auction's bids and its bidders' funds are fixed. Only the ledger makes one. */
public final class CloseEntry {
    private final Digest auction;
    private final long height;
    private final List<Cut> cuts;

    CloseEntry(Digest auction, long height, List<Cut> cuts) {
        this.auction = auction;
        this.height = height;
        this.cuts = List.copyOf(cuts);
    }

    public Digest auction() {
        return auction;
    }

    public long height() {
        return height;
    }

    /** One for each shard. */
    public List<Cut> cuts() {
        return cuts;
    }
}
