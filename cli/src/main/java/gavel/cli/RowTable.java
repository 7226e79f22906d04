package gavel.cli;

import gavel.client.read.LotRows;
import gavel.protocol.Money;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.Curtailment;
import gavel.protocol.tally.RevealedRow;
import gavel.sheet.Report;
import java.util.List;
import java.util.stream.IntStream;

/** An auction's rows with what each won and is charged, the same from the cluster and from an export. */
public final class RowTable {
    public record Line(LotRows of, RevealedRow row, Money charged, Curtailment.Rest rest) {}

    private RowTable() {}

    public static List<Line> lines(LotRows lot, Capacity capacity) {
        List<Curtailment.Rest> rests = lot.rests(capacity);
        List<Money> charges = lot.charges();
        return IntStream.range(0, charges.size())
                .mapToObj(i -> new Line(lot, lot.rows().get(i), charges.get(i), rests.get(i)))
                .toList();
    }

    public static Report<Line> columns(Capacity capacity) {
        Report<Line> report = new Report<Line>().column("lot", line -> line.row.lot());
        LotColumns.add(report, line -> line.of.lot());
        report.column("account", line -> line.row.account())
                .column("amount", line -> line.row.amount())
                .column("quantity", line -> line.row.megawatts().map(RevealedRow.Megawatts::quantity))
                .column("deposit", line -> line.row.deposit())
                .column("status", line -> line.row.status())
                .column("filled", line -> line.row.megawatts().map(RevealedRow.Megawatts::filled))
                .column("price", line -> line.of.result().price())
                .column("charged", Line::charged);
        if (!capacity.curtailed().isEmpty()) {
            report.column("left", line -> line.row.megawatts().map(_ -> line.rest.leftMw()))
                    .column("refunded", line -> line.rest.refund());
        }
        return report.column("stamp", line -> Words.stamp(line.row.rank().stampNs()))
                .column("slot", line -> line.row.slot())
                .column("order", line -> line.row.rank())
                .column("replaces", line -> line.row.replaces());
    }
}
