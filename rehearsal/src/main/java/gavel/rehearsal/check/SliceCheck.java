package gavel.rehearsal.check;

import gavel.rehearsal.check.Findings.Contender;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.record.BalanceRow;
import gavel.rehearsal.record.DayRecord;
import gavel.rehearsal.record.HistoryRow;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.rehearsal.record.ResultRow.Sale;
import gavel.rehearsal.record.RevealedRow;
import gavel.rehearsal.record.RevealedRow.Status;
import gavel.rehearsal.workload.AccountRow;
import gavel.rehearsal.workload.BidRow;
import gavel.rehearsal.workload.BidRow.Flaw;
import gavel.rehearsal.workload.LotRow;
import gavel.rehearsal.workload.TraderKind;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks everything that can be told from one slice's rows, its part of the revealed set, and the results. */
public final class SliceCheck {
    private final Slice slice;
    private final DayRecord record;
    private final Timeline timeline;
    private final long clockErrorUs;
    private final Breaches breaches = Breaches.none();
    private final ResultsCheck results;
    private final Map<String, Contender> contenders = new TreeMap<>();
    private final MegawattsCheck megawatts;
    private final Map<BidRow.SetId, Long> setSizes;
    private final long[] charges;

    private SliceCheck(Slice slice, DayRecord record, Timeline timeline, long clockSlackMs) {
        this.slice = slice;
        this.record = record;
        this.timeline = timeline;
        clockErrorUs = (clockSlackMs + timeline.clockErrorMs()) * 1000;
        results = new ResultsCheck(slice.workload().lots(), record.results(), breaches);
        megawatts = new MegawattsCheck(slice, results);
        setSizes = slice.bids().stream()
                .filter(BidRow::inSet)
                .collect(Collectors.groupingBy(BidRow::setId, Collectors.counting()));
        charges = new long[slice.workload().accounts().size()];
    }

    /** {@code clockSlackMs} is how far the load generator's clock may be from an honest validator's. */
    public static Findings run(Slice slice, DayRecord record, Timeline timeline, int shards, long clockSlackMs) {
        return run(slice, record, Set.of(), timeline, shards, clockSlackMs);
    }

    /** The same, with the slots that greedy accounts got receipts for. The record does not have those. */
    public static Findings run(
            Slice slice, DayRecord record, Set<Digest> greedySlots, Timeline timeline, int shards, long clockSlackMs) {
        return new SliceCheck(slice, record, timeline, clockSlackMs).run(greedySlots, shards);
    }

    private Findings run(Set<Digest> greedySlots, int shards) {
        Map<TraderKind, Waits> waits = Map.of();
        List<Integer> rows = slice.bids().stream().map(BidRow::row).toList();
        if (record.history().stream().map(HistoryRow::row).toList().equals(rows)) {
            List<Traced> revealed = trace(greedySlots);
            revealed.sort(Traced.IN_ORDER);
            checkOrder(revealed, shards == 1 && timeline.liars().isEmpty());
            revealed.stream()
                    .collect(Collectors.groupingBy(traced -> traced.bid().account()))
                    .values()
                    .forEach(this::checkStatuses);
            megawatts.charge(charges);
            checkBalances();
            if (results.opened()) {
                TradersCheck.checkRepeats(slice, record.history(), revealed, breaches);
                TradersCheck.checkAwards(slice, record, charges, breaches);
            }
            PassedOver.check(slice, record.history(), revealed, timeline, breaches);
            waits = Waits.of(
                    slice,
                    record.history(),
                    timeline.calm() && slice.workload().accounts().stream().noneMatch(AccountRow::isGreedy));
        } else {
            breaches.add(Promise.COMPLETE, "the history", "does not have one line for each workload row, in order");
        }
        Map<String, Long> counts = new TreeMap<>(Map.of("bids", (long) rows.size()));
        record.history().forEach(row -> counts.merge(Spellings.of(row.answer()), 1L, Long::sum));
        record.revealed().forEach(row -> counts.merge(Spellings.of(row.status()), 1L, Long::sum));
        return new Findings(
                Findings.VERSION,
                breaches,
                results.digest(),
                results.opened(),
                results.soldLots(),
                List.copyOf(contenders.values()),
                megawatts.sums(),
                results.served(),
                counts,
                waits,
                TradersCheck.awardsSeen(record.awards()),
                record.effort());
    }

    /** Pairs each revealed row with the row that was sent. */
    private List<Traced> trace(Set<Digest> greedySlots) {
        Map<Digest, RevealedRow> bySlot = HashMap.newHashMap(record.revealed().size());
        for (RevealedRow row : record.revealed()) {
            if (bySlot.put(row.slot(), row) != null) {
                breaches.add(Promise.SAVED, "slot " + row.slot(), "is revealed twice");
            }
        }
        if (!results.opened() && !bySlot.isEmpty()) {
            breaches.add(Promise.SEALED, "the revealed set", "has rows although no result was served");
        }
        List<Traced> traced = new ArrayList<>();
        for (int i = 0; i < slice.bids().size(); i++) {
            BidRow bid = slice.bids().get(i);
            HistoryRow history = record.history().get(i);
            RevealedRow revealed = bySlot.remove(history.slot());
            if (history.hasReceipt()) {
                checkStamp(history, history.stampUs());
            }
            if (history.acknowledged()
                    && !history.reason().equals(HistoryRow.STOOD)
                    && revealed == null
                    && results.opened()) {
                breaches.add(Promise.SAVED, "row " + bid.row(), "was acknowledged and is not revealed");
            }
            if (revealed != null) {
                traced.add(new Traced(bid, history, revealed));
                checkRevealed(traced.getLast());
            }
        }
        checkUntraced(bySlot, greedySlots);
        return traced;
    }

    private void checkUntraced(Map<Digest, RevealedRow> bySlot, Set<Digest> greedySlots) {
        Set<String> unlisted = slice.greedy()
                .mapToObj(account -> slice.workload().accounts().get(account).name())
                .collect(Collectors.toCollection(HashSet::new));
        if (timeline.hasJunk()) {
            unlisted.add("");
        }
        bySlot.values().stream()
                .filter(row -> !unlisted.contains(row.account()))
                .forEach(row -> breaches.add(Promise.SAVED, "slot " + row.slot(), "is revealed and was never sent"));
        greedySlots.stream()
                .filter(slot -> results.opened() && !bySlot.containsKey(slot))
                .forEach(slot -> breaches.add(Promise.SAVED, "slot " + slot, "was acknowledged and is not revealed"));
    }

    private void checkStamp(HistoryRow history, long stampUs) {
        if (stampUs >= 0 || history.sentUs() >= clockErrorUs) {
            breaches.add(
                    Promise.CLOSED,
                    "row " + history.row(),
                    "counts, sent at",
                    history.sentUs() + " us and stamped " + stampUs);
        } else if (stampUs < history.sentUs() - clockErrorUs
                || (history.acknowledged() && stampUs > history.answeredUs() + clockErrorUs)) {
            breaches.add(Promise.ORDER, history, "has a stamp from outside its wait:", stampUs);
        }
    }

    private void checkRevealed(Traced traced) {
        BidRow bid = traced.bid();
        HistoryRow history = traced.history();
        RevealedRow revealed = traced.revealed();
        boolean mustOpen = Set.of(Status.WON, Status.LOST, Status.OVER_DEPOSIT).contains(revealed.status());
        // A copy must never open: it would give away the amount of the bid that it was taken from.
        boolean incomplete = revealed.status() == Status.INCOMPLETE;
        boolean mayOpen = !incomplete && !bid.withdraws() && bid.flaw() != Flaw.COPIED && bid.flaw() != Flaw.UNOPENABLE;
        boolean amountRight = revealed.amount() == RevealedRow.UNOPENED
                ? !mustOpen
                : mayOpen && revealed.amount() == bid.amount() && revealed.quantity() == bid.quantity();
        if (!amountRight
                || !revealed.lot().equals(slice.lot(bid).name())
                || !revealed.account().equals(slice.account(bid).name())
                || revealed.deposit() != bid.deposit()) {
            breaches.add(Promise.SAVED, traced, "is not revealed as it was sent:", revealed);
        }
        if (history.answer() == Answer.REFUSED
                && !incomplete
                && bid.flaw() != Flaw.BAD_SIGNATURE
                && bid.flaw() != Flaw.COPIED) {
            breaches.add(Promise.REFUSED, traced, "was refused (" + history.reason() + ") and is revealed");
        }
        if (!history.hasReceipt() || revealed.stampUs() != history.stampUs()) {
            checkStamp(history, revealed.stampUs());
        }
        if (history.hasReceipt()
                && (revealed.order().compareTo(history.order()) > 0 || revealed.stampUs() > history.stampUs())) {
            breaches.add(Promise.ORDER, traced, "ranks later than its receipt");
        }
    }

    private void checkOrder(List<Traced> inOrder, boolean followsRealTime) {
        Traced previous = null;
        Traced lastSent = null;
        for (Traced traced : inOrder) {
            if (previous != null
                    && (Traced.IN_ORDER.compare(previous, traced) == 0
                            || previous.revealed().stampUs() > traced.revealed().stampUs())) {
                breaches.add(
                        Promise.ORDER,
                        traced,
                        "has the same rank as, or a later rank and an earlier stamp than,",
                        previous);
            }
            HistoryRow history = traced.history();
            if (followsRealTime
                    && lastSent != null
                    && history.acknowledged()
                    && history.answeredUs() < lastSent.history().sentUs()) {
                breaches.add(Promise.ORDER, traced, "was answered before", lastSent + " was sent, and ranks after it");
            }
            if (lastSent == null || history.sentUs() > lastSent.history().sentUs()) {
                lastSent = traced;
            }
            previous = traced;
        }
    }

    private void checkStatuses(List<Traced> ofOneAccount) {
        AccountRow account = slice.account(ofOneAccount.getFirst().bid());
        AccountModel model = new AccountModel(slice, setSizes, account.funds(), ofOneAccount);
        for (Traced traced : ofOneAccount) {
            Status expected = model.status(traced.bid());
            if (slice.lot(traced.bid()).isDivisible()) {
                int filled = expected == Status.LOST ? megawatts.enter(traced, model.tieOrder(traced.bid())) : 0;
                expected = filled > 0 ? Status.WON : expected;
                if (traced.revealed().filled() != filled) {
                    breaches.add(
                            Promise.WINNER,
                            traced,
                            "has won the wrong MW:",
                            traced.revealed().filled() + " in place of " + filled);
                }
            } else if (expected == Status.LOST && compete(traced, model.tieOrder(traced.bid()))) {
                expected = Status.WON;
                charges[traced.bid().account()] += traced.bid().amount();
            }
            if (traced.revealed().status() != expected) {
                breaches.add(
                        Promise.STATUS,
                        traced,
                        "is " + Spellings.of(traced.revealed().status()) + " and should be " + Spellings.of(expected));
            }
        }
    }

    /** Enters a valid bid for its lot, and says whether the result names it. The merge judges whether it should. */
    private boolean compete(Traced traced, String tieOrder) {
        BidRow bid = traced.bid();
        LotRow lot = slice.lot(bid);
        Optional<Sale> sale = results.sale(lot.name());
        boolean named = sale.equals(
                Optional.of(new Sale(traced.history().slot(), slice.account(bid).name(), bid.amount())));
        if (bid.amount() >= Math.max(lot.reserve(), sale.map(Sale::price).orElse(0L))) {
            contenders.merge(
                    lot.name(), new Contender(lot.name(), bid.row(), bid.amount(), tieOrder, named), Contender::better);
        }
        return named;
    }

    private void checkBalances() {
        List<AccountRow> accounts = slice.workload().accounts();
        Map<String, BalanceRow> balances = new HashMap<>();
        record.balances().forEach(row -> balances.put(row.account(), row));
        long[] leastHeld = new long[accounts.size()];
        long[] mostHeld = new long[accounts.size()];
        if (!results.opened()) {
            boundHolds(leastHeld, mostHeld);
        }
        slice.accounts().stream().forEach(index -> {
            AccountRow account = accounts.get(index);
            BalanceRow balance = balances.get(account.name());
            if (balance == null) {
                breaches.add(Promise.COMPLETE, "account " + account.name(), "has no balance");
            } else if (balance.charged() != charges[index]
                    || balance.held() < leastHeld[index]
                    || balance.held() > mostHeld[index]
                    || balance.free() != account.funds() - balance.held() - balance.charged()) {
                breaches.add(
                        Promise.MONEY,
                        balance,
                        "should add up to",
                        "%d, with %d charged and %d to %d held"
                                .formatted(account.funds(), charges[index], leastHeld[index], mostHeld[index]));
            }
        });
    }

    /** While the lots are sealed, a line holds the deposit of its last row with a receipt, or of a later one. */
    private void boundHolds(long[] least, long[] most) {
        Map<BidRow.LineId, Long> leastOfLine = new HashMap<>();
        for (int i = 0; i < slice.bids().size(); i++) {
            BidRow bid = slice.bids().get(i);
            if (record.history().get(i).acknowledged()) {
                leastOfLine.put(bid.lineId(), bid.deposit());
            } else if (bid.flaw() != Flaw.BAD_SIGNATURE) {
                leastOfLine.computeIfPresent(bid.lineId(), (_, held) -> Math.min(held, bid.deposit()));
            }
        }
        BitSet overdrawn = slice.overdrawn();
        leastOfLine.forEach((line, held) -> least[line.account()] += overdrawn.get(line.account()) ? 0 : held);
        long[] needs = slice.mostNeeded();
        slice.accounts().stream()
                .forEach(account -> most[account] = Math.min(
                        needs[account], slice.workload().accounts().get(account).funds()));
    }
}
