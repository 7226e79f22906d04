package gavel.rehearsal.traders;

import gavel.rehearsal.check.Slice;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.rehearsal.record.RevealedRow;
import gavel.rehearsal.workload.BidRow;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Settles, from the revealed set, the instructions that their traders were left in doubt about. */
public final class Doubts {
    private Doubts() {}

    /** {@code history} has a line for each of the slice's rows, and {@code resultUs} is when the result was known. */
    public static List<HistoryRow> settled(
            Slice slice, List<HistoryRow> history, List<RevealedRow> revealed, long resultUs) {
        Set<Digest> named = history.stream().map(HistoryRow::slot).collect(Collectors.toSet());
        Set<Digest> inDoubt = history.stream()
                .filter(row -> row.answer() == Answer.UNKNOWN)
                .map(HistoryRow::slot)
                .collect(Collectors.toSet());
        Map<Digest, RevealedRow> bySlot = revealed.stream()
                .filter(row -> inDoubt.contains(row.slot()))
                .collect(Collectors.toMap(RevealedRow::slot, row -> row, (first, _) -> first));
        Map<String, List<RevealedRow>> unnamed = revealed.stream()
                .filter(row -> !named.contains(row.slot()))
                .sorted(Comparator.comparing(RevealedRow::order))
                .collect(Collectors.groupingBy(RevealedRow::account, Collectors.toCollection(ArrayList::new)));
        Set<Digest> counted = revealed.stream().map(RevealedRow::slot).collect(Collectors.toSet());
        Set<BidRow.LineId> withdrawn = new HashSet<>();
        List<HistoryRow> settled = new ArrayList<>(history);
        for (int i = 0; i < history.size(); i++) {
            HistoryRow row = history.get(i);
            BidRow bid = slice.bids().get(i);
            if (row.answer() == Answer.UNKNOWN) {
                Optional<RevealedRow> found = row.slot().equals(Digest.ZERO)
                        ? take(unnamed.getOrDefault(slice.account(bid).name(), List.of()), slice, bid)
                        : Optional.ofNullable(bySlot.get(row.slot()));
                settled.set(
                        i,
                        found.map(it -> new HistoryRow(
                                        row.row(),
                                        it.slot(),
                                        row.sentUs(),
                                        resultUs,
                                        Answer.ACKNOWLEDGED,
                                        HistoryRow.FROM_RESULT,
                                        it.stampUs(),
                                        it.order()))
                                .orElse(new HistoryRow(
                                        row.row(),
                                        row.slot(),
                                        row.sentUs(),
                                        resultUs,
                                        Answer.REFUSED,
                                        "excluded",
                                        0,
                                        "")));
            } else if (slice.account(bid).trader().isCold()
                    && row.acknowledged()
                    && !row.hasReceipt()
                    && !counted.contains(row.slot())
                    && row.answeredUs() >= 0
                    && bid.withdraws()
                    && withdrawn.contains(bid.lineId())) {
                // A repeated withdrawal that meets the close is done by the one before it. Any other needs its own row.
                settled.set(
                        i,
                        new HistoryRow(
                                row.row(),
                                Digest.ZERO,
                                row.sentUs(),
                                row.answeredUs(),
                                row.answer(),
                                HistoryRow.STOOD,
                                0,
                                ""));
            }
            if (counted.contains(settled.get(i).slot())) {
                var _ = bid.withdraws() ? withdrawn.add(bid.lineId()) : withdrawn.remove(bid.lineId());
            }
        }
        return settled;
    }

    /** For an instruction whose answer named no slot: the earliest of its account's other entries that says the same. */
    private static Optional<RevealedRow> take(List<RevealedRow> others, Slice slice, BidRow bid) {
        Optional<RevealedRow> found = others.stream()
                .filter(row -> row.lot().equals(slice.lot(bid).name())
                        && row.deposit() == bid.deposit()
                        && (row.amount() == bid.amount() || row.amount() == RevealedRow.UNOPENED))
                .findFirst();
        found.ifPresent(others::remove);
        return found;
    }
}
