package gavel.rehearsal.check;

import gavel.rehearsal.record.RevealedRow.Status;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.BidRow.Flaw;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The rules for one account's revealed rows, as plainly as they can be put. It knows amounts from the workload. */
final class AccountModel {
    /** Each line's well-signed rows, from the highest revision down. */
    private final Map<BidRow.LineId, List<Traced>> lines;

    private final Map<Integer, Status> statuses = new HashMap<>();
    private long left;

    AccountModel(long funds, List<Traced> inOrder) {
        left = funds;
        lines = inOrder.stream()
                .filter(traced -> traced.bid().flaw() != Flaw.BAD_SIGNATURE)
                .sorted(Comparator.comparingInt(traced -> -traced.bid().row()))
                .collect(Collectors.groupingBy(traced -> traced.bid().lineId()));
        inOrder.forEach(traced -> statuses.put(traced.bid().row(), judge(traced.bid())));
    }

    /** {@code LOST} for any bid that competes for its lot. */
    Status status(BidRow bid) {
        return Objects.requireNonNull(statuses.get(bid.row()));
    }

    /** Where a bid that competes ranks in a tie: with the earliest row since its amount or deposit last changed. */
    String tieOrder(BidRow bid) {
        return line(bid).stream()
                .takeWhile(below -> below.bid().ordinary()
                        && below.bid().amount() == bid.amount()
                        && below.bid().deposit() == bid.deposit())
                .min(Traced.IN_ORDER)
                .orElseThrow()
                .revealed()
                .order();
    }

    private List<Traced> line(BidRow bid) {
        return Objects.requireNonNull(lines.get(bid.lineId()));
    }

    private Status judge(BidRow bid) {
        if (bid.flaw() == Flaw.BAD_SIGNATURE) {
            return Status.BAD_SIGNATURE;
        }
        boolean stands = line(bid).getFirst().bid().equals(bid);
        if (bid.withdraws()) {
            return stands ? Status.APPLIED : Status.VOID;
        }
        if (!stands) {
            return Status.WITHDRAWN;
        }
        if (bid.deposit() > left) {
            return Status.UNFUNDED;
        }
        left -= bid.deposit();
        if (!bid.ordinary()) {
            return Status.UNOPENABLE;
        }
        return bid.amount() > bid.deposit() ? Status.OVER_DEPOSIT : Status.LOST;
    }
}
