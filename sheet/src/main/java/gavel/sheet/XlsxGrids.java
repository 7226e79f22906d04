package gavel.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamReader;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/** The visible worksheets of a workbook. A formula counts as the value that was saved with it, if that was calculated. */
final class XlsxGrids {
    private static final long MAX_UNPACKED_BYTES = 128 << 20;
    static final int MAX_COLUMNS = 256;

    private static final String STRICT = "http://purl.oclc.org/ooxml/spreadsheetml/main";

    /** What a spreadsheet keeps and shows. Past that, a stored 0.1 + 0.2 has only noise. */
    private static final MathContext SHOWN_DIGITS = new MathContext(15);

    /** How a workbook stores a character that XML cannot hold, such as a carriage return. */
    private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");

    /** Of 1 January 10000, where spreadsheets' dates end. */
    private static final BigDecimal END_OF_DATES = new BigDecimal(2_958_466);

    private final Calculation calculation = new Calculation();
    private final Formats formats = new Formats();
    private final ConditionalFormats conditional = new ConditionalFormats();
    private final UnclearCells unclear = new UnclearCells();
    private final MarkedTexts marked = new MarkedTexts();

    private WordedCells worded = new WordedCells(Map.of());

    private XlsxGrids() {}

    static List<Grid> of(byte[] file) throws IOException {
        return new XlsxGrids().read(file);
    }

    private List<Grid> read(byte[] file) throws IOException {
        boolean styled;
        try (ZipFile zip = ZipFile.builder().setByteArray(file).get()) {
            checkUnpackedSize(zip);
            if (zip.getEntry("mimetype") != null) {
                throw new IllegalArgumentException("it is an OpenDocument file, such as ods: save it as xlsx or CSV");
            }
            if (zip.stream().noneMatch(part -> part.getName().matches("(?i).*workbook[^/]*\\.xml"))) {
                throw new IllegalArgumentException("it is a zip file but no xlsx workbook: save it as xlsx or CSV");
            }
            styled = hasStyles(zip);
            Parts.scan(zip, List.of(XlsxGrids::refuseStrict, calculation, formats, conditional, unclear, marked));
            if (!formats.wordedStyles().isEmpty()) {
                worded = new WordedCells(formats.wordedStyles());
                Parts.scan(zip, List.of(worded));
            }
        }
        // It reads from memory, so there is nothing to close.
        ReadableWorkbook workbook =
                new ReadableWorkbook(new ByteArrayInputStream(file), new ReadingOptions(styled, true));
        // A cell that names no style has the first.
        String usual = workbook.getFormats().stream()
                .limit(1)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("0");
        return workbook.getSheets()
                .filter(sheet -> sheet.getVisibility() == SheetVisibility.VISIBLE)
                .map(sheet -> new Grid(Texts.quote(sheet.getName()), Optional.empty(), () -> lines(sheet, usual)))
                .toList();
    }

    /** The xlsx library finds no worksheet in such a one. */
    private static void refuseStrict(String part, String element, XMLStreamReader xml) {
        if (element.equals("workbook") && STRICT.equals(xml.getNamespaceURI())) {
            throw new IllegalArgumentException(
                    "it is a Strict Open XML workbook: save it as an ordinary xlsx file or as CSV");
        }
    }

    private static void checkUnpackedSize(ZipFile zip) throws IOException {
        long left = MAX_UNPACKED_BYTES;
        for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
            left -= IOUtils.copyLarge(zip.getInputStream(entry), OutputStream.nullOutputStream(), 0, left + 1);
            if (left < 0) {
                throw new IllegalArgumentException("it unpacks to more than " + (MAX_UNPACKED_BYTES >> 20) + " MiB");
            }
        }
    }

    /** A workbook need have none, and then has no dates. The reader fails if it is asked for the formats of such a one. */
    private static boolean hasStyles(ZipFile zip) throws IOException {
        ZipArchiveEntry types = zip.getEntry("[Content_Types].xml");
        // In doubt it has them, since a date must never pass for an amount.
        String declared =
                types == null ? "" : new String(zip.getInputStream(types).readAllBytes(), UTF_8);
        return !declared.contains("worksheet+xml") || declared.contains("styles+xml");
    }

    private Stream<Grid.Line> lines(org.dhatim.fastexcel.reader.Sheet sheet, String usualFormat) {
        // A row need not give its number. The library then counts rows, and can put it above the one before.
        AtomicInteger number = new AtomicInteger();
        String file = unclear.fileOf(sheet.getId());
        var conditions = conditional.in(file);
        try {
            return sheet.openStream()
                    .map(row -> {
                        int at = number.updateAndGet(before -> Math.max(before + 1, row.getRowNum()));
                        var inRow = conditions.apply(at - 1);
                        return new Grid.Line(
                                at,
                                row.stream()
                                        .limit(MAX_COLUMNS)
                                        .map(cell -> cell(
                                                cell, usualFormat, inRow, column -> worded.at(file, at - 1, column)))
                                        .toList());
                    })
                    .map(line -> unclear.mark(sheet.getId(), line));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Grid.Cell cell(
            @Nullable Cell cell,
            String usualFormat,
            IntFunction<List<CellFormat>> conditions,
            IntFunction<CellFormat> ofText) {
        if (cell == null) {
            return Grid.Cell.EMPTY;
        }
        if (cell.getFormula() != null && (calculation.isPending() || cell.getRawValue() == null)) {
            return new Grid.Cell(Grid.Cell.Kind.UNCALCULATED, Texts.clean("=" + cell.getFormula()));
        }
        CellFormat own = cell.getValue() instanceof BigDecimal
                ? formats.of(Objects.toString(cell.getDataFormatId(), usualFormat))
                : ofText.apply(cell.getColumnIndex());
        CellFormat format = own.or(conditions.apply(cell.getColumnIndex()));
        if (cell.getValue() instanceof BigDecimal number) {
            BigDecimal shown = number.round(SHOWN_DIGITS).stripTrailingZeros();
            String digits = Math.abs(shown.scale()) < 40 ? shown.toPlainString() : shown.toString();
            return format.isDate()
                    ? new Grid.Cell(Grid.Cell.Kind.DATE, date(cell, number).orElse(digits), format)
                    : new Grid.Cell(Grid.Cell.Kind.NUMBER, digits, format);
        }
        return switch (cell.getType()) {
            case ERROR -> new Grid.Cell(Grid.Cell.Kind.ERROR, Objects.requireNonNullElse(cell.getRawValue(), "#"));
            case FORMULA ->
                cell.getText().matches("#[A-Z/0]+[!?]?")
                        ? new Grid.Cell(Grid.Cell.Kind.ERROR, cell.getText())
                        : text(cell, format);
            default -> text(cell, format);
        };
    }

    private static Optional<String> date(Cell cell, BigDecimal days) {
        if (days.signum() < 0 || days.compareTo(END_OF_DATES) >= 0) {
            return Optional.empty();
        }
        LocalDateTime time = cell.asDate();
        if (days.compareTo(BigDecimal.ONE) < 0) {
            return Optional.of(time.toLocalTime().toString());
        }
        return Optional.of((time.toLocalDate() + " " + time.toLocalTime()).replaceFirst(" 00:00$", ""));
    }

    private Grid.Cell text(Cell cell, CellFormat format) {
        Grid.Cell plain = Grid.Cell.of(format.shown(ESCAPE.matcher(cell.getText())
                .replaceAll(escape ->
                        Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))))));
        return marked.has(cell.getText()) ? new Grid.Cell(Grid.Cell.Kind.PIECES, plain.text()) : plain;
    }
}
