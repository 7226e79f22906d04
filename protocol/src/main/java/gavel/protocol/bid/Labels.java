package gavel.protocol.bid;

import gavel.wire.Digest;
import gavel.wire.Domain;

/** The TDH2 labels. Each names its auction, and no kind can pass for another. */
public final class Labels {
    private static final Domain BID = new Domain("label-bid");
    private static final Domain RESERVE = new Domain("label-reserve");
    private static final Domain BLIND = new Domain("label-blind");

    private Labels() {}

    /** The slot covers the auction, the shard and the bid's header. */
    public static Digest bid(Digest slot) {
        return BID.hashRaw(slot.bytes(), 0, Digest.SIZE);
    }

    public static Digest reserve(Digest auction, int lot) {
        return RESERVE.hash(auction, lot);
    }

    public static Digest blind(Digest auction, int validator) {
        return BLIND.hash(auction, validator);
    }
}
