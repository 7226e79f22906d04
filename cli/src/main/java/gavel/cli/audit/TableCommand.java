package gavel.cli.audit;

import gavel.cli.Action;
import gavel.cli.ClusterOption;
import gavel.cli.Exit;
import gavel.cli.TableOptions;
import gavel.cli.Words;
import gavel.client.audit.Export;
import gavel.client.audit.SignedDay;
import gavel.protocol.file.Json;
import gavel.sheet.Report;
import gavel.wire.Digest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Writes a table from an export, offline. It goes part by part, since it can have millions of rows. */
abstract class TableCommand<T> extends Action {
    record Written(Digest auction, long rows) {}

    @Parameters(paramLabel = "EXPORT", description = "The folder that 'gavel audit export' wrote.")
    private Path folder;

    @Mixin
    private TableOptions table;

    @Mixin
    private ClusterOption cluster;

    private final AtomicLong rows = new AtomicLong();

    abstract Report<T> columns(SignedDay day);

    /** It throws at once if they do not verify. */
    abstract Stream<List<T>> parts(SignedDay day);

    @Override
    protected final Exit run() {
        boolean isJson = json() && table.isText();
        if (!isJson) {
            table.requireRoomForLongTable(this);
        }
        SignedDay day = new SignedDay(cluster.read(), new Export(folder));
        Report<T> report = columns(day);
        Stream<List<T>> parts = parts(day).filter(part -> !part.isEmpty());
        if (isJson) {
            printJson(report, parts);
        } else {
            table.writeLong(this, Stream.concat(Stream.of(report.csv(List.of())), texts(parts, report::csvRows)));
            print(
                    new Written(day.id(), rows.get()),
                    _ -> note("Wrote %s that the validators signed. 'gavel audit' checks that the result is right."
                            .formatted(Words.count(rows.get(), "row"))));
        }
        return Exit.OK;
    }

    /** One array, with an object on each line. */
    private void printJson(Report<T> report, Stream<List<T>> parts) {
        out().print('[');
        String gap = "\n";
        Stream<String> texts = texts(
                parts,
                part -> part.stream()
                        .map(row -> new String(Json.encode(report.fields(row)), StandardCharsets.UTF_8))
                        .collect(Collectors.joining(",\n")));
        for (var each = texts.iterator(); each.hasNext(); gap = ",\n") {
            out().append(gap).append(each.next());
        }
        out().println("\n]");
    }

    private Stream<String> texts(Stream<List<T>> parts, Function<List<T>, String> text) {
        return parts.gather(Gatherers.mapConcurrent(Runtime.getRuntime().availableProcessors(), part -> {
            rows.addAndGet(part.size());
            return text.apply(part);
        }));
    }
}
