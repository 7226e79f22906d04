package gavel.protocol.market;

import gavel.protocol.Money;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * One account's bids, judged against its funds in place of deposits. Its <i>exposure</i> on a lot is the most that it
 * could be charged there. While the exposures together exceed the funds, its cheapest bid is unfunded, and of equal
 * ones the last. Bids under a reserve count, since their owner cannot know it.
 *
 * @param exposureCents of all the bids, funded or not, and at most {@link Delivery#TOO_MUCH_CENTS}
 * @param unfunded by position
 */
public record CreditLimit(long exposureCents, BitSet unfunded) {
    private static final class Lot {
        private long mw;
        private long exposureCents;
    }

    /**
     * Dropping the cheapest bids until the rest fit is the same as taking the dearest until one does not, since a
     * further bid never lowers an exposure. So one sort and one pass are enough.
     *
     * @param lots each bid's lot
     * @param deliveries a lot's, or empty if it is sold whole
     */
    public static CreditLimit judge(Money funds, Asks asks, int[] lots, IntFunction<Optional<Delivery>> deliveries) {
        Map<Integer, Lot> byNumber = new HashMap<>();
        BitSet unfunded = new BitSet();
        long totalCents = 0;
        for (int bid : asks.dearestFirst()) {
            Lot lot = byNumber.computeIfAbsent(lots[bid], _ -> new Lot());
            lot.mw += asks.mws()[bid];
            long priceCents = asks.pricesCents()[bid];
            Optional<Delivery> delivery = deliveries.apply(lots[bid]);
            long atThisPriceCents = delivery.isPresent() ? delivery.get().coverCents(priceCents, lot.mw) : priceCents;
            long riseCents = Math.max(0, atThisPriceCents - lot.exposureCents);
            lot.exposureCents += riseCents;
            totalCents = Math.min(totalCents + riseCents, Delivery.TOO_MUCH_CENTS);
            if (totalCents > funds.cents()) {
                unfunded.set(bid);
            }
        }
        return new CreditLimit(totalCents, unfunded);
    }
}
