package gavel.rehearsal.check;

import gavel.protocol.market.Collateral;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.LotRow;
import gavel.rehearsal.workload.TraderKind;
import gavel.rehearsal.workload.Workload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Some of a day's accounts, with all of their bids.
 *
 * @param accounts positions in the workload's list
 * @param bids in row order
 */
public record Slice(Workload workload, BitSet accounts, List<BidRow> bids) {
    public static Slice whole(Workload workload) {
        BitSet all = new BitSet();
        all.set(0, workload.accounts().size());
        return new Slice(workload, all, workload.bids().where(_ -> true));
    }

    /** Those of its accounts that are greedy. */
    public IntStream greedy() {
        return accounts.stream()
                .filter(account -> workload.accounts().get(account).isGreedy());
    }

    public AccountRow account(BidRow bid) {
        return workload.accounts().get(bid.account());
    }

    public LotRow lot(BidRow bid) {
        return workload.lots().get(bid.lot());
    }

    /**
     * Who sends each row. No trader would send a flawed one, one that its deposit does not cover, or a part of a set. So
     * those go raw, and with them the other rows of their lines.
     */
    public Function<BidRow, TraderKind> senders() {
        boolean hasLimit = workload.day().market().collateral() == Collateral.LIMIT;
        Set<BidRow.LineId> raw = bids.stream()
                .filter(bid -> account(bid).trader() != TraderKind.NONE)
                .filter(bid -> bid.flaw() != BidRow.Flaw.NONE
                        || bid.inSet()
                        || (!hasLimit && !AccountModel.isCovered(lot(bid), bid)))
                .map(BidRow::lineId)
                .collect(Collectors.toSet());
        return bid -> {
            TraderKind kind =
                    raw.contains(bid.lineId()) ? TraderKind.NONE : account(bid).trader();
            // A process does not say which entry its withdrawal is.
            return kind == TraderKind.PROCESS && bid.withdraws() ? TraderKind.COMMAND : kind;
        };
    }

    /** The accounts whose well-signed rows can together ask for more than their funds. */
    BitSet overdrawn() {
        BitSet overdrawn = new BitSet();
        long[] needs = mostNeeded();
        accounts.stream()
                .filter(account ->
                        needs[account] > workload.accounts().get(account).funds())
                .forEach(overdrawn::set);
        return overdrawn;
    }

    /** For each account, the sum of the largest well-signed deposit of each of its lines. */
    long[] mostNeeded() {
        long[] needs = new long[workload.accounts().size()];
        Map<BidRow.LineId, Long> largest = new HashMap<>();
        for (BidRow bid : bids) {
            // Once past the funds the sum stops, so that it cannot overflow.
            if (bid.flaw() != BidRow.Flaw.BAD_SIGNATURE
                    && needs[bid.account()] <= account(bid).funds()) {
                needs[bid.account()] += Math.max(0, bid.deposit() - largest.getOrDefault(bid.lineId(), 0L));
                if (bid.line() != BidRow.OWN_LINE) {
                    largest.merge(bid.lineId(), bid.deposit(), Math::max);
                }
            }
        }
        return needs;
    }
}
