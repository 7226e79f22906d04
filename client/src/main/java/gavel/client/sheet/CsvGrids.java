package gavel.client.sheet;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** A text file, split at each separator that spreadsheets use. The header decides which is right. */
final class CsvGrids {
    private CsvGrids() {}

    static List<Grid> of(byte[] file) throws IOException {
        String text = decode(file);
        return Stream.of(';', '\t', ',')
                .map(separator -> new Grid("'" + separator + "'", separator == ',', () -> lines(text, separator)))
                .toList();
    }

    /** Spreadsheets save Unicode with a byte-order mark, plain UTF-8, or the Windows code page. */
    private static String decode(byte[] file) throws IOException {
        try (BOMInputStream in = BOMInputStream.builder()
                .setInputStream(new ByteArrayInputStream(file))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
            return in.hasBOM()
                    ? new String(in.readAllBytes(), Charset.forName(in.getBOMCharsetName()))
                    : StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(file))
                            .toString();
        } catch (CharacterCodingException e) {
            return new String(file, Charset.forName("windows-1252"));
        }
    }

    private static Stream<Grid.Line> lines(String text, char separator) {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .setTrailingData(true)
                .get();
        try {
            return CSVParser.parse(text, format).stream()
                    .map(row -> new Grid.Line(
                            row.getRecordNumber(),
                            row.stream().map(Grid.Cell::of).toList()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
