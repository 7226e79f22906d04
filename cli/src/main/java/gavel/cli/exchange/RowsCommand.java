package gavel.cli.exchange;

import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.LotColumns;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.read.LotRows;
import gavel.client.read.WholeDay;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.Curtailment;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.RevealedRow;
import gavel.sheet.Report;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "rows",
        description =
                "Export every lot's verified rows as CSV, with what each won and what it is charged. Only a confidential auction needs the key.",
        footer = "  gavel exchange rows --auction 2027-03-01 --out rows.csv")
final class RowsCommand extends ExchangeAction {
    record Exported(Digest auction, int lots, long rows) {}

    private record Line(LotRows of, RevealedRow row, Money charged, Curtailment.Rest rest) {}

    @Mixin
    private AuctionOption which;

    @Mixin
    private TableOptions table;

    @Override
    protected Exit run(Client client) {
        table.requireRoomForLongTable(this);
        AuctionInfo auction = which.closed(client);
        WholeDay day = new WholeDay(client, auction.id(), this::key);
        Report<Line> report = columns(auction.capacity()).exportOf(auction.id());
        Exported exported = new Exported(
                auction.id(),
                auction.lots(),
                day.result().lots().stream().mapToLong(LotResult::rows).sum());
        try (ProgressBar bar = progress("Verifying rows", exported.rows())) {
            table.writeLong(this, Stream.concat(Stream.of(report.csv(List.of())), day.eachLot(lot -> {
                bar.stepBy(lot.rows().size());
                return report.csvRows(lines(lot, auction.capacity()));
            })));
        }
        print(
                exported,
                _ -> note("%s: wrote %s of %s."
                        .formatted(
                                auction.name(),
                                Words.count(exported.rows(), "row"),
                                Words.count(exported.lots(), "lot"))));
        return Exit.OK;
    }

    private static List<Line> lines(LotRows lot, Capacity capacity) {
        List<Curtailment.Rest> rests = lot.rests(capacity);
        List<Money> charges = lot.charges();
        return IntStream.range(0, charges.size())
                .mapToObj(i -> new Line(lot, lot.rows().get(i), charges.get(i), rests.get(i)))
                .toList();
    }

    private static Report<Line> columns(Capacity capacity) {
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
