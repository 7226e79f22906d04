package gavel.rehearsal.check;

import gavel.rehearsal.record.RevealedRow.Status;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.BidRow.Flaw;
import gavel.rehearsal.workload.BidRow.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rules for one account's revealed rows, as plainly as they can be put. It knows amounts from the workload. */
final class AccountModel {
    private final Map<Integer, Status> statuses = new HashMap<>();

    /** By original row: the latest row that has been let in, which may be the original itself. */
    private final Map<Integer, BidRow> standing = new HashMap<>();

    /** By original row: the earliest well-signed bid, be it the original or a replacement. */
    private final Map<Integer, Integer> earliestBid = new HashMap<>();

    /** By row: its deposit, or the least of those of the higher revisions that rank after it. */
    private final Map<Integer, Long> taken = new HashMap<>();

    private long left;

    AccountModel(long funds, List<BidRow> inOrder) {
        left = funds;
        inOrder.stream()
                .filter(bid -> bid.flaw() != Flaw.BAD_SIGNATURE && bid.kind() != Kind.WITHDRAW)
                .forEach(bid -> earliestBid.merge(bid.original(), bid.row(), Math::min));
        Map<Integer, List<BidRow>> later = new HashMap<>();
        for (BidRow bid : inOrder.reversed()) {
            if (bid.flaw() != Flaw.BAD_SIGNATURE) {
                List<BidRow> family = later.computeIfAbsent(bid.original(), _ -> new ArrayList<>());
                family.add(bid);
                taken.put(
                        bid.row(),
                        family.stream()
                                .filter(other -> other.row() >= bid.row())
                                .mapToLong(BidRow::deposit)
                                .min()
                                .orElseThrow());
            }
        }
        inOrder.forEach(bid -> statuses.put(bid.row(), judge(bid)));
    }

    /** {@code LOST} for any bid that competes for its lot. */
    Status status(BidRow bid) {
        if (bid.flaw() != Flaw.BAD_SIGNATURE && isOverridden(bid)) {
            return bid.kind() == Kind.WITHDRAW ? Status.VOID : Status.WITHDRAWN;
        }
        return Objects.requireNonNull(statuses.get(bid.row()));
    }

    private long taken(BidRow bid) {
        return Objects.requireNonNull(taken.get(bid.row()));
    }

    private boolean isOverridden(BidRow bid) {
        return standing.getOrDefault(bid.original(), bid).row() > bid.row();
    }

    private Status judge(BidRow bid) {
        if (bid.flaw() == Flaw.BAD_SIGNATURE) {
            return Status.BAD_SIGNATURE;
        }
        if (isOverridden(bid)) {
            return Status.VOID;
        }
        BidRow old = standing.get(bid.original());
        long available = left + (old == null ? 0 : taken(old));
        if (taken(bid) > available) {
            return Status.UNFUNDED;
        }
        left = available - taken(bid);
        standing.put(bid.original(), bid);
        if (bid.kind() == Kind.WITHDRAW) {
            return earliestBid.getOrDefault(bid.original(), bid.row()) < bid.row() ? Status.APPLIED : Status.VOID;
        }
        if (!bid.ordinary()) {
            return Status.UNOPENABLE;
        }
        return bid.amount() > bid.deposit() ? Status.OVER_DEPOSIT : Status.LOST;
    }
}
