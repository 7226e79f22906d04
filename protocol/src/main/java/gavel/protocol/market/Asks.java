package gavel.protocol.market;

import gavel.protocol.Money;
import java.util.Arrays;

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
        long[] rising = distinct(pricesCents);
        long[] keys = new long[count()];
        for (int bid = 0; bid < keys.length; bid++) {
            long dearerPrices = rising.length - 1L - Arrays.binarySearch(rising, pricesCents[bid]);
            keys[bid] = dearerPrices << Integer.SIZE | bid;
        }
        Arrays.sort(keys);
        return Arrays.stream(keys).mapToInt(key -> (int) key).toArray();
    }

    /** Each price once, rising. A stream's {@code distinct} would box them all. */
    static long[] distinct(long[] pricesCents) {
        long[] sorted = pricesCents.clone();
        Arrays.sort(sorted);
        int count = 0;
        for (long price : sorted) {
            if (count == 0 || sorted[count - 1] != price) {
                sorted[count++] = price;
            }
        }
        return Arrays.copyOf(sorted, count);
    }
}
