package gavel.protocol.bid;

import gavel.crypto.field.ShortHashes;
import gavel.wire.Digest;

/** What a {@link BidKey} does, for many at once. Each lane follows one link, and opens the body that it leads to. For one thread. */
public final class BidKeys {
    public static final int LANES = ShortHashes.LANES;

    private final ShortHashes linkMasks = new ShortHashes(BidKey.LINK, BidKey.SIZE + Long.BYTES);
    private final ShortHashes bodyMasks = new ShortHashes(BidKey.BODY, BidKey.SIZE + Integer.BYTES);
    private final long[] high = new long[LANES];
    private final long[] low = new long[LANES];
    private final int[] startsOfU = new int[LANES];

    /** Sets a lane to follow a {@link Link}, given the key of the bid that has it and the start of its target's u. */
    public void set(int lane, long keyHigh, long keyLow, long position, long linkHigh, long linkLow, int startOfU) {
        linkMasks.set(lane, keyHigh, keyLow, position);
        high[lane] = linkHigh;
        low[lane] = linkLow;
        startsOfU[lane] = startOfU;
    }

    /** Follows the links in the first so many lanes. */
    public void follow(int count) {
        linkMasks.hash(count);
        for (int lane = 0; lane < count; lane++) {
            high[lane] ^= linkMasks.get(lane, 0);
            low[lane] ^= linkMasks.get(lane, 1);
            bodyMasks.set(lane, high[lane], low[lane], (long) startsOfU[lane] << Integer.SIZE);
        }
        bodyMasks.hash(count);
    }

    /** Of the target's key. */
    public long high(int lane) {
        return high[lane];
    }

    public long low(int lane) {
        return low[lane];
    }

    /** What the target hides, given its body as four words. */
    public Content open(int lane, Digest body) {
        return Content.decode(new Digest(
                body.w0() ^ bodyMasks.get(lane, 0),
                body.w1() ^ bodyMasks.get(lane, 1),
                body.w2() ^ bodyMasks.get(lane, 2),
                body.w3() ^ bodyMasks.get(lane, 3)));
    }
}
