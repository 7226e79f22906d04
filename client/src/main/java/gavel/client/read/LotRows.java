package gavel.client.read;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.Curtailment;
import gavel.protocol.market.Delivery;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All that is public of one lot after the close.
 *
 * @param position its place in the listing
 * @param rows its whole revealed set, in rank order
 */
public record LotRows(int position, Listing.Lot lot, LotResult result, List<RevealedRow> rows) {
    /**
     * What each row costs. An account's charge on a divisible lot is rounded once, so each of its rows gets what it adds to
     * that charge, and they sum to it.
     */
    public List<Money> charges() {
        Map<String, Long> wonMw = new HashMap<>();
        List<Money> charges = new ArrayList<>();
        for (RevealedRow row : rows) {
            if (row.status() != Status.WON) {
                charges.add(Money.ZERO);
            } else if (lot.isDivisible()) {
                long filledMw = row.megawatts().orElseThrow().filled();
                long allMw = wonMw.merge(row.account(), filledMw, Long::sum);
                charges.add(charge(allMw).minus(charge(allMw - filledMw)));
            } else {
                charges.add(result.price().orElseThrow());
            }
        }
        return charges;
    }

    /** What each account that has won something pays. */
    public Map<String, Money> chargesByWinner() {
        List<Money> charges = charges();
        return IntStream.range(0, rows.size())
                .filter(i -> rows.get(i).status() == Status.WON)
                .boxed()
                .collect(Collectors.toMap(i -> rows.get(i).account(), charges::get, Money::plus));
    }

    /** What is left of each row's award. As with the charges, each row gets what it adds to its account's figures. */
    public List<Curtailment.Rest> rests(Capacity capacity) {
        Optional<Curtailment> cut = result.curtailment(lot, capacity.curtailedMw(position));
        Map<String, Integer> wonMw = cut.isPresent() ? wonMw() : Map.of();
        Map<String, Integer> soFarMw = new HashMap<>();
        List<Curtailment.Rest> rests = new ArrayList<>();
        for (RevealedRow row : rows) {
            int filledMw = row.megawatts().map(RevealedRow.Megawatts::filled).orElse(0);
            if (filledMw == 0 || cut.isEmpty()) {
                rests.add(new Curtailment.Rest(filledMw, Money.ZERO));
            } else {
                int beforeMw = soFarMw.merge(row.account(), filledMw, Integer::sum) - filledMw;
                rests.add(cut.get().ofBid(wonMw.getOrDefault(row.account(), 0), beforeMw, filledMw));
            }
        }
        return rests;
    }

    /** All that curtailments refund to each winner of a lot that they have cut. */
    public Map<String, Money> refundsByWinner(Capacity capacity) {
        return result.curtailment(lot, capacity.curtailedMw(position))
                .map(cut -> wonMw().entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, won -> cut.of(won.getValue()).refund())))
                .orElse(Map.of());
    }

    /** What each winner of a divisible lot has won. */
    public Map<String, Integer> wonMw() {
        return rows.stream()
                .filter(row -> row.status() == Status.WON)
                .collect(Collectors.toMap(
                        RevealedRow::account,
                        row -> row.megawatts().orElseThrow().filled(),
                        Integer::sum));
    }

    private Money charge(long mw) {
        Delivery delivery = lot.delivery().orElseThrow();
        return new Money(delivery.chargeCents(result.price().orElseThrow().cents(), mw));
    }
}
