package gavel.cli.exchange;

import gavel.cli.Words;
import gavel.protocol.Money;
import gavel.protocol.ledger.Payout;
import gavel.sheet.Report;
import java.util.List;
import java.util.Optional;

/** What payouts have paid and have not, row by row. */
record PayoutReport(List<Line> lines) {
    /** While it waits, neither {@code paid} nor {@code unpaid} is known. */
    record Line(
            String reference,
            String account,
            String state,
            Money ordered,
            Optional<Money> paid,
            Optional<Money> unpaid) {
        static Line of(String reference, Payout.Row row) {
            String state = row.unpaid()
                    .map(rest -> rest.equals(Money.ZERO) ? PAID : SHORT)
                    .orElse(WAITING);
            return new Line(reference, row.account(), state, row.ordered(), row.paid(), row.unpaid());
        }
    }

    private static final String WAITING = "waiting";
    private static final String PAID = "paid";
    private static final String SHORT = "short";

    static PayoutReport of(List<Payout> payouts) {
        return new PayoutReport(payouts.stream()
                .flatMap(payout -> payout.rows().stream().map(row -> Line.of(payout.reference(), row)))
                .toList());
    }

    static Report<Line> columns() {
        return new Report<Line>()
                .column("reference", Line::reference)
                .column("account", Line::account)
                .column("state", Line::state)
                .column("ordered", Line::ordered)
                .column("paid", Line::paid)
                .column("unpaid", Line::unpaid);
    }

    List<Line> shortfalls() {
        return in(SHORT);
    }

    String summary() {
        if (lines.isEmpty()) {
            return "The ledger has no record of what was paid: 'gavel exchange accounts' has each account's total.";
        }
        String summary = "Paid so far: " + Words.sum(lines.stream().flatMap(line -> line.paid().stream())) + ".";
        if (!shortfalls().isEmpty()) {
            summary += " Not paid, because charges took the money first: %s. That will not be paid later."
                    .formatted(Words.sum(lines.stream().flatMap(line -> line.unpaid().stream())));
        }
        if (!in(WAITING).isEmpty()) {
            summary += " Waiting for auctions to end: %s. Send money only once 'gavel exchange payouts' shows it paid."
                    .formatted(Words.sum(in(WAITING).stream().map(Line::ordered)));
        }
        return summary;
    }

    private List<Line> in(String state) {
        return lines.stream().filter(line -> line.state().equals(state)).toList();
    }
}
