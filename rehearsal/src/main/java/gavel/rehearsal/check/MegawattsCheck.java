package gavel.rehearsal.check;

import gavel.rehearsal.record.ResultRow.Megawatts;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.LotRow;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Gathers one slice's valid bids on the divisible lots. */
final class MegawattsCheck {
    private final Slice slice;
    private final ResultsCheck results;
    private final Map<LotRow, List<LotSums.Ask>> asks = new HashMap<>();

    MegawattsCheck(Slice slice, ResultsCheck results) {
        this.slice = slice;
        this.results = results;
    }

    /** Returns the MW that the published price gives the bid. At the margin, the merge judges what it was given. */
    int enter(Traced valid, String tieOrder) {
        BidRow bid = valid.bid();
        LotRow lot = slice.lot(bid);
        if (bid.amount() < lot.reserve()) {
            return 0;
        }
        Megawatts result = results.megawatts(lot.name());
        int filledMw = 0;
        if (result.sold() > 0 && bid.amount() >= result.price()) {
            filledMw = bid.amount() > result.price()
                    ? bid.quantity()
                    : Math.clamp(valid.revealed().filled(), 0, bid.quantity());
        }
        asks.computeIfAbsent(lot, _ -> new ArrayList<>())
                .add(new LotSums.Ask(bid.account(), bid.amount(), bid.quantity(), filledMw, tieOrder));
        return filledMw;
    }

    /** Adds to each account's charges. */
    void charge(long[] cents) {
        asks.forEach((lot, ofLot) -> ofLot.stream()
                .collect(Collectors.groupingBy(LotSums.Ask::account, Collectors.summingLong(LotSums.Ask::filledMw)))
                .forEach((account, mw) -> cents[account] += AccountModel.cost(
                                lot, results.megawatts(lot.name()).price(), mw, RoundingMode.HALF_UP)
                        .longValue()));
    }

    List<LotSums> sums() {
        return slice.workload().lots().stream()
                .filter(LotRow::isDivisible)
                .map(lot -> LotSums.of(
                        lot,
                        slice.workload().day().market().ties(),
                        results.megawatts(lot.name()),
                        asks.getOrDefault(lot, List.of())))
                .toList();
    }
}
