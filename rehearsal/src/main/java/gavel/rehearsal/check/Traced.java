package gavel.rehearsal.check;

import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.RevealedRow;
import gavel.rehearsal.workload.BidRow;
import java.util.Comparator;

/** One row followed from the workload through the history into the revealed set. */
record Traced(BidRow bid, HistoryRow history, RevealedRow revealed) {
    static final Comparator<Traced> IN_ORDER = Comparator.comparing(traced -> traced.revealed.order());

    @Override
    public String toString() {
        return "row " + bid.row();
    }
}
