package gavel.rehearsal.files;

import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Streams rows to a CSV file with a header. */
public final class CsvWriter implements AutoCloseable {
    private static final CsvFactory FACTORY = CsvFactory.builder()
            .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .build();

    private final CsvGenerator out;

    public CsvWriter(Path file, List<String> columns) throws IOException {
        out = FACTORY.createGenerator(Files.newOutputStream(file));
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
            out.writeStartArray();
            for (Object cell : cells) {
                out.writeString(cell == null ? "" : cell instanceof Enum<?> word ? Words.of(word) : cell.toString());
            }
            out.writeEndArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
