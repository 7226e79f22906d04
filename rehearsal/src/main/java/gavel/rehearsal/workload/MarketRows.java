package gavel.rehearsal.workload;

import gavel.rehearsal.workload.BidRow.Flaw;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the quantities and the sets of a day's rows, given in order. */
final class MarketRows {
    private record Member(BidRow.SetId set, BidRow.LineId line) {}

    private final List<LotRow> lots;
    private final Map<BidRow.SetId, Integer> dueMs = new HashMap<>();

    /** Those of the sets that are due at {@link #nowMs}. */
    private Set<Member> members = new HashSet<>();

    private int nowMs;

    MarketRows(List<LotRow> lots) {
        this.lots = lots;
    }

    void check(BidRow bid) {
        require(
                bid,
                bid.withdraws() || lots.get(bid.lot()).isDivisible() == (bid.quantity() > 0),
                "a bid has a quantity exactly if its lot has one");
        if (bid.inSet()) {
            members = bid.atMs() == nowMs ? members : new HashSet<>();
            nowMs = bid.atMs();
            require(bid, dueMs.computeIfAbsent(bid.setId(), _ -> nowMs) == nowMs, "the rows of a set have one at_ms");
            require(
                    bid,
                    members.add(new Member(bid.setId(), bid.lineId())),
                    "the rows of a set are on different lines");
            require(
                    bid,
                    bid.flaw() != Flaw.COPIED && bid.flaw() != Flaw.UNOPENABLE,
                    "no copied or unopenable row is in a set");
        }
    }

    private static void require(BidRow bid, boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException("row " + bid.row() + " of bids.csv: " + rule);
        }
    }
}
