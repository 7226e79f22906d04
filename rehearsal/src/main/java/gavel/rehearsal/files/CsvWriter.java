package gavel.rehearsal.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.jspecify.annotations.Nullable;

/** Streams rows to a CSV file with a header. */
public final class CsvWriter implements AutoCloseable {
    private static final CSVFormat FORMAT =
            CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();

    private final CSVPrinter out;

    public CsvWriter(Path file, List<String> columns) throws IOException {
        out = FORMAT.print(Files.newBufferedWriter(file));
        row(columns.toArray());
    }

    public static <T> void write(Path file, List<String> columns, Iterable<T> values, BiConsumer<T, CsvWriter> line)
            throws IOException {
        try (CsvWriter out = new CsvWriter(file, columns)) {
            values.forEach(value -> line.accept(value, out));
        }
    }

    /** Null is an empty cell, and an enum constant is its word. */
    public void row(@Nullable Object... cells) {
        try {
            for (Object cell : cells) {
                out.print(cell instanceof Enum<?> word ? Spellings.of(word) : cell);
            }
            out.println();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
