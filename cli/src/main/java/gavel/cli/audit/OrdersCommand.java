package gavel.cli.audit;

import gavel.cli.Words;
import gavel.client.audit.SignedDay;
import gavel.protocol.ledger.Outcome;
import gavel.sheet.Report;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
        name = "orders",
        description = {
            "Write the exchange's orders in an export as CSV or JSON, offline, with who signed each and what became of it.",
            "An order has a row for each account or lot that it names."
        },
        footer = "  gavel audit orders monday-export --out orders.csv")
final class OrdersCommand extends TableCommand<OrdersCommand.Line> {
    record Line(SignedDay.Logged logged, String issued, String signers, OrderItems.Item item) {}

    @Override
    Report<Line> columns(SignedDay day) {
        Report<Line> report = new Report<Line>()
                .column("block", line -> line.logged.order().height())
                .column("issued", Line::issued)
                .column("order", line -> line.logged.order().kind())
                .column("outcome", line -> outcome(line.logged.outcome()))
                .column("why", line -> why(line.logged.outcome(), day))
                .column("signed_by", Line::signers);
        for (OrderItems.Field field : OrderItems.Field.values()) {
            report.column(field.heading(), line -> line.item.get(field));
        }
        return report.versioned();
    }

    @Override
    Stream<List<Line>> parts(SignedDay day) {
        OrderItems items = new OrderItems(day);
        return day.orders().stream().map(logged -> {
            String issued = Words.stamp(logged.order().issuedNs());
            String signers = AuditCommand.signers(logged.order());
            return items.of(logged.instruction())
                    .map(item -> new Line(logged, issued, signers, item))
                    .toList();
        });
    }

    private static String outcome(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Refused _ -> "refused";
            case Outcome.Crossed _ -> "crossed";
            default -> outcome.isRepeat() ? "repeated" : "applied";
        };
    }

    private static String why(Outcome outcome, SignedDay day) {
        return switch (outcome) {
            case Outcome.Refused refused -> refused.explanation();
            case Outcome.Crossed _ -> "another revocation named another key, so the account has none";
            case Outcome.Barred barred
            when !barred.missed().isEmpty() ->
                barred.missed().stream()
                        .map(auction -> day.name(auction).orElseGet(auction::toString))
                        .collect(Collectors.joining(", ", "too late for ", ""));
            default -> "";
        };
    }
}
