package gavel.rehearsal.check;

import gavel.protocol.market.Collateral;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.rehearsal.record.RevealedRow.Status;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.BidRow.Flaw;
import gavel.rehearsal.workload.LotRow;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The rules for one account's revealed rows, as plainly as they can be put. It knows amounts from the workload. */
final class AccountModel {
    /** Each line's well-signed rows, from the highest revision down. */
    private final Map<BidRow.LineId, List<Traced>> lines;

    private final Map<Integer, Status> statuses = new HashMap<>();
    private final Set<BidRow.SetId> incomplete = new HashSet<>();
    private final Slice slice;
    private final boolean hasLimit;
    private long left;

    /** {@code setSizes} has how many rows the workload gives each set. */
    AccountModel(Slice slice, Map<BidRow.SetId, Long> setSizes, long funds, List<Traced> inOrder) {
        this.slice = slice;
        hasLimit = slice.workload().day().market().collateral() == Collateral.LIMIT;
        left = funds;
        inOrder.stream()
                .filter(traced -> traced.bid().inSet())
                .collect(Collectors.groupingBy(traced -> traced.bid().setId()))
                .forEach((set, rows) -> {
                    if (rows.size() < setSizes.getOrDefault(set, 0L)
                            || !rows.stream().allMatch(AccountModel::isCommitted)) {
                        incomplete.add(set);
                    }
                });
        lines = inOrder.stream()
                .filter(traced -> traced.bid().flaw() != Flaw.BAD_SIGNATURE
                        && !incomplete.contains(traced.bid().setId()))
                .sorted(Comparator.comparingInt(traced -> -traced.bid().row()))
                .collect(Collectors.groupingBy(traced -> traced.bid().lineId()));
        inOrder.forEach(traced -> statuses.put(traced.bid().row(), judge(traced.bid())));
        if (hasLimit) {
            applyLimit(inOrder.stream()
                    .map(Traced::bid)
                    .filter(bid -> status(bid) == Status.LOST)
                    .toList());
        }
    }

    /** What so many MW cost at this price. On a lot that is sold whole, that is the price. */
    static BigDecimal cost(LotRow lot, long price, long mw, RoundingMode rounding) {
        BigDecimal amount = BigDecimal.valueOf(price);
        return lot.isDivisible()
                ? amount.multiply(BigDecimal.valueOf(mw * lot.minutes())).divide(BigDecimal.valueOf(60), 0, rounding)
                : amount;
    }

    static boolean isCovered(LotRow lot, BidRow bid) {
        return cost(lot, bid.amount(), bid.quantity(), RoundingMode.CEILING)
                        .compareTo(BigDecimal.valueOf(bid.deposit()))
                <= 0;
    }

    /** A commit has no row, so only where the client never learnt its fate is the revealed set taken at its word. */
    private static boolean isCommitted(Traced row) {
        return row.bid().ordinary()
                && (row.history().answer() == Answer.UNKNOWN
                        ? row.revealed().status() != Status.INCOMPLETE
                        : row.history().acknowledged());
    }

    /** A further bid never lowers an exposure, so the bids that stay are the dearest that fit. */
    private void applyLimit(List<BidRow> valid) {
        Map<BidRow, String> ties = valid.stream().collect(Collectors.toMap(bid -> bid, this::tieOrder));
        Map<Integer, Long> mws = new HashMap<>();
        Map<Integer, BigDecimal> exposures = new HashMap<>();
        BigDecimal total = BigDecimal.ZERO;
        for (BidRow bid : valid.stream()
                .sorted(Comparator.comparingLong(BidRow::amount)
                        .reversed()
                        .thenComparing(one -> ties.getOrDefault(one, "")))
                .toList()) {
            BigDecimal before = exposures.getOrDefault(bid.lot(), BigDecimal.ZERO);
            long mw = mws.merge(bid.lot(), (long) bid.quantity(), Long::sum);
            BigDecimal after = before.max(cost(slice.lot(bid), bid.amount(), mw, RoundingMode.CEILING));
            exposures.put(bid.lot(), after);
            total = total.add(after).subtract(before);
            if (total.compareTo(BigDecimal.valueOf(left)) > 0) {
                statuses.put(bid.row(), Status.UNFUNDED);
            }
        }
    }

    /** {@code LOST} for any bid that competes for its lot. */
    Status status(BidRow bid) {
        return Objects.requireNonNull(statuses.get(bid.row()));
    }

    /** Where a bid that competes ranks in a tie: with the earliest row since its amount, quantity or deposit last changed. */
    String tieOrder(BidRow bid) {
        return line(bid).stream()
                .takeWhile(below -> below.bid().ordinary()
                        && below.bid().amount() == bid.amount()
                        && below.bid().quantity() == bid.quantity()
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
        if (incomplete.contains(bid.setId())) {
            return Status.INCOMPLETE;
        }
        boolean stands = line(bid).getFirst().bid().equals(bid);
        if (bid.withdraws()) {
            return stands ? Status.APPLIED : Status.VOID;
        }
        if (!stands) {
            return Status.WITHDRAWN;
        }
        if (hasLimit) {
            return bid.ordinary() ? Status.LOST : Status.UNOPENABLE;
        }
        if (bid.deposit() > left) {
            return Status.UNFUNDED;
        }
        left -= bid.deposit();
        if (!bid.ordinary()) {
            return Status.UNOPENABLE;
        }
        return isCovered(slice.lot(bid), bid) ? Status.LOST : Status.OVER_DEPOSIT;
    }
}
