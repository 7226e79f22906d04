package gavel.client.sheet;

import static java.util.Objects.requireNonNull;

import gavel.protocol.file.Presence;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.ReadableWorkbook;

/**
 * The table in a CSV or xlsx file: whatever follows the first row that names the required columns, in any order and
 * case. It is read whole or not at all.
 *
 * @param ignored the headings of the columns that were not asked for, in case one is a misspelling
 */
public record Sheet<T>(List<T> rows, List<String> ignored) {
    public static final int MAX_BYTES = 32 << 20;
    public static final int MAX_ROWS = 200_000;

    private static final int MAX_TITLE_ROWS = 100;
    private static final int SIGNATURE_BYTES = 8;
    private static final int HEADINGS_SHOWN = 8;

    private static final Pattern UNIT =
            Pattern.compile("( ?[(\\[]" + Decimals.EUROS + "[)\\]]|,? " + Decimals.EUROS + ")$");

    /**
     * What a kind of file has in it. The first required column says what each row is about.
     *
     * @param isTitle whether a line just above the header that reads so is a title all the same
     */
    public record Layout<T>(List<String> required, List<String> optional, Function<Row, T> read, Predicate<T> isTitle) {
        public Layout(List<String> required, List<String> optional, Function<Row, T> read) {
            this(required, optional, read, _ -> false);
        }

        /** Throws an IllegalArgumentException, which is {@link Mistakes} if rows are at fault. */
        public Sheet<T> read(Path file) {
            if (Presence.isFolder(file)) {
                throw new IllegalArgumentException(file + " is a folder");
            }
            try (InputStream in = Files.newInputStream(file)) {
                return read(file.toString(), in.readNBytes(MAX_BYTES + 1));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** The same for a file in memory. {@code source} names it in errors. */
        public Sheet<T> read(String source, byte[] file) {
            try {
                return table(source, grids(file), this);
            } catch (Mistakes mistakes) {
                throw mistakes;
            } catch (IllegalStateException e) {
                // The xlsx library's answer to a cell that holds a date as text, as strict workbooks do.
                throw new IllegalArgumentException(
                        source + " cannot be read (" + e.getMessage() + "): save it as an ordinary xlsx file or as CSV",
                        e);
            } catch (IOException | UncheckedIOException | ExcelReaderException | IllegalArgumentException e) {
                Throwable cause = e instanceof UncheckedIOException && e.getCause() != null ? e.getCause() : e;
                throw new IllegalArgumentException(source + " cannot be read: " + cause.getMessage(), e);
            }
        }

        private boolean reads(Row row) {
            try {
                var _ = read.apply(row);
                return true;
            } catch (IllegalArgumentException e) {
                return false;
            }
        }

        /** The column in which a line has a figure where a row has its amount or key, however faulty. */
        private Optional<String> columnWithFigure(Grid.Line line, Map<String, Integer> columns) {
            return required.stream()
                    .skip(1)
                    .filter(column ->
                            line.cell(requireNonNull(columns.get(column))).hasFigure())
                    .findFirst();
        }

        /** The column that shows that a line above the header may be a row. Without one it is a title. */
        private Optional<String> signOfRow(Grid.Line line, Map<String, Integer> columns) {
            Map<String, Integer> needed = new HashMap<>(columns);
            needed.keySet().retainAll(required);
            boolean readsAsRow = Stream.of(new Row(line, columns), new Row(line, needed))
                    .anyMatch(row -> reads(row) && !isTitle.test(read.apply(row)));
            return columnWithFigure(line, columns)
                    .or(() -> readsAsRow ? Optional.of(required.getFirst()) : Optional.empty());
        }

        private boolean has(String column) {
            return required.contains(column) || optional.contains(column);
        }
    }

    private record Header(Grid grid, long number, List<String> headings) {
        boolean isRepeatedBy(Grid.Line line) {
            return line.cells().size() == headings.size()
                    && IntStream.range(0, headings.size())
                            .allMatch(i -> heading(line.cell(i)).equals(headings.get(i)));
        }
    }

    private static List<Grid> grids(byte[] file) throws IOException {
        byte[] signature = Arrays.copyOf(file, SIGNATURE_BYTES);
        if (file.length > MAX_BYTES) {
            throw new IllegalArgumentException("it is larger than " + (MAX_BYTES >> 20) + " MiB");
        }
        if (file.length == 0) {
            throw new IllegalArgumentException("it is empty");
        }
        if (ReadableWorkbook.isOLE2Header(signature)) {
            throw new IllegalArgumentException("it is an xls file or has a password: save it as xlsx or CSV");
        }
        return ReadableWorkbook.isOOXMLZipHeader(signature) ? XlsxGrids.of(file) : CsvGrids.of(file);
    }

    private static <T> Sheet<T> table(String source, List<Grid> grids, Layout<T> layout) {
        Header header = onlyHeader(grids, layout);
        Map<String, Integer> columns = new HashMap<>();
        for (int i = 0; i < header.headings().size(); i++) {
            String heading = header.headings().get(i);
            if (layout.has(heading) && columns.put(heading, i) != null) {
                throw new IllegalArgumentException("it has two columns named " + heading);
            }
        }
        List<Grid.Line> lines = body(header);
        List<T> rows = new ArrayList<>();
        List<String> mistakes = new ArrayList<>();
        Optional<Alignment> alignment = header.grid()
                .separator()
                .map(separator -> new Alignment(
                        separator,
                        header.headings(),
                        columns,
                        layout::reads,
                        line -> layout.columnWithFigure(line, columns).isPresent(),
                        lines));
        List<Grid.Line> head = head(header);
        alignment.ifPresent(text -> head.forEach(text::checkHead));
        for (Grid.Line line : adjoiningHeader(head)) {
            layout.signOfRow(line, columns)
                    .ifPresent(column -> mistakes.add(("row %d: it is above the header, but has %s in the column %s:"
                                    + " move it below or, if it is a title, put an empty row after it")
                            .formatted(
                                    line.number(),
                                    Texts.quote(line.cell(requireNonNull(columns.get(column)))
                                            .text()),
                                    column)));
        }
        Totals totals = new Totals();
        String subject = layout.required().getFirst();
        for (Grid.Line line : lines) {
            Row row = new Row(line, columns);
            String name = line.cell(header.headings().indexOf(subject)).text();
            boolean isLast = line.number() == lines.getLast().number();
            try {
                alignment.ifPresent(text -> text.checkWidth(line));
                if (Totals.isSuspect(name, isLast) && !layout.reads(row)) {
                    throw Totals.refusal(subject, name);
                }
                rows.add(layout.read().apply(row));
                alignment.ifPresent(text -> text.checkOneReading(line, row));
                totals.check(subject, name, row, isLast);
            } catch (IllegalArgumentException e) {
                mistakes.add("row " + line.number() + (e instanceof Row.Fault ? ", " : ": ") + e.getMessage()
                        + (line.number() == lines.getFirst().number() && !line.hasDigit()
                                ? ". If this is a row of units, delete it: amounts are in euros"
                                : ""));
            }
        }
        Mistakes.throwIfAny(source + " was not used", mistakes);
        return new Sheet<>(
                rows,
                header.headings().stream()
                        .filter(heading -> !heading.isEmpty() && !layout.has(heading))
                        .map(Texts::quote)
                        .toList());
    }

    private static Header onlyHeader(List<Grid> grids, Layout<?> layout) {
        List<Header> headers = grids.stream()
                .flatMap(grid -> header(grid, layout.required()).stream())
                .toList();
        if (headers.isEmpty()) {
            throw new IllegalArgumentException("none of its first %d rows names the columns %s%s"
                    .formatted(MAX_TITLE_ROWS, String.join(" and ", layout.required()), nearMiss(grids, layout)));
        }
        // Text with one column reads the same at every separator.
        if (headers.getLast().grid().splitsAtCommas()
                && headers.stream().allMatch(header -> header.headings().size() == 1)) {
            return headers.getLast();
        }
        if (headers.size() > 1) {
            throw new IllegalArgumentException("it has a table under both %s and %s: keep one"
                    .formatted(
                            headers.get(0).grid().name(), headers.get(1).grid().name()));
        }
        return headers.getFirst();
    }

    /** Shows a row that has some of the columns, since a misspelling or another unit is the likely cause. */
    private static String nearMiss(List<Grid> grids, Layout<?> layout) {
        return layout.required().stream()
                .flatMap(column -> grids.stream().flatMap(grid -> header(grid, List.of(column)).stream()))
                .findFirst()
                .map(header -> ". Row %d has %s%s"
                        .formatted(
                                header.number(),
                                header.headings().stream()
                                        .filter(heading -> !heading.isEmpty())
                                        .limit(HEADINGS_SHOWN)
                                        .map(Texts::quote)
                                        .collect(Collectors.joining(", ")),
                                header.headings().stream().anyMatch(heading -> heading.matches(".*[)\\]]"))
                                        ? ". A heading may give its unit only as euros, such as (EUR) or [EUR/MWh]"
                                        : ""))
                .orElse("");
    }

    private static Optional<Header> header(Grid grid, List<String> required) {
        try (Stream<Grid.Line> lines = grid.lines().get()) {
            return lines.limit(MAX_TITLE_ROWS)
                    .map(line -> new Header(
                            grid,
                            line.number(),
                            line.cells().stream().map(Sheet::heading).toList()))
                    .filter(header -> header.headings().containsAll(required))
                    .findFirst();
        } catch (UncheckedIOException e) {
            // Split at the wrong separator, good quotes can look broken.
            return Optional.empty();
        }
    }

    private static String heading(Grid.Cell cell) {
        return UNIT.matcher(Texts.visible(cell.text()).toLowerCase(Locale.ROOT)).replaceFirst("");
    }

    /** The lines up to and including the header. */
    private static List<Grid.Line> head(Header header) {
        try (Stream<Grid.Line> lines = header.grid().lines().get()) {
            List<Grid.Line> head = new ArrayList<>();
            Iterator<Grid.Line> next = lines.iterator();
            while (head.isEmpty() || head.getLast().number() < header.number()) {
                head.add(next.next());
            }
            return head;
        }
    }

    /** The lines above it with no empty one between. A sort that takes the header for a row leaves rows there. */
    private static List<Grid.Line> adjoiningHeader(List<Grid.Line> head) {
        int first = head.size() - 1;
        while (first > 0
                && !head.get(first - 1).isEmpty()
                && head.get(first - 1).number() == head.get(first).number() - 1) {
            first--;
        }
        return head.subList(first, head.size() - 1);
    }

    private static List<Grid.Line> body(Header header) {
        List<Grid.Line> body;
        try (Stream<Grid.Line> lines = header.grid().lines().get()) {
            body = lines.filter(line -> line.number() > header.number() && !line.isEmpty())
                    // Files that were joined end to end repeat the header.
                    .filter(line -> !header.isRepeatedBy(line))
                    .limit(MAX_ROWS + 1)
                    .toList();
        }
        if (body.isEmpty() || body.size() > MAX_ROWS) {
            throw new IllegalArgumentException(
                    body.isEmpty() ? "it has no rows below the header" : "it has more than " + MAX_ROWS + " rows");
        }
        return body;
    }
}
