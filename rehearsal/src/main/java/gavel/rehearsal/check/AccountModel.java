package gavel.rehearsal.check;

import gavel.rehearsal.record.RevealedRow.Status;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.BidRow.Flaw;
import gavel.rehearsal.workload.BidRow.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The rules for one account's revealed rows, as plainly as they can be put. It knows amounts from the workload. */
final class AccountModel {
    private final Set<Integer> wellSigned = new HashSet<>();
    private final Map<Integer, Status> statuses = new HashMap<>();
    private final Map<Integer, Long> depositsTaken = new HashMap<>();
    private final Set<Integer> withdrawn = new HashSet<>();
    private long left;

    AccountModel(long funds, List<BidRow> inOrder) {
        left = funds;
        inOrder.stream().filter(bid -> bid.flaw() != Flaw.BAD_SIGNATURE).forEach(bid -> wellSigned.add(bid.row()));
        inOrder.forEach(bid -> statuses.put(bid.row(), judge(bid)));
    }

    /** {@code LOST} for any bid that competes for its lot. */
    Status status(BidRow bid) {
        return wellSigned.contains(bid.row()) && withdrawn.contains(bid.row())
                ? Status.WITHDRAWN
                : Objects.requireNonNull(statuses.get(bid.row()));
    }

    private Status judge(BidRow bid) {
        if (!wellSigned.contains(bid.row())) {
            return Status.BAD_SIGNATURE;
        }
        if (bid.kind() != Kind.BID && withdrawn.contains(bid.target())) {
            return Status.VOID;
        }
        if (bid.kind() == Kind.WITHDRAW) {
            withdraw(bid.target());
            return wellSigned.contains(bid.target()) ? Status.APPLIED : Status.VOID;
        }
        long deposit = withdrawn.contains(bid.row()) ? 0 : bid.deposit();
        if (deposit > left + depositsTaken.getOrDefault(bid.target(), 0L)) {
            return Status.UNFUNDED;
        }
        if (bid.kind() == Kind.REPLACE) {
            withdraw(bid.target());
        }
        left -= deposit;
        depositsTaken.put(bid.row(), deposit);
        if (!bid.ordinary()) {
            return Status.UNOPENABLE;
        }
        return bid.amount() > bid.deposit() ? Status.OVER_DEPOSIT : Status.LOST;
    }

    private void withdraw(int row) {
        withdrawn.add(row);
        left += depositsTaken.getOrDefault(row, 0L);
        depositsTaken.remove(row);
    }
}
