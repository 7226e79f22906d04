package gavel.sheet;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Whether the cells of a line of text are under the headings that they were meant for. Text is typed, or written by
 * scripts that quote nothing, so a cell may be left out or split in two. A line with two readings is refused.
 */
final class Alignment {
    private static final String EURO = "(?i:(?:€|euros?|eur)(?: ?/ ?\\p{L}+){0,2})";

    /** After a point, as digits or as a dash. */
    private static final String CENTS = "\\.([0-9]+|[-–—]{1,2})";

    /** After thousands and cents there may be a word, such as "net". */
    private static final Pattern SPLIT_AMOUNT = Pattern.compile(
            "%1$s? ?\\+?([0-9][0-9. '’]*,[0-9]{1,2}|[1-9][0-9]{0,2},[0-9]{3}(%2$s( ?%1$s)?( ?\\p{L}+)?)?) ?%1$s?"
                    .formatted(EURO, CENTS));

    /** Two whole numbers are also what the most ordinary row holds. These are odd as two, and usual as one. */
    private static final Pattern LIKELY_ONE_AMOUNT = Pattern.compile(String.join(
            "|",
            "[^,]*,([0-9]{3}" + CENTS + "|000?)[^0-9.]*",
            "[0-9]+( [0-9]{3})+,[0-9]{2}",
            "[^,\\p{L}€]*,.*" + EURO,
            EURO + "[^\\p{L}€]*"));

    /** The same for millions, from their first cell to the end of the line. */
    private static final Pattern LIKELY_MILLIONS = Pattern.compile(
            "[^,]*(,[0-9]{3}){1,3},([0-9]{3}%2$s|0[0-9]{2}|[0-9]{3} ?%1$s)[^0-9.,]*(,.*)?".formatted(EURO, CENTS),
            Pattern.DOTALL);

    private static final Pattern HAS_CENTS = Pattern.compile("\\.[0-9]");

    private static final Pattern ENDS_IN_CENTS = Pattern.compile("[0-9][.,][0-9]{2}[^0-9]*$");

    private final char separator;
    private final List<String> headings;
    private final Map<String, Integer> columns;
    private final Predicate<Row> reads;
    private final int named;

    /** The width of a whole row that ends with a separator. */
    private final int closedWidth;

    private final boolean hasShortRows;
    private final BitSet columnsWithCents = new BitSet();

    Alignment(
            char separator,
            List<String> headings,
            Map<String, Integer> columns,
            Predicate<Row> reads,
            List<Grid.Line> body) {
        this.separator = separator;
        this.headings = headings;
        this.columns = columns;
        this.reads = reads;
        this.named = filled(headings);
        boolean onlyRowsAreClosed = body.stream().allMatch(Alignment::isClosed)
                && body.stream().anyMatch(line -> line.cells().size() > headings.size());
        this.closedWidth = Math.max(headings.size(), onlyRowsAreClosed ? named + 1 : 0);
        this.hasShortRows = body.stream().anyMatch(line -> missing(line) > 0);
        body.forEach(line -> IntStream.range(0, line.cells().size())
                .filter(i -> ENDS_IN_CENTS.matcher(line.cell(i).text()).find())
                .forEach(columnsWithCents::set));
    }

    /** For faults that explain why a line cannot be read. */
    void checkWidth(Grid.Line line) {
        if (filled(line) > headings.size() || (separator == ',' && line.cells().size() > headings.size())) {
            throw new IllegalArgumentException("it has more cells than the header has names: " + quoting());
        }
    }

    /** For a row that has been read, and so knows what each column holds. */
    void checkOneReading(Grid.Line line, Row row) {
        int missing = missing(line);
        int extra = line.cells().size() - headings.size();
        if (missing > 0 && separator == ',') {
            splitAmount(line, row).ifPresent(amount -> {
                throw new IllegalArgumentException(
                        ("it has fewer cells than the header, so %s may be one amount or two:"
                                        + " put one in quotes, or write the first of two with its cents and"
                                        + " end the row with a comma for each empty cell")
                                .formatted(Texts.quote(amount)));
            });
        }
        if (missing <= 0 && separator == ',') {
            splitAmountThatFillsTheRow(line, row).ifPresent(amount -> {
                throw new IllegalArgumentException(
                        "%s may be one amount or two: put one in quotes, or write the first of two with its cents"
                                .formatted(Texts.quote(amount)));
            });
        }
        if (missing > 0 && hasRival(line, row, -missing)) {
            throw new IllegalArgumentException(
                    "it has fewer cells than the header, and it is not clear which is left out: write the empty cells too");
        }
        if (extra > 0 && hasRival(line, row, extra)) {
            throw new IllegalArgumentException("it has more cells than the header has names: " + quoting());
        }
    }

    private int missing(Grid.Line line) {
        return (isClosed(line) ? closedWidth : named) - line.cells().size();
    }

    private static boolean isClosed(Grid.Line line) {
        return line.cells().getLast().text().isEmpty();
    }

    private Optional<String> splitAmount(Grid.Line line, Row row) {
        return splittable(row)
                .mapToObj(i -> joined(line, i))
                .filter(SPLIT_AMOUNT.asMatchPredicate())
                .findFirst();
    }

    /**
     * A row that leaves off its last cell and splits an amount has the header's width. It takes a second sign to tell it
     * from a sound one: the look of the amount, or another row that leaves cells off.
     */
    private Optional<String> splitAmountThatFillsTheRow(Grid.Line line, Row row) {
        return splittable(row)
                .filter(i -> SPLIT_AMOUNT.matcher(joined(line, i)).matches()
                        && !HAS_CENTS.matcher(line.cell(i).text()).find())
                .filter(i -> hasSecondSign(line, row, i))
                .filter(i -> {
                    Map<String, Integer> shifted = new HashMap<>(columns);
                    shifted.replaceAll((_, column) -> column <= i ? column : column + 1);
                    return reads.test(new Row(line, shifted));
                })
                .mapToObj(i -> joined(line, i))
                .findFirst();
    }

    /** A column that is not read may hold hours or megawatts, so there other rows must show that it holds amounts. */
    private boolean hasSecondSign(Grid.Line line, Row row, int first) {
        boolean looksLikeOne = LIKELY_ONE_AMOUNT.matcher(joined(line, first)).matches()
                || LIKELY_MILLIONS.matcher(restOf(line, first)).matches()
                || (row.amounts().containsKey(first + 1)
                        && line.cell(first + 1).text().matches("0[0-9].*"));
        return row.amounts().containsKey(first)
                ? looksLikeOne || hasShortRows
                : looksLikeOne && (hasShortRows || columnsWithCents.get(first));
    }

    /** The columns in which an amount with a comma would change what the row says. */
    private static IntStream splittable(Row row) {
        int last = row.values().stream().mapToInt(Integer::intValue).max().orElse(0);
        return IntStream.rangeClosed(0, last)
                .filter(i -> row.amounts().containsKey(i) || !row.values().contains(i));
    }

    private static String restOf(Grid.Line line, int first) {
        return Texts.visible(
                line.cells().stream().skip(first).map(Grid.Cell::text).collect(Collectors.joining(",")));
    }

    private static String joined(Grid.Line line, int first) {
        return Texts.visible(
                line.cell(first).text() + "," + line.cell(first + 1).text());
    }

    /**
     * Whether the row also reads, with other values, if free text before one of its values has up to {@code most} cells
     * more or, if that is negative, fewer.
     */
    private boolean hasRival(Grid.Line line, Row row, int most) {
        int previous = -1;
        for (int value : row.values()) {
            int free = value - previous - 1;
            int steps = most < 0 ? Math.min(-most, free) : Math.min(free, 1) * Math.min(most, filled(line));
            for (int step = 1; step <= steps; step++) {
                int shift = step * Integer.signum(most);
                Map<String, Integer> shifted = new HashMap<>(columns);
                shifted.replaceAll((_, column) -> column < value ? column : column + shift);
                boolean differs = row.values().tailSet(value).stream()
                        .anyMatch(column -> !line.cell(column).equals(line.cell(column + shift)));
                if (differs && reads.test(new Row(line, shifted))) {
                    return true;
                }
            }
            previous = value;
        }
        return false;
    }

    private String quoting() {
        return switch (separator) {
            case ',' -> "put an amount that has a comma in quotes, and give each column a heading";
            case ';' -> "put text that has a semicolon in quotes, and give each column a heading";
            default -> "put text that has a tab in quotes, and give each column a heading";
        };
    }

    private static int filled(Grid.Line line) {
        return filled(line.cells().stream().map(Grid.Cell::text).toList());
    }

    /** How many there are without the empty ones at the end. */
    private static int filled(List<String> texts) {
        int count = texts.size();
        while (count > 0 && texts.get(count - 1).isEmpty()) {
            count--;
        }
        return count;
    }
}
