package gavel.client.trader;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What an account has won on one lot, from the verified result.
 *
 * @param price a divisible lot's clearing price for each MWh, or else the winning amount
 * @param askedMw by all of the account's valid bids there. Like {@code wonMw}, it is 0 on a lot that is sold whole
 * @param charge what settlement takes for the lot. It is rounded once, so the bids have no charges of their own
 * @param bids those that won, dearest first
 */
public record Award(Listing.Lot lot, Money price, long askedMw, int wonMw, Money charge, List<Part> bids) {
    /**
     * One winning bid.
     *
     * @param reference empty also if only another folder has the text
     */
    public record Part(
            Digest slot, Money amount, Optional<Integer> quantity, Optional<Integer> filled, String reference) {}

    /** @param own the account's bids, which on a divisible lot must all have their rows */
    static List<Award> of(String account, Listing listing, List<LotResult> results, List<OwnBid> own) {
        Map<String, List<OwnBid>> byLot = own.stream().collect(Collectors.groupingBy(OwnBid::lot));
        List<Award> awards = new ArrayList<>();
        for (int position = 0; position < results.size(); position++) {
            Listing.Lot lot = listing.lots().get(position);
            LotResult result = results.get(position);
            List<OwnBid> bids = byLot.getOrDefault(lot.name(), List.of());
            (lot.isDivisible()
                            ? result.price().flatMap(price -> share(lot, price, bids))
                            : result.winner()
                                    .filter(offer -> offer.account().equals(account))
                                    .map(offer -> whole(lot, offer, bids)))
                    .ifPresent(awards::add);
        }
        return awards;
    }

    private static Award whole(Listing.Lot lot, Offer offer, List<OwnBid> bids) {
        String reference = bids.stream()
                .filter(bid -> bid.slot().equals(offer.slot()))
                .map(OwnBid::reference)
                .findFirst()
                .orElse("");
        Part bid = new Part(offer.slot(), offer.amount(), Optional.empty(), Optional.empty(), reference);
        return new Award(lot, offer.amount(), 0, 0, offer.amount(), List.of(bid));
    }

    private static Optional<Award> share(Listing.Lot lot, Money price, List<OwnBid> bids) {
        List<Part> valid = bids.stream()
                .filter(bid -> bid.status()
                        .filter(status -> status == Status.WON || status == Status.LOST)
                        .isPresent())
                .map(bid ->
                        new Part(bid.slot(), bid.amount().orElseThrow(), bid.quantity(), bid.filled(), bid.reference()))
                .sorted(Comparator.comparing(Part::amount).reversed())
                .toList();
        long askedMw =
                valid.stream().mapToLong(bid -> bid.quantity().orElseThrow()).sum();
        int wonMw = valid.stream().mapToInt(bid -> bid.filled().orElseThrow()).sum();
        Money charge = new Money(lot.delivery().orElseThrow().chargeCents(price.cents(), wonMw));
        List<Part> won =
                valid.stream().filter(bid -> bid.filled().orElseThrow() > 0).toList();
        return Optional.of(new Award(lot, price, askedMw, wonMw, charge, won)).filter(_ -> wonMw > 0);
    }
}
