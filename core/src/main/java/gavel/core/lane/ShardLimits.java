package gavel.core.lane;

import static gavel.core.host.HeapSpace.workingBytes;

import gavel.core.host.HeapSpace;
import gavel.core.host.Self;
import gavel.protocol.close.Cut;
import gavel.wire.Digest;

/** What dishonest validators and bidders can make a process hold. Every validator must have the same. */
public final class ShardLimits {
    /** A listing is decoded before its room is judged. A smaller heap that is full of lots has no room for the largest. */
    public static final long LEAST_HEAP_BYTES = 256 << 20;

    /**
     * Entries in all of a shard's unsettled auctions, with their copies and batches. Each validator's lanes have an equal part, so
     * liars can fill only their own. Withdrawals have room beside it. A machine of the manual's size holds and opens this many.
     */
    public static final int ENTRIES_PER_SHARD = 9_000_000;

    /** What is left without shares at the close must be opened in so long. */
    private static final int SECONDS_TO_OPEN = 20;

    /** Even on a slow machine a lane may have so many in flight, unchecked or in a chunk that is not whole. */
    private static final int LEAST_UNSHARED_PER_OWNER = 8_192;

    /** A batch's header takes about as much memory as so many entries. */
    public static final int ENTRIES_PER_BATCH = 3;

    /** An owner opens one lane in an auction for each boot in which it takes a bid. */
    public static final int LANES_PER_OWNER = 32;

    /** Entries in one owner's batches that have no certificate here. A liar may be hiding the certificates. */
    public static final int UNCERTIFIED_PER_OWNER = 32_768;

    /** Stamps that a process has acked in one owner's lanes, and that await their records. */
    static final int CLAIMS_PER_OWNER = 48;

    /** The same, with those that it takes over from its peers after a start. */
    public static final int INHERITED_CLAIMS_PER_OWNER = 2 * CLAIMS_PER_OWNER;

    /** An owner that has so many in its own lanes, where each kill may leave some, takes no more entries. */
    static final int OWN_CLAIMS = 512;

    /** Entries that a process looks at from one sender in a second. A signature counts as {@link #SIGNATURE_COST}. */
    static final int ENTRIES_PER_SECOND = 400_000;

    public static final int SIGNATURE_COST = 16;

    /** What any message counts as. */
    static final int MESSAGE_COST = 200;

    /** What stays on the heap of an entry and its withdrawals, once {@code HeapSpace} has moved their rows out. */
    private static final int HEAP_BYTES_PER_ENTRY = 300;

    /** Any lot counts as so many. */
    public static final int ENTRIES_PER_LOT = Math.ceilDiv(HeapSpace.BYTES_PER_LOT, HEAP_BYTES_PER_ENTRY);

    /** A batch's header, certificate and their like, which never leave the heap. */
    public static final int HEAP_BYTES_PER_BATCH = ENTRIES_PER_BATCH * HEAP_BYTES_PER_ENTRY;

    private static final int LIVE_BYTES_PER_ENTRY = 280;

    private static final int PREPARED_CHUNK_BYTES = 800 << 10;

    private ShardLimits() {}

    /**
     * No honest report has more points. A quorum's honest voters are over half of all honest ones, so a liar has under
     * twice its lanes certified. An owner's records in flight add to its own claims.
     */
    public static int pointsInAReport(int validators) {
        return Math.max(
                Cut.MAX_LANES,
                validators * (2 * LANES_PER_OWNER + INHERITED_CLAIMS_PER_OWNER) + OWN_CLAIMS + 2 * Lane.WINDOW);
    }

    /** The shard's limit, or less for a process whose heap could not open that many. */
    public static int entriesIn(long heapBytes) {
        return Math.clamp((heapBytes - workingBytes(heapBytes)) / HEAP_BYTES_PER_ENTRY, 0, ENTRIES_PER_SHARD);
    }

    /** The lots that take none of those entries' room. In a full heap that is the largest auction, or 28 standard ones. */
    public static int freeLotsIn(long heapBytes) {
        return freeLotsBeside(entriesIn(heapBytes));
    }

    /**
     * How many lots the unsettled auctions may have together. Past the free ones they must leave room for a withdrawal of
     * every entry that has been taken.
     */
    public static int lotsThatFit(long heapBytes, int entriesTaken) {
        return freeLotsIn(heapBytes) + Math.max(0, entriesIn(heapBytes) - 2 * entriesTaken) / ENTRIES_PER_LOT;
    }

    /** The free lots of a heap with this limit. A postponement may add as many. */
    public static int freeLotsBeside(int entries) {
        return Math.ceilDiv(entries, 160);
    }

    /** What so many entries take before their tally. */
    public static long heapBytesOf(int entries) {
        return (long) LIVE_BYTES_PER_ENTRY * entries;
    }

    /** How many more the heap holds at a pinch. A full one has this for any one owner's lanes, if there are 13 or more. */
    public static int slackIn(long heapBytes) {
        return entriesIn(heapBytes) / 16 + (int) (workingBytes(heapBytes) / 4 / HEAP_BYTES_PER_ENTRY);
    }

    /** The entries whose Merkle trees an auction keeps for repeated receipts. Eight auctions take a quarter of the working memory. */
    public static long entriesInKeptTrees(long cacheBytes) {
        return cacheBytes / 32 / (2 * Digest.SIZE);
    }

    /** They may take half of the working memory. A validator of 21 has about 75 on a standard day, and 110 with a third down. */
    public static int preparedChunksIn(long cacheBytes) {
        return (int) (cacheBytes / 2 / PREPARED_CHUNK_BYTES);
    }

    /**
     * What each validator's lanes may take beside their part of the limit, so that any quorum can withdraw so many bids.
     * A sixteenth more is for the withdrawals' batches.
     */
    public static int withdrawalsPerOwner(int bids, int quorum) {
        return Math.ceilDiv(bids + bids / 16, quorum);
    }

    public static int withdrawalsPerOwner(Self self) {
        return withdrawalsPerOwner(
                entriesIn(self.host().heapBytes()), self.cluster().quorum());
    }

    /** An honest owner takes no more bids while so many of its entries may need a check or shares. It is an equal part of what a quorum opens in time. */
    public static int openableInTimePerOwner(Self self) {
        long inAll = (long) SECONDS_TO_OPEN * self.liveness().quorumHeadsPerSecond();
        return Math.clamp(inAll / self.cluster().size(), LEAST_UNSHARED_PER_OWNER, ENTRIES_PER_SHARD);
    }

    /** Past so many, any owner's entries get no vote. */
    public static int unsharedPerOwner(Self self) {
        return openableInTimePerOwner(self) + unsharedMargin(self);
    }

    /** For the entries that an honest owner had already taken when it stopped. Slower machines take fewer meanwhile. */
    public static int unsharedMargin(Self self) {
        return Math.min(UNCERTIFIED_PER_OWNER, openableInTimePerOwner(self));
    }

    public static int entriesPerOwner(Self self) {
        return entriesIn(self.host().heapBytes()) / self.cluster().size();
    }
}
