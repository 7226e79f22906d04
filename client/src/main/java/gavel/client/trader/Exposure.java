package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.bid.Line;
import gavel.protocol.market.Asks;
import gavel.protocol.market.CreditLimit;
import java.math.BigInteger;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The most that an account's bids could be charged under a credit limit, by the tally's own function. */
final class Exposure {
    private Exposure() {}

    /**
     * How much more the account could be charged once the drafts count.
     *
     * @param together whether they count all at once. Otherwise the close may fall between two, so one lot frees nothing for another
     */
    static BigInteger rise(Words listing, Collection<Draft> drafts, boolean together) {
        Map<String, Map<Line, Optional<Ask>>> byLot = new HashMap<>();
        drafts.forEach(draft -> byLot.computeIfAbsent(draft.id().lot(), lot -> listing.highestAsks(lot, _ -> true))
                .put(draft.id().line(), draft.amount()));
        Terms terms = listing.terms().orElseThrow();
        return byLot.entrySet().parallelStream()
                .mapToLong(lot -> cents(terms, lot.getKey(), lot.getValue()) - held(listing, lot.getKey()))
                .mapToObj(cents -> BigInteger.valueOf(together ? cents : Math.max(0, cents)))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** Of the bids that are known to stand, or of those that stand if all entries in doubt arrive, whichever is more. */
    static long held(Words listing, String lot) {
        Terms terms = listing.terms().orElseThrow();
        return Math.max(
                cents(terms, lot, listing.highestAsks(lot, Word::isProven)),
                cents(terms, lot, listing.highestAsks(lot, _ -> true)));
    }

    private static long cents(Terms terms, String lot, Map<Line, Optional<Ask>> lines) {
        List<Ask> bids = lines.values().stream().flatMap(Optional::stream).toList();
        Asks asks = new Asks(
                bids.stream().mapToLong(ask -> ask.price().cents()).toArray(),
                bids.stream().mapToInt(ask -> ask.quantity().orElse(1)).toArray());
        return CreditLimit.judge(Money.MAX, asks, new int[bids.size()], _ -> terms.delivery(lot))
                .exposureCents();
    }
}
