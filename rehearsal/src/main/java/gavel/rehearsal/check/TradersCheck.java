package gavel.rehearsal.check;

import gavel.rehearsal.record.AwardRow;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.RevealedRow;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.TraderKind;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** Holds what only a real trader is told to the revealed set: that a bid stood already, and its awards. */
final class TradersCheck {
    private TradersCheck() {}

    /** An instruction that needed no entry must say what the last revealed row of its line before it does. */
    static void checkRepeats(Slice slice, List<HistoryRow> history, List<Traced> revealed, Breaches breaches) {
        BitSet counted = new BitSet();
        revealed.forEach(traced -> counted.set(traced.bid().row()));
        Map<BidRow.LineId, BidRow> latest = new HashMap<>();
        for (int i = 0; i < history.size(); i++) {
            BidRow bid = slice.bids().get(i);
            if (history.get(i).reason().equals(HistoryRow.STOOD)) {
                BidRow last = latest.get(bid.lineId());
                if (last == null ? !bid.withdraws() : !last.saysTheSame(bid)) {
                    breaches.add(Promise.SAVED, "row " + bid.row(), "was said to stand already, and did not");
                }
            } else if (bid.line() != BidRow.OWN_LINE && counted.get(bid.row())) {
                latest.put(bid.lineId(), bid);
            }
        }
    }

    /** @param charges what each account owes, by the checker's own reckoning */
    static void checkAwards(Slice slice, DayRecord record, long[] charges, Breaches breaches) {
        Map<String, Set<Digest>> won = record.revealed().stream()
                .filter(row -> row.status() == RevealedRow.Status.WON)
                .collect(Collectors.groupingBy(
                        RevealedRow::account, Collectors.mapping(RevealedRow::slot, Collectors.toSet())));
        Map<String, AwardRow> told = new HashMap<>();
        record.awards().forEach(row -> told.put(row.account(), row));
        slice.accounts().stream().forEach(index -> {
            AccountRow account = slice.workload().accounts().get(index);
            AwardRow awards = told.get(account.name());
            if (awards == null) {
                if (account.trader() != TraderKind.NONE) {
                    breaches.add(Promise.PROGRESS, "account " + account.name(), "never got its verified awards");
                }
            } else if (awards.charge() != charges[index]
                    || !Set.copyOf(awards.slots()).equals(won.getOrDefault(account.name(), Set.of()))) {
                breaches.add(
                        Promise.WINNER, "account " + account.name(), "was told of other awards than it has:", awards);
            }
        });
    }

    static Spread awardsSeen(List<AwardRow> awards) {
        Histogram seen = Spread.histogram();
        awards.forEach(row -> seen.recordValue(Math.max(0, row.seenUs())));
        return Spread.of(seen);
    }
}
