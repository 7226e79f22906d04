package gavel.sheet;

import gavel.wire.Digest;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;

/** Columns that show a list of values, as aligned text or as CSV that is safe to open in a spreadsheet. */
public final class Report<T> {
    private static final CSVFormat CSV = CSVFormat.RFC4180;
    private static final int VERSION = 1;

    private final List<String> headings = new ArrayList<>();
    private final List<Function<T, ?>> cells = new ArrayList<>();

    /** Adds a column. An empty Optional is an empty cell. */
    public Report<T> column(String heading, Function<T, ?> cell) {
        headings.add(heading);
        cells.add(cell);
        return this;
    }

    /** Adds the last column of every export: the version of its format. */
    public Report<T> versioned() {
        return column("version", _ -> VERSION);
    }

    /** The same, after the auction's id. */
    public Report<T> exportOf(Digest auction) {
        return column("auction", _ -> auction).versioned();
    }

    public String csv(List<T> values) {
        return CSV.format(headings.toArray()) + '\n' + csvRows(values);
    }

    /** The same without the header, for a table that is written in parts. */
    public String csvRows(List<T> values) {
        StringBuilder out = new StringBuilder();
        for (T value : values) {
            out.append(CSV.format(row(value).stream().map(Texts::defuse).toArray()))
                    .append('\n');
        }
        return out.toString();
    }

    /** One row by its headings, without its empty cells. The text is as it is, with no guard for spreadsheets. */
    public Map<String, String> fields(T value) {
        List<String> row = row(value);
        Map<String, String> fields = new LinkedHashMap<>();
        IntStream.range(0, row.size())
                .filter(i -> !row.get(i).isEmpty())
                .forEach(i -> fields.put(headings.get(i), row.get(i)));
        return fields;
    }

    /** Columns of numbers line up on the right, and all others on the left. */
    public void text(List<T> values, PrintWriter out) {
        List<List<String>> rows = values.stream().map(this::row).toList();
        List<List<String>> lines =
                Stream.concat(Stream.of(headings), rows.stream()).toList();
        int[] widths = IntStream.range(0, headings.size())
                .map(i -> lines.stream()
                        .mapToInt(line -> line.get(i).length())
                        .max()
                        .orElseThrow())
                .toArray();
        List<Boolean> numeric = IntStream.range(0, headings.size())
                .mapToObj(i -> rows.stream().allMatch(row -> isNumber(row.get(i))))
                .toList();
        for (List<String> line : lines) {
            StringBuilder text = new StringBuilder();
            for (int i = 0; i < widths.length; i++) {
                String padding = " ".repeat(widths[i] - line.get(i).length());
                text.append(numeric.get(i) ? padding + line.get(i) : line.get(i) + padding)
                        .append("  ");
            }
            out.append(text.toString().stripTrailing()).append('\n');
        }
    }

    private List<String> row(T value) {
        return cells.stream()
                .map(cell -> cell.apply(value))
                .map(cell -> cell instanceof Optional<?> optional
                        ? optional.map(Object::toString).orElse("")
                        : cell.toString())
                .toList();
    }

    private static boolean isNumber(String text) {
        return text.chars().allMatch(c -> c == '.' || (c >= '0' && c <= '9'));
    }
}
