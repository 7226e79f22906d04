package gavel.cli.audit;

import gavel.cli.RowTable;
import gavel.client.audit.SignedDay;
import gavel.protocol.market.Capacity;
import gavel.sheet.Report;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(
        name = "rows",
        description = "Write an export's bids as CSV or JSON, offline, with what each won and what it is charged.",
        footer = "  gavel audit rows monday-export --out rows.csv")
final class RowsCommand extends TableCommand<RowTable.Line> {
    @Override
    Report<RowTable.Line> columns(SignedDay day) {
        return RowTable.columns(day.capacity()).exportOf(day.id());
    }

    @Override
    Stream<List<RowTable.Line>> parts(SignedDay day) {
        Capacity capacity = day.capacity();
        return day.lots().map(lot -> RowTable.lines(lot, capacity));
    }
}
