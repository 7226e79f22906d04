package gavel.protocol.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The record of what each payout paid: all that wait, and the latest that have been made. One block can make any number,
 * so each also stays until the exchange has ordered {@link #MAX_MADE_ROWS} further rows. No more are kept for that than
 * could wait.
 */
final class Payouts {
    static final int MAX_MADE_ROWS = 100_000;

    /** @param keptUntil what {@code orderedRows} must reach before it is dropped */
    private record Made(Payout payout, long keptUntil) {}

    private final Accounts accounts;
    private final BooleanSupplier upgraded;
    private final Deque<Made> made = new ArrayDeque<>();

    /** Oldest first, which is also the order in which they fall due. */
    private final Deque<Payout> waiting = new ArrayDeque<>();

    private int madeRows;
    private long orderedRows;
    private int dropped;

    Payouts(Accounts accounts, BooleanSupplier upgraded) {
        this.accounts = accounts;
        this.upgraded = upgraded;
    }

    /** Oldest first. */
    List<Payout> all() {
        return Stream.concat(made.stream().map(Made::payout), waiting.stream()).toList();
    }

    int dropped() {
        return dropped;
    }

    Payout.Keeping keeping() {
        return new Payout.Keeping(
                dropped,
                made.stream()
                        .map(one -> Math.clamp(one.keptUntil() - orderedRows, 0, MAX_MADE_ROWS))
                        .toList());
    }

    /** Records an accepted order. Call it before the order changes the accounts. */
    void order(String reference, List<Instruction.Transfer> transfers, int fromAuction, boolean dueAtOnce) {
        Map<String, Integer> places = new HashMap<>();
        List<Payout.Row> rows = new ArrayList<>();
        for (Instruction.Transfer transfer : transfers) {
            String account = transfer.account();
            int earlierRows = places.merge(account, 1, Integer::sum) - 1;
            rows.add(new Payout.Row(
                    account,
                    transfer.amount(),
                    account(account).payoutsFrom(fromAuction) + earlierRows,
                    Optional.of(transfer.amount()).filter(_ -> dueAtOnce)));
        }
        orderedRows += rows.size();
        add(new Payout(reference, fromAuction, rows));
    }

    /** Makes the payouts that wait only for auctions below {@code firstUnsettled}, and records what each row got. */
    void payDue(int firstUnsettled) {
        while (!waiting.isEmpty() && waiting.getFirst().fromAuction() <= firstUnsettled) {
            Payout due = waiting.removeFirst();
            List<Payout.Row> rows = due.rows().stream()
                    .map(row -> new Payout.Row(
                            row.account(),
                            row.ordered(),
                            row.place(),
                            Optional.of(account(row.account()).covered(due.fromAuction(), row.place()))))
                    .toList();
            add(new Payout(due.reference(), due.fromAuction(), rows));
        }
        accounts.payDue(firstUnsettled);
    }

    void restore(List<Payout> payouts, Optional<Payout.Keeping> keeping) {
        made.clear();
        waiting.clear();
        madeRows = 0;
        dropped = keeping.map(Payout.Keeping::dropped).orElse(0);
        Iterator<Integer> rowsLeft =
                keeping.map(Payout.Keeping::rowsLeft).orElse(List.of()).iterator();
        payouts.forEach(payout -> keep(payout, rowsLeft.hasNext() ? rowsLeft.next() : 0));
    }

    private void add(Payout payout) {
        keep(payout, upgraded.getAsBoolean() ? MAX_MADE_ROWS : 0);
        while (madeRows > MAX_MADE_ROWS && made.getFirst().keptUntil() <= orderedRows) {
            madeRows -= made.removeFirst().payout().rows().size();
            dropped += upgraded.getAsBoolean() ? 1 : 0;
        }
    }

    private void keep(Payout payout, int rowsLeft) {
        if (payout.waits()) {
            waiting.add(payout);
        } else {
            made.add(new Made(payout, orderedRows + rowsLeft));
            madeRows += payout.rows().size();
        }
    }

    private Account account(String name) {
        return accounts.named(name).orElseThrow();
    }
}
