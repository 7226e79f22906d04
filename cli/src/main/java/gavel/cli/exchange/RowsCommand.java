package gavel.cli.exchange;

import gavel.cli.AuctionOption;
import gavel.cli.Exit;
import gavel.cli.RowTable;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.read.WholeDay;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.LotResult;
import gavel.sheet.Report;
import gavel.wire.Digest;
import java.util.List;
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

    @Mixin
    private AuctionOption which;

    @Mixin
    private TableOptions table;

    @Override
    protected Exit run(Client client) {
        table.requireRoomForLongTable(this);
        AuctionInfo auction = which.closed(client);
        WholeDay day = new WholeDay(client, auction.id(), this::key);
        Report<RowTable.Line> report = RowTable.columns(auction.capacity()).exportOf(auction.id());
        Exported exported = new Exported(
                auction.id(),
                auction.lots(),
                day.result().lots().stream().mapToLong(LotResult::rows).sum());
        try (ProgressBar bar = progress("Verifying rows", exported.rows())) {
            table.writeLong(this, Stream.concat(Stream.of(report.csv(List.of())), day.eachLot(lot -> {
                bar.stepBy(lot.rows().size());
                return report.csvRows(RowTable.lines(lot, auction.capacity()));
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
}
