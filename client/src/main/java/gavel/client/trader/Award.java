package gavel.client.trader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.Curtailment;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import gavel.protocol.tally.Win;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * What an account has won on one lot, from the verified result.
 *
 * @param price a divisible lot's clearing price for each MWh, or else the winning amount
 * @param askedMw by all of the account's valid bids there. Like {@code wonMw}, it is 0 on a lot that is sold whole
 * @param charge what settlement takes for the lot. It is rounded once, so the bids have no charges of their own
 * @param curtailed what is left of it, and what is refunded of the charge, if the exchange has cut the lot since
 * @param bids those that won, dearest first
 */
public record Award(
        Listing.Lot lot,
        Money price,
        long askedMw,
        int wonMw,
        Money charge,
        Optional<Curtailment.Rest> curtailed,
        List<Part> bids) {
    private static final Set<Status> VALID = Set.of(Status.WON, Status.LOST);

    /**
     * One winning bid.
     *
     * @param reference empty also if only another folder has the text
     */
    public record Part(
            Digest slot, Money amount, Optional<Integer> quantity, Optional<Integer> filled, String reference) {}

    public Money refund() {
        return curtailed.map(Curtailment.Rest::refund).orElse(Money.ZERO);
    }

    /**
     * The same awards after these curtailments.
     *
     * @param results reads those of the lots at some positions, in that order
     */
    static List<Award> curtailed(
            List<Award> awards, Listing listing, Capacity capacity, Function<List<Integer>, List<ProvedLot>> results) {
        if (capacity.curtailed().isEmpty()) {
            return awards;
        }
        Set<Listing.Lot> won = awards.stream().map(Award::lot).collect(toSet());
        List<Integer> cut = capacity.curtailed().stream()
                .map(Capacity.Level::lot)
                .filter(lot -> won.contains(listing.lots().get(lot)))
                .toList();
        Map<String, ProvedLot> byName =
                results.apply(cut).stream().collect(toMap(lot -> lot.result().lot(), lot -> lot));
        return awards.stream()
                .map(it -> new Award(
                        it.lot,
                        it.price,
                        it.askedMw,
                        it.wonMw,
                        it.charge,
                        Optional.ofNullable(byName.get(it.lot.name()))
                                .flatMap(lot -> lot.result().curtailment(it.lot, capacity.curtailedMw(lot.lot())))
                                .map(curtailment -> curtailment.of(it.wonMw)),
                        it.bids))
                .toList();
    }

    /** From what the account's shard has signed. The folder's bids give only the references. */
    static List<Award> of(Listing listing, List<Win> wins, List<OwnBid> stored) {
        Map<Digest, String> references = references(stored);
        return wins.stream()
                .map(win -> {
                    Listing.Lot lot = listing.lots().get(win.lot());
                    List<Part> won = win.bids().stream()
                            .map(bid -> new Part(
                                    bid.slot(),
                                    bid.amount(),
                                    Optional.of(bid.quantity()).filter(_ -> lot.isDivisible()),
                                    Optional.of(bid.filled()).filter(_ -> lot.isDivisible()),
                                    references.getOrDefault(bid.slot(), "")))
                            .toList();
                    return lot.isDivisible()
                            ? share(lot, win.price(), win.askedMw(), won)
                            : new Award(lot, win.price(), 0, 0, win.price(), Optional.empty(), won);
                })
                .toList();
    }

    /** @param own the account's bids, which on a divisible lot must all have their rows */
    static List<Award> of(String account, Listing listing, List<LotResult> results, List<OwnBid> own) {
        Map<String, List<Part>> valid = own.stream()
                .filter(bid -> bid.status().filter(VALID::contains).isPresent())
                .collect(groupingBy(
                        OwnBid::lot,
                        mapping(
                                bid -> new Part(
                                        bid.slot(),
                                        bid.amount().orElseThrow(),
                                        bid.quantity(),
                                        bid.filled(),
                                        bid.reference()),
                                toList())));
        return of(account, listing, results, valid, references(own));
    }

    /** The same from all of the account's rows. The folder's bids then give only the references. */
    static List<Award> of(
            String account, Listing listing, List<LotResult> results, List<RevealedRow> rows, List<OwnBid> stored) {
        Map<Digest, String> references = references(stored);
        Map<String, List<Part>> valid = rows.stream()
                .filter(row -> VALID.contains(row.status()))
                .collect(groupingBy(
                        RevealedRow::lot,
                        mapping(
                                row -> new Part(
                                        row.slot(),
                                        row.amount().orElseThrow(),
                                        row.megawatts().map(RevealedRow.Megawatts::quantity),
                                        row.megawatts().map(RevealedRow.Megawatts::filled),
                                        references.getOrDefault(row.slot(), "")),
                                toList())));
        return of(account, listing, results, valid, references);
    }

    private static Map<Digest, String> references(List<OwnBid> bids) {
        return bids.stream().collect(toMap(OwnBid::slot, OwnBid::reference, (first, _) -> first));
    }

    private static List<Award> of(
            String account,
            Listing listing,
            List<LotResult> results,
            Map<String, List<Part>> valid,
            Map<Digest, String> references) {
        List<Award> awards = new ArrayList<>();
        for (int position = 0; position < results.size(); position++) {
            Listing.Lot lot = listing.lots().get(position);
            LotResult result = results.get(position);
            List<Part> bids = valid.getOrDefault(lot.name(), List.of());
            (lot.isDivisible()
                            ? result.price().flatMap(price -> share(lot, price, bids))
                            : result.winner()
                                    .filter(offer -> offer.account().equals(account))
                                    .map(offer -> whole(lot, offer, references.getOrDefault(offer.slot(), ""))))
                    .ifPresent(awards::add);
        }
        return awards;
    }

    private static Award whole(Listing.Lot lot, Offer offer, String reference) {
        Part bid = new Part(offer.slot(), offer.amount(), Optional.empty(), Optional.empty(), reference);
        return new Award(lot, offer.amount(), 0, 0, offer.amount(), Optional.empty(), List.of(bid));
    }

    private static Optional<Award> share(Listing.Lot lot, Money price, List<Part> valid) {
        long askedMw =
                valid.stream().mapToLong(bid -> bid.quantity().orElseThrow()).sum();
        List<Part> won =
                valid.stream().filter(bid -> bid.filled().orElseThrow() > 0).toList();
        return won.isEmpty() ? Optional.empty() : Optional.of(share(lot, price, askedMw, won));
    }

    private static Award share(Listing.Lot lot, Money price, long askedMw, List<Part> won) {
        int wonMw = won.stream().mapToInt(bid -> bid.filled().orElseThrow()).sum();
        Money charge = new Money(lot.delivery().orElseThrow().chargeCents(price.cents(), wonMw));
        return new Award(
                lot,
                price,
                askedMw,
                wonMw,
                charge,
                Optional.empty(),
                won.stream()
                        .sorted(Comparator.comparing(Part::amount).reversed())
                        .toList());
    }
}
