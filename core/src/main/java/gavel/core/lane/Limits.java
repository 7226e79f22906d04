package gavel.core.lane;

import gavel.protocol.Cluster;

/** What one dishonest validator or bidder can make a process hold. Each is far above a standard day's use. */
public final class Limits {
    /** An owner opens one lane in an auction for each boot in which it takes a bid. */
    public static final int LANES_PER_OWNER = 32;

    /** Bids and withdrawals of one account in one auction, as an entry validator counts them. */
    public static final int ENTRIES_PER_ACCOUNT = 200_000;

    public static final int ENTRIES_PER_REQUEST = 512;

    /** Entries that a voter looks at from one sender in a second. A message counts as {@link #MESSAGE_COST} more. */
    static final int ENTRIES_PER_SECOND = 120_000;

    static final int MESSAGE_COST = 200;

    /** Entries of one auction and shard, shared equally among the owners. */
    private static final int ENTRIES_PER_SHARD = 8_000_000;

    private Limits() {}

    public static int entriesPerOwner(Cluster cluster) {
        return ENTRIES_PER_SHARD / cluster.size();
    }
}
