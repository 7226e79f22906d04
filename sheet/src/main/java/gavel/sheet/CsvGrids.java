package gavel.sheet;

import gavel.protocol.file.SavedText;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** A text file, split at each separator that spreadsheets use. The header decides which is right. */
final class CsvGrids {
    static final String OPEN_QUOTE =
            "opens a quote that seems to take in the cells or rows after it: close the quote, or put the cell on one line";

    private CsvGrids() {}

    static List<Grid> of(byte[] file) throws IOException {
        String text = SavedText.decode(file);
        return Stream.of(';', '\t', ',')
                .map(separator -> new Grid("'" + separator + "'", Optional.of(separator), () -> lines(text, separator)))
                .toList();
    }

    private static Stream<Grid.Line> lines(String text, char separator) {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .setTrailingData(true)
                .get();
        try {
            return CSVParser.parse(text, format).stream().map(row -> line(row, text, format));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Grid.Line line(CSVRecord row, String text, CSVFormat format) {
        String separator = format.getDelimiterString();
        if (row.stream().anyMatch(cell -> liesBetweenDittos(cell, separator))) {
            throw fault(
                    row,
                    "opens a quote that stands alone, like a ditto mark, and takes in the cells after it:"
                            + " write the text out");
        }
        if (row.stream().anyMatch(cell -> isTall(cell) || cell.startsWith(separator))) {
            checkQuotes(row, text, format);
        }
        return new Grid.Line(
                row.getRecordNumber(),
                row.stream().map(Grid.Cell::of).toList(),
                row.stream().anyMatch(cell -> isTall(cell) && cell.contains(separator)));
    }

    private static boolean isTall(String cell) {
        return cell.contains("\n") || cell.contains("\r");
    }

    private static UncheckedIOException fault(CSVRecord row, String what) {
        return new UncheckedIOException(new IOException("row " + row.getRecordNumber() + " " + what));
    }

    /** Whether the quotes around it would each be a whole cell, if they were not quotes. */
    private static boolean liesBetweenDittos(String cell, String separator) {
        String text = cell.replace(" ", "");
        String borders = separator + "\r\n";
        return text.length() > 1
                && (text.startsWith(separator) || text.endsWith(separator))
                && borders.indexOf(text.charAt(0)) >= 0
                && borders.indexOf(text.charAt(text.length() - 1)) >= 0;
    }

    /** Text after a closing quote mostly does no harm. Across lines, or after a ditto mark, that quote was meant to open another cell. */
    private static void checkQuotes(CSVRecord row, String text, CSVFormat format) {
        try (StringReader rest = new StringReader(text)) {
            var _ = rest.skip(row.getCharacterPosition());
            var _ = CSVParser.parse(
                            rest, format.builder().setTrailingData(false).get())
                    .iterator()
                    .next();
        } catch (IOException | UncheckedIOException _) {
            throw fault(row, OPEN_QUOTE);
        }
    }
}
