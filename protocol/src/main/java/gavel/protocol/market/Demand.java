package gavel.protocol.market;

import gavel.protocol.Money;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * One lot's demand curve, which names no bidder. Never change the arrays.
 *
 * @param pricesCents each price once, rising
 * @param mws what is asked for at exactly that price
 */
public record Demand(long[] pricesCents, long[] mws) {
    public static Demand of(Asks asks) {
        return total(asks.pricesCents(), bid -> asks.mws()[bid]);
    }

    /** The curves of several shards, or pages of one, together. */
    public static Demand sum(List<Demand> parts) {
        long[] prices = parts.stream()
                .flatMapToLong(part -> Arrays.stream(part.pricesCents))
                .toArray();
        long[] mws =
                parts.stream().flatMapToLong(part -> Arrays.stream(part.mws)).toArray();
        return total(prices, at -> mws[at]);
    }

    /** Where this curve meets the offer. Bids under the reserve play no part. */
    public Margin margin(int offeredMw, Money reserve) {
        long askedMw = 0;
        long priceCents = reserve.cents();
        long dearerMw = 0;
        for (int at = mws.length - 1; at >= 0 && pricesCents[at] >= reserve.cents(); at--) {
            if (askedMw < offeredMw) {
                priceCents = pricesCents[at];
                dearerMw = askedMw;
            }
            askedMw += mws[at];
        }
        if (askedMw > offeredMw) {
            return new Margin(new Money(priceCents), askedMw, (int) (offeredMw - dearerMw));
        }
        return new Margin(reserve, askedMw, (int) (offeredMw - (priceCents == reserve.cents() ? dearerMw : askedMw)));
    }

    private static Demand total(long[] pricesCents, IntToLongFunction mw) {
        long[] rising = Asks.distinct(pricesCents);
        long[] mws = new long[rising.length];
        for (int at = 0; at < pricesCents.length; at++) {
            mws[Arrays.binarySearch(rising, pricesCents[at])] += mw.applyAsLong(at);
        }
        return new Demand(rising, mws);
    }
}
