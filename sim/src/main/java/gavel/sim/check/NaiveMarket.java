package gavel.sim.check;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Ties;
import gavel.protocol.tally.LotResult;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The rules for megawatts and credit limits as they are worded, with all bids in one place and one megawatt at a time. */
final class NaiveMarket {
    /** A standing bid that opened. Lists of them are in the order in which they win ties. */
    record Ask(NaiveTally.Copy copy, String account) {
        int lot() {
            return copy.bid().entry().lot(0);
        }

        long cents() {
            return copy.bid().cents();
        }

        int mw() {
            return copy.bid().megawatts();
        }
    }

    private final Listing listing;
    private final int shards;
    private final Map<NaiveTally.Copy, Integer> filledMw = new HashMap<>();
    private final Map<String, Long> chargedCents = new HashMap<>();

    NaiveMarket(Listing listing, int shards) {
        this.listing = listing;
        this.shards = shards;
    }

    /** What so many MW cost at this price. On a lot that is sold whole, that is the price. */
    long cents(int lot, long priceCents, long mw, RoundingMode rounding) {
        Listing.Lot listed = listing.lots().get(lot);
        return !listed.isDivisible()
                ? priceCents
                : BigDecimal.valueOf(priceCents)
                        .multiply(BigDecimal.valueOf(
                                mw * listed.product().orElseThrow().minutes()))
                        .divide(BigDecimal.valueOf(60), 0, rounding)
                        .longValueExact();
    }

    /** Those of one account's bids that its credit limit drops. */
    List<Ask> overLimit(List<Ask> book, long fundsCents) {
        List<Ask> kept = new ArrayList<>(book);
        while (exposureCents(kept) > fundsCents) {
            kept.remove(kept.reversed().stream()
                    .min(Comparator.comparingLong(Ask::cents))
                    .orElseThrow());
        }
        return book.stream().filter(ask -> !kept.contains(ask)).toList();
    }

    /** Takes the lot's valid bids at or above its reserve. */
    LotResult.Cleared clear(int lot, int offeredMw, long reserveCents, List<Ask> asks) {
        long askedMw = mwFrom(0, asks);
        long priceCents = askedMw <= offeredMw
                ? reserveCents
                : asks.stream()
                        .mapToLong(Ask::cents)
                        .filter(cents -> mwFrom(cents, asks) >= offeredMw)
                        .max()
                        .orElseThrow();
        asks.forEach(ask -> filledMw.put(ask.copy, ask.cents() > priceCents ? ask.mw() : 0));
        List<Ask> tied = asks.stream().filter(ask -> ask.cents() == priceCents).toList();
        for (List<Ask> round = next(tied);
                !round.isEmpty() && wonMw(asks) + round.size() <= offeredMw;
                round = next(tied)) {
            round.forEach(ask -> filledMw.merge(ask.copy, 1, Integer::sum));
        }
        asks.stream().map(Ask::account).distinct().forEach(account -> {
            int mw = wonMw(
                    asks.stream().filter(ask -> ask.account.equals(account)).toList());
            chargedCents.merge(account, cents(lot, priceCents, mw, RoundingMode.HALF_UP), Long::sum);
        });
        if (wonMw(asks) == 0) {
            return new LotResult.Cleared(askedMw, 0, Optional.empty(), List.of());
        }
        List<Integer> marginMw = IntStream.range(0, shards)
                .mapToObj(shard -> wonMw(tied.stream()
                        .filter(ask -> ask.copy.bid().shard() == shard)
                        .toList()))
                .toList();
        return new LotResult.Cleared(askedMw, wonMw(asks), Optional.of(new Money(priceCents)), marginMw);
    }

    int filledMw(NaiveTally.Copy copy) {
        return filledMw.getOrDefault(copy, 0);
    }

    /** By account, for the lots cleared so far. */
    Map<String, Long> chargedCents() {
        return chargedCents;
    }

    /** Those that each get the next MW, if there is one for all of them. */
    private List<Ask> next(List<Ask> tied) {
        Set<String> served = new HashSet<>();
        return tied.stream()
                .filter(ask -> filledMw(ask.copy) < ask.mw() && served.add(ask.account))
                .limit(listing.market().ties() == Ties.EQUAL ? tied.size() : 1)
                .toList();
    }

    private long exposureCents(List<Ask> book) {
        long sum = 0;
        for (int lot : book.stream().map(Ask::lot).distinct().toList()) {
            List<Ask> curve = book.stream().filter(ask -> ask.lot() == lot).toList();
            sum += curve.stream()
                    .mapToLong(ask -> cents(lot, ask.cents(), mwFrom(ask.cents(), curve), RoundingMode.CEILING))
                    .max()
                    .orElseThrow();
        }
        return sum;
    }

    private int wonMw(List<Ask> asks) {
        return asks.stream().mapToInt(ask -> filledMw(ask.copy)).sum();
    }

    private static long mwFrom(long priceCents, List<Ask> asks) {
        return asks.stream()
                .filter(ask -> ask.cents() >= priceCents)
                .mapToLong(Ask::mw)
                .sum();
    }
}
