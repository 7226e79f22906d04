package gavel.cli;

import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.FileFormat;
import gavel.sheet.Report;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of a command whose result is a table. */
public final class TableOptions {
    /** Without it, Excel reads UTF-8 as the Windows code page. */
    public static final String BYTE_ORDER_MARK = "\uFEFF";

    private static final int SHOWN_SLOT_DIGITS = 12;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--csv", description = "Print the table as CSV.")
    private boolean csv;

    private @Nullable Path file;

    /** CSV under a workbook's name would not open in Excel, and might replace the workbook that was read. */
    @Option(names = "--out", paramLabel = "FILE", description = "Write the table to a CSV file for a spreadsheet.")
    void writeTo(@Nullable Path out) {
        if (out == null) {
            return;
        }
        try {
            // Now, and not once the command has acted.
            FileFormat.checkReplaceable(out, "table");
            for (Path name : List.of(out, DurableFiles.replaced(out))) {
                if (name.toString().matches("(?i).*\\.(xl[st][xmb]?|f?ods|ots|numbers)")) {
                    throw new ParameterException(
                            spec.commandLine(), "--out writes CSV, so " + name + " should end in .csv");
                }
            }
        } catch (IOException e) {
            throw new ParameterException(
                    spec.commandLine(), "--out needs an ordinary file, or a link to one: " + e.getMessage(), e);
        }
        file = out;
    }

    /** Whether the table is for a person at a terminal, and not for a program. */
    public boolean isText() {
        return !csv && file == null;
    }

    /** A slot in full, or at a terminal enough of it to name it by. */
    public String slot(Digest slot) {
        return isText() ? slot.toString().substring(0, SHOWN_SLOT_DIGITS) : slot.toString();
    }

    /** A table that may not fit in memory can only be CSV, so it needs a file or all of standard output. */
    public void requireRoomForLongTable(Action action) {
        if (file == null && (!csv || action.json())) {
            throw new IllegalArgumentException(
                    "give --out FILE, or --csv without --json: this table can have millions of rows");
        }
    }

    /** Writes such a table from its parts, which are CSV. A file appears whole or not at all. */
    public void writeLong(Action action, Stream<String> parts) {
        if (file == null) {
            parts.forEachOrdered(action.out()::print);
        } else {
            DurableFiles.writeSecret(
                    file,
                    Stream.concat(Stream.of(BYTE_ORDER_MARK), parts)
                            .map(part -> part.getBytes(StandardCharsets.UTF_8))
                            .iterator());
        }
    }

    /** Prints {@code value} under --json. The summary is for people, so it stays out of CSV. */
    public <T> void print(Action action, Object value, Report<T> report, List<T> rows, String summary) {
        if (file != null) {
            DurableFiles.writeSecret(file, (BYTE_ORDER_MARK + report.csv(rows)).getBytes(StandardCharsets.UTF_8));
        }
        action.print(value, out -> {
            if (isText() && !rows.isEmpty()) {
                report.text(rows, out);
            }
            if (csv) {
                out.print(report.csv(rows));
            } else if (!summary.isEmpty()) {
                out.println(summary);
            }
        });
        if (file != null) {
            action.note("Wrote " + Words.count(rows.size(), "row") + " to " + file + ".");
        }
    }
}
