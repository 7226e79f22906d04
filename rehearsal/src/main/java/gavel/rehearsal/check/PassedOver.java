package gavel.rehearsal.check;

import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.workload.BidRow;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Finds the good bids that do not count although the cluster was taking bids well after they were sent. A later bid is
 * the witness to that, so a day is not failed for bids that no working quorum had the time to take.
 */
final class PassedOver {
    /** The witness was sent so much later, and the quorum then lasted so long again before the close. */
    private static final long MARGIN_US = 1_000_000;

    private PassedOver() {}

    static void check(
            Slice slice, List<HistoryRow> history, List<Traced> revealed, Timeline timeline, Breaches breaches) {
        OptionalLong witnessSentUs = revealed.stream()
                .filter(traced -> {
                    long takenUs = Math.max(
                            traced.revealed().stampUs(), traced.history().sentUs());
                    return timeline.tookBids(takenUs / 1000, (takenUs + MARGIN_US) / 1000);
                })
                .mapToLong(traced -> traced.history().sentUs())
                .max();
        if (witnessSentUs.isEmpty()) {
            return;
        }
        BitSet counted = new BitSet();
        revealed.forEach(traced -> counted.set(traced.bid().row()));
        BitSet overdrawn = slice.overdrawn();
        for (int i = 0; i < history.size(); i++) {
            BidRow bid = slice.bids().get(i);
            HistoryRow row = history.get(i);
            if (bid.ordinary()
                    && !overdrawn.get(bid.account())
                    && !counted.get(bid.row())
                    && !row.acknowledged()
                    && row.sentUs() + MARGIN_US <= witnessSentUs.getAsLong()) {
                breaches.add(
                        Promise.PROGRESS,
                        "row " + bid.row(),
                        "was passed over for later bids while a quorum was up. It was sent",
                        "%d ms before the close by a trader of kind %s, and ended %s at %d ms"
                                .formatted(
                                        -row.sentUs() / 1000,
                                        slice.account(bid).trader(),
                                        row.reason(),
                                        row.answeredUs() / 1000));
            }
        }
    }
}
