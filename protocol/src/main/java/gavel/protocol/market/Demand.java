package gavel.protocol.market;

import gavel.protocol.Money;
import gavel.wire.Varints;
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

    /** The curves of several shards together. */
    public static Demand sum(List<Demand> parts) {
        long[] prices = parts.stream()
                .flatMapToLong(part -> Arrays.stream(part.pricesCents))
                .toArray();
        long[] mws =
                parts.stream().flatMapToLong(part -> Arrays.stream(part.mws)).toArray();
        return total(prices, at -> mws[at]);
    }

    /** The dearest prices, down to the first that takes the demand past the offer. No cheaper one can move the margin. */
    public Demand top(int offeredMw) {
        int from = mws.length;
        for (long askedMw = 0; from > 0 && askedMw <= offeredMw; ) {
            askedMw += mws[--from];
        }
        return new Demand(Arrays.copyOfRange(pricesCents, from, mws.length), Arrays.copyOfRange(mws, from, mws.length));
    }

    public byte[] pack() {
        long[] numbers = new long[2 * mws.length];
        for (int at = 0; at < mws.length; at++) {
            numbers[2 * at] = pricesCents[at] - (at == 0 ? 0 : pricesCents[at - 1]);
            numbers[2 * at + 1] = mws[at];
        }
        return Varints.pack(numbers);
    }

    public static Demand unpack(byte[] packed) {
        long[] numbers = Varints.unpack(packed);
        long[] prices = new long[numbers.length / 2];
        long[] mws = new long[prices.length];
        for (int at = 0; at < prices.length; at++) {
            prices[at] = numbers[2 * at] + (at == 0 ? 0 : prices[at - 1]);
            mws[at] = numbers[2 * at + 1];
        }
        return new Demand(prices, mws);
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
            return new Margin(reserve, new Money(priceCents), (int) (offeredMw - dearerMw));
        }
        return new Margin(reserve, reserve, (int) (offeredMw - (priceCents == reserve.cents() ? dearerMw : askedMw)));
    }

    private static Demand total(long[] pricesCents, IntToLongFunction mw) {
        long[] rising = new long[pricesCents.length];
        long[] mws = new long[rising.length];
        int count = 0;
        for (int at : RadixOrder.rising(pricesCents)) {
            if (count == 0 || rising[count - 1] != pricesCents[at]) {
                rising[count++] = pricesCents[at];
            }
            mws[count - 1] += mw.applyAsLong(at);
        }
        return new Demand(Arrays.copyOf(rising, count), Arrays.copyOf(mws, count));
    }
}
