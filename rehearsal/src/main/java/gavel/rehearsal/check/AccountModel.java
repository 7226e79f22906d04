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
    private final Map<Integer, Status> statuses = new HashMap<>();
    private final Map<Integer, Long> depositsTaken = new HashMap<>();
    private final Set<Integer> withdrawn = new HashSet<>();
    private long left;

    AccountModel(long funds, List<BidRow> inOrder) {
        left = funds;
        inOrder.forEach(bid -> statuses.put(bid.row(), judge(bid)));
    }

    /** {@code LOST} for any bid that competes for its lot. */
    Status status(BidRow bid) {
        Status status = Objects.requireNonNull(statuses.get(bid.row()));
        boolean funded = status != Status.BAD_SIGNATURE && status != Status.UNFUNDED;
        return funded && withdrawn.contains(bid.row()) ? Status.WITHDRAWN : status;
    }

    private Status judge(BidRow bid) {
        if (bid.flaw() == Flaw.BAD_SIGNATURE) {
            return Status.BAD_SIGNATURE;
        }
        if (bid.kind() == Kind.WITHDRAW) {
            withdraw(bid.target());
            return Status.WITHDRAWN;
        }
        long freed = depositsTaken.getOrDefault(bid.target(), 0L);
        if (bid.deposit() > left + freed) {
            return Status.UNFUNDED;
        }
        if (bid.kind() == Kind.REPLACE) {
            withdraw(bid.target());
        }
        if (!withdrawn.contains(bid.row())) {
            left -= bid.deposit();
            depositsTaken.put(bid.row(), bid.deposit());
        }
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
