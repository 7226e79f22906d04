package gavel.sheet;

import gavel.protocol.file.Presence;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.ReadableWorkbook;

/**
 * The table in a CSV or xlsx file: whatever follows the first row that names the required columns, in any order and
 * case. It is read whole or not at all, and a column that is not read must be marked with a # before its heading.
 */
public record Sheet<T>(List<T> rows) {
    public static final int MAX_BYTES = 32 << 20;
    public static final int MAX_ROWS = 200_000;

    private static final int SIGNATURE_BYTES = 8;
    private static final int XML_START_BYTES = 512;
    private static final Pattern XML_START =
            Pattern.compile("[\\xEF\\xBB\\xBF\\xFE\\xFF\\s]*<([?!]|[\\w:]+(\\s+xmlns|_MarketDocument))");

    /**
     * What a kind of file has in it. The first required column says what each row is about.
     *
     * @param required each is a column, or a choice such as "reserve or quantity"
     * @param passed the other columns of a table that Gavel writes, so that it can be edited and read again
     * @param mayBeEmpty whether a header with no rows means something
     */
    public record Layout<T>(
            List<String> required,
            List<String> optional,
            List<String> passed,
            boolean mayBeEmpty,
            Function<Row, T> read) {
        public Layout(List<String> required, List<String> optional, List<String> passed, Function<Row, T> read) {
            this(required, optional, passed, false, read);
        }

        public Layout(List<String> required, List<String> optional, Function<Row, T> read) {
            this(required, optional, List.of(), read);
        }

        /** The same columns, read into something else. */
        public <U> Layout<U> reading(Function<Row, U> other) {
            return new Layout<>(required, optional, passed, mayBeEmpty, other);
        }

        /** Throws an IllegalArgumentException, which is {@link Mistakes} if rows are at fault. */
        public Sheet<T> read(Path file) {
            return read(file.toString(), content(file));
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

        List<String> columns() {
            return Stream.concat(required.stream().flatMap(Header::choices), optional.stream())
                    .toList();
        }
    }

    /** A file's bytes, or as many as show that it is too large. */
    public static byte[] content(Path file) {
        if (Presence.isFolder(file)) {
            throw new IllegalArgumentException(file + " is a folder");
        }
        try (InputStream in = Files.newInputStream(file)) {
            return in.readNBytes(MAX_BYTES + 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void checkSize(byte[] file) {
        if (file.length > MAX_BYTES) {
            throw new IllegalArgumentException("it is larger than " + (MAX_BYTES >> 20) + " MiB");
        }
    }

    /** Whether it begins as XML does, in UTF-8 or UTF-16. */
    public static boolean isXml(byte[] file) {
        String start = new String(file, 0, Math.min(file.length, XML_START_BYTES), StandardCharsets.ISO_8859_1);
        return XML_START.matcher(start.replace("\0", "")).lookingAt();
    }

    private static List<Grid> grids(byte[] file) throws IOException {
        byte[] signature = Arrays.copyOf(file, SIGNATURE_BYTES);
        checkSize(file);
        if (isXml(file)) {
            throw new IllegalArgumentException("it is XML, and only CSV or xlsx will do here");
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
        Header header = Header.find(grids, layout.required());
        Map<String, Integer> columns = new HashMap<>();
        for (int i = 0; i < header.headings().size(); i++) {
            String heading = header.headings().get(i);
            if ((layout.columns().contains(heading) || layout.passed().contains(heading))
                    && columns.put(heading, i) != null) {
                throw new IllegalArgumentException("it has two columns named " + heading);
            }
        }
        List<Grid.Line> lines = header.below(layout.mayBeEmpty());
        List<Grid.Line> titles = header.above();
        Stream.of(titles, List.of(header.line()), lines)
                .flatMap(List::stream)
                .filter(Grid.Line::mayHoldRows)
                .findFirst()
                .ifPresent(line -> {
                    throw new IllegalArgumentException("row " + line.number() + " " + CsvGrids.OPEN_QUOTE);
                });
        Extras.checkColumns(header, layout);
        List<T> rows = new ArrayList<>();
        List<String> mistakes = new ArrayList<>();
        for (Grid.Line title : titles) {
            Extras.faultOfTitle(title, line -> layout.reads(new Row(line, columns)))
                    .ifPresent(fault -> mistakes.add("row " + title.number() + ": " + fault));
        }
        Optional<Alignment> alignment = header.grid()
                .separator()
                .map(separator -> new Alignment(separator, header.headings(), columns, layout::reads, lines));
        Totals totals = new Totals();
        String subject = layout.required().getFirst();
        Map<String, String> headedUnits = header.units();
        List<String> fileUnits = Stream.concat(
                        titles.stream().flatMap(Extras::unitsOfTitle),
                        Stream.ofNullable(headedUnits.get(Extras.CURRENCY)))
                .toList();
        for (Grid.Line line : lines) {
            List<String> priceUnits = Stream.concat(fileUnits.stream(), Extras.currencies(line, header.headings()))
                    .toList();
            Row row = new Row(line, columns, headedUnits, priceUnits);
            String name = line.cell(header.headings().indexOf(subject)).text();
            boolean isLast = line.number() == lines.getLast().number();
            try {
                alignment.ifPresent(text -> text.checkWidth(line));
                Extras.checkCells(line, header.headings());
                if (Totals.isSuspect(name, isLast) && !layout.reads(new Row(line, columns))) {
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
        return new Sheet<>(rows);
    }
}
