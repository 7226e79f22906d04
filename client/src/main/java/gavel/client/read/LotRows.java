package gavel.client.read;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Delivery;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All that is public of one lot after the close.
 *
 * @param rows its whole revealed set, in rank order
 */
public record LotRows(Listing.Lot lot, LotResult result, List<RevealedRow> rows) {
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

    private Money charge(long mw) {
        Delivery delivery = lot.delivery().orElseThrow();
        return new Money(delivery.chargeCents(result.price().orElseThrow().cents(), mw));
    }
}
