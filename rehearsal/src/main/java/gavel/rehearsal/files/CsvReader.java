package gavel.rehearsal.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;

/** Streams a CSV file with a header. Columns are found by name, and unknown ones are ignored. */
public final class CsvReader {
    public static final long MAX_CENTS = 1L << 53;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    private CsvReader() {}

    /** An {@link IllegalArgumentException} from {@code each} is reported with the file and the row. */
    public static void forEach(Path file, List<String> required, Consumer<Row> each) {
        int number = 0;
        try (CSVParser parser = CSVParser.parse(
                BOMInputStream.builder().setPath(file).get(), StandardCharsets.UTF_8, CSVFormat.DEFAULT)) {
            Iterator<String[]> lines = parser.stream()
                    .map(CSVRecord::values)
                    .filter(cells -> cells.length > 1 || !cells[0].isBlank())
                    .iterator();
            Map<String, Integer> columns = columns(lines.hasNext() ? lines.next() : new String[0], required);
            for (number = 1; lines.hasNext(); number++) {
                String[] cells = lines.next();
                if (cells.length > columns.size()) {
                    throw new IllegalArgumentException(cells.length + " cells under " + columns.size() + " columns");
                }
                each.accept(new Row(number, columns, cells));
            }
        } catch (NoSuchFileException e) {
            throw new BadFileException(file, "no such file");
        } catch (UncheckedIOException e) {
            throw new BadFileException(file, "row " + number + ": " + e.getMessage());
        } catch (IllegalArgumentException e) {
            throw new BadFileException(file, (number == 0 ? "" : "row " + number + ": ") + e.getMessage());
        } catch (IOException e) {
            throw new BadFileException(file, "cannot be read: " + e.getMessage());
        }
    }

    public static <T> List<T> list(Path file, List<String> required, Function<Row, T> parse) {
        List<T> values = new ArrayList<>();
        forEach(file, required, row -> values.add(parse.apply(row)));
        return values;
    }

    private static Map<String, Integer> columns(String[] header, List<String> required) {
        Map<String, Integer> columns = new HashMap<>();
        for (int i = 0; i < header.length; i++) {
            if (columns.put(header[i].strip(), i) != null) {
                throw new IllegalArgumentException("the header has two columns named " + header[i]);
            }
        }
        for (String column : required) {
            if (!columns.containsKey(column)) {
                throw new IllegalArgumentException("the header has no column named " + column);
            }
        }
        return columns;
    }

    /** One line below the header. The first is number 1. */
    public record Row(int number, Map<String, Integer> columns, String[] cells) {
        /** The cell's text, which is empty if the column is absent. */
        public String text(String column) {
            Integer at = columns.get(column);
            return at == null || at >= cells.length ? "" : cells[at];
        }

        public String name(String column) {
            if (!NAME.matcher(text(column)).matches()) {
                throw wrong(column, "1 to 64 letters, digits, '.', '_' or '-'");
            }
            return text(column);
        }

        public long whole(String column) {
            try {
                return Long.parseLong(text(column));
            } catch (NumberFormatException e) {
                throw wrong(column, "a whole number");
            }
        }

        public long wholeOr(String column, long ifEmpty) {
            return text(column).isEmpty() ? ifEmpty : whole(column);
        }

        public long cents(String column) {
            long cents = whole(column);
            if (cents < 0 || cents > MAX_CENTS) {
                throw wrong(column, "from 0 to 2^53 cents");
            }
            return cents;
        }

        public <E extends Enum<E>> E word(String column, Spellings<E> words) {
            return words.find(text(column)).orElseThrow(() -> wrong(column, "one of " + words));
        }

        public IllegalArgumentException wrong(String column, String expected) {
            return new IllegalArgumentException(column + " must be " + expected + ", not \"" + text(column) + "\"");
        }
    }
}
