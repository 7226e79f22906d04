package gavel.protocol.market;

import gavel.protocol.Money;

/** Valid, standing bids in the order in which they win ties, the first first. Never change the arrays. */
public record Asks(long[] pricesCents, int[] mws) {
    public Asks {
        if (pricesCents.length != mws.length) {
            throw new IllegalArgumentException(pricesCents.length + " prices for " + mws.length + " quantities");
        }
        for (int bid = 0; bid < mws.length; bid++) {
            if (!Money.inRange(pricesCents[bid]) || mws[bid] < 1) {
                throw new IllegalArgumentException(
                        "bid " + (bid + 1) + " needs a price up to 2^53 cents, and 1 MW or more");
            }
        }
    }

    public int count() {
        return mws.length;
    }

    /** The bids' positions, the dearest first, and equal ones in their own order. */
    int[] dearestFirst() {
        long[] shortfalls = new long[count()];
        for (int bid = 0; bid < shortfalls.length; bid++) {
            shortfalls[bid] = Long.MAX_VALUE - pricesCents[bid];
        }
        return RadixOrder.rising(shortfalls);
    }
}
