package gavel.protocol.lane;

import gavel.wire.Digest;
import gavel.wire.Domain;

/**
 * What validators vote on in a lane.
 *
 * @param number from 1
 * @param first how many entries the lane has before this batch
 * @param root the Merkle root of this batch's entries
 */
public record BatchHeader(
        Digest auction, int shard, LaneId lane, int number, int first, int count, Digest root, Link previous) {
    public static final int MAX_ENTRIES = 2048;
    private static final Domain DIGEST = new Domain("batch");

    /**
     * What a batch says of the one before it. Voters check it, so a receipt needs only one certificate.
     *
     * @param certified the hash of that batch's header and certificate
     */
    public record Link(Digest certified, Digest root, long stampNs) {
        public static final Link NONE = new Link(Digest.ZERO, Digest.ZERO, 0);
    }

    public BatchHeader {
        if (number < 1 || first < 0 || count < 0 || count > MAX_ENTRIES || first + count < 0) {
            throw new IllegalArgumentException("no batch " + number + " has " + count + " entries after " + first);
        }
    }

    public Digest digest() {
        return DIGEST.hash(this);
    }

    /** How many entries the lane has up to the end of this batch. */
    public int end() {
        return first + count;
    }
}
