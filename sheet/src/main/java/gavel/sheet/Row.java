package gavel.sheet;

import gavel.protocol.Money;
import gavel.protocol.Names;
import gavel.protocol.market.Product;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;

/** One row of a {@link Sheet}. A method that cannot read its cell throws an error that names the column. */
public final class Row {
    private static final Pattern OVER_15_DIGITS = Pattern.compile("-?\\d{16,}|.*E\\+.*");
    private static final Pattern SCIENTIFIC = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d\\d");

    private final Grid.Line line;
    private final Map<String, Integer> columns;
    private final Map<String, String> headedUnits;
    private final List<String> priceUnits;
    private final NavigableSet<Integer> values = new TreeSet<>();
    private final Map<Integer, Money> amounts = new HashMap<>();

    /** One that is only tried, to see whether it has the form of a row. */
    Row(Grid.Line line, Map<String, Integer> columns) {
        this(line, columns, Map.of(), List.of());
    }

    /**
     * @param headedUnits the euros that headings state, by column
     * @param priceUnits those that titles and the column of currencies state
     */
    Row(Grid.Line line, Map<String, Integer> columns, Map<String, String> headedUnits, List<String> priceUnits) {
        this.headedUnits = headedUnits;
        this.priceUnits = priceUnits;
        this.line = line;
        this.columns = columns;
    }

    /** As a spreadsheet numbers it. */
    public long number() {
        return line.number();
    }

    public boolean hasColumn(String column) {
        return columns.containsKey(column);
    }

    public boolean isFilled(String column) {
        return parsed(column, cell -> cell).isPresent();
    }

    public String lot(String column) {
        return text(column, Texts::lot).orElseThrow(() -> empty(column));
    }

    /** A plain name, such as an account's. */
    public String name(String column) {
        return text(column, text -> Names.check(column, Texts.visible(text))).orElseThrow(() -> empty(column));
    }

    /** Text that only its writer reads, so an error or a formula does as well as any other. */
    public <T> Optional<T> note(String column, Function<String, T> parse) {
        return parsed(column, cell -> parse.apply(unshortened(cell)));
    }

    public Money money(String column, PriceUnit unit) {
        return optionalMoney(column, unit).orElseThrow(() -> empty(column));
    }

    public Optional<Money> optionalMoney(String column, PriceUnit unit) {
        return euros(column, unit, priceUnits);
    }

    /** A deposit is a sum, whatever unit a title gives the prices beside it. */
    public Optional<Money> deposit() {
        return euros("deposit", PriceUnit.SUM, List.of());
    }

    private Optional<Money> euros(String column, PriceUnit unit, List<String> statedElsewhere) {
        Optional<Money> amount = read(column, cell -> {
            Optional.ofNullable(headedUnits.get(column)).ifPresent(unit::check);
            statedElsewhere.forEach(unit::check);
            return cell.kind() == Grid.Cell.Kind.NUMBER
                    ? cell.format().amount(cell.text(), unit)
                    : Decimals.parse(inOnePiece(cell));
        });
        amount.ifPresent(money -> amounts.put(columns.get(column), money));
        return amount;
    }

    /** Whole megawatts, from 1 to {@link Product#MAX_MW}. */
    public Optional<Integer> optionalMegawatts(String column) {
        return optionalWhole(column, "MW", Product.MAX_MW);
    }

    /** A lot may offer 0 MW, though no bid may ask for that. */
    public Optional<Integer> optionalOffer(String column) {
        return optionalWhole(column, "MW", 0, Product.MAX_MW);
    }

    /** A whole number from 1 to {@code most}, which the cell may follow with its unit. */
    public Optional<Integer> optionalWhole(String column, String unit, int most) {
        return optionalWhole(column, unit, 1, most);
    }

    private Optional<Integer> optionalWhole(String column, String unit, int least, int most) {
        if (headedUnits.containsKey(column)) {
            throw new Fault(column, "it is headed as euros, but would count as " + unit);
        }
        return read(
                column,
                cell -> Decimals.whole(
                        cell.kind() == Grid.Cell.Kind.NUMBER
                                ? cell.format().count(cell.text(), unit)
                                : inOnePiece(cell),
                        unit,
                        least,
                        most));
    }

    /** Empty if the cell is, or there is no such column. */
    public <T> Optional<T> text(String column, Function<String, T> parse) {
        return read(
                column, cell -> parse.apply(cell.kind() == Grid.Cell.Kind.NUMBER ? unshortened(cell) : shown(cell)));
    }

    public static IllegalArgumentException empty(String column) {
        return new Fault(column, "it is empty");
    }

    /** The columns that have been read for a value. The others may hold any text. */
    NavigableSet<Integer> values() {
        return values;
    }

    /** The amounts that have been read, by column. */
    Map<Integer, Money> amounts() {
        return amounts;
    }

    private <T> Optional<T> read(String column, Function<Grid.Cell, T> parse) {
        Optional.ofNullable(columns.get(column)).ifPresent(values::add);
        return parsed(column, cell -> switch (cell.kind()) {
            case DATE ->
                throw new IllegalArgumentException(
                        "the spreadsheet has made a date of it: format the cell as a number or text, and type it again");
            case ERROR -> throw new IllegalArgumentException(Texts.quote(cell.text()) + " has no value");
            case UNCALCULATED ->
                throw new IllegalArgumentException(Texts.quote(cell.text())
                        + " has no value, because the workbook was saved without calculating it: open it in a"
                        + " spreadsheet, recalculate everything, and save it again");
            case TEXT, PIECES, NUMBER, MERGED, PHONETIC -> parse.apply(cell);
        });
    }

    private <T> Optional<T> parsed(String column, Function<Grid.Cell, T> parse) {
        try {
            return Optional.ofNullable(columns.get(column))
                    .map(line::cell)
                    .map(Row::clear)
                    .filter(cell -> !cell.text().isEmpty())
                    .map(parse);
        } catch (IllegalArgumentException e) {
            throw new Fault(column, String.valueOf(e.getMessage()));
        }
    }

    private static String shown(Grid.Cell cell) {
        return switch (cell.kind()) {
            case NUMBER -> cell.format().name(cell.text());
            case DATE -> cell.format().day(cell.text());
            default -> Texts.restore(cell.text());
        };
    }

    /** Two long numbers that a spreadsheet has rounded may have become one. */
    private static String unshortened(Grid.Cell cell) {
        if ((cell.kind() == Grid.Cell.Kind.NUMBER ? OVER_15_DIGITS : SCIENTIFIC)
                .matcher(cell.text())
                .matches()) {
            throw new IllegalArgumentException(Texts.quote(cell.text())
                    + " is a long number that may have lost digits: format the cell as text, and type it again");
        }
        return shown(cell);
    }

    private static String inOnePiece(Grid.Cell cell) {
        if (cell.kind() == Grid.Cell.Kind.PIECES) {
            throw new IllegalArgumentException(Texts.quote(cell.text())
                    + " is in pieces, such as two lines or figures that are struck out or raised: type one amount");
        }
        return cell.text();
    }

    private static Grid.Cell clear(Grid.Cell cell) {
        return switch (cell.kind()) {
            case MERGED ->
                throw new IllegalArgumentException("it is merged with another cell: unmerge them, and fill in each");
            case PHONETIC -> throw new IllegalArgumentException("it has a phonetic guide: type it again without one");
            default -> cell;
        };
    }

    /** What is wrong with one cell. */
    static final class Fault extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        Fault(String column, String problem) {
            super("column " + column + ": " + problem);
        }
    }
}
