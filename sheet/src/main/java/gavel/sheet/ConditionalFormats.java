package gavel.sheet;

import static gavel.sheet.Parts.attribute;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.CellRangeAddress;

/** The number formats that a sheet's conditions may give its cells. No condition is worked out, so each may hold. */
final class ConditionalFormats implements Parts.Reader {
    private static final int MAX_RANGES = 1_000;

    private record Rule(String sheetFile, String ranges, String style) {}

    private record Range(CellRangeAddress cells, CellFormat format) {}

    private final List<Rule> rules = new ArrayList<>();
    private final Map<String, CellFormat> byStyle = new HashMap<>();

    /** A rule that refers to another sheet has its style inside it, and its ranges after it. */
    private final List<String> ownStyles = new ArrayList<>();

    private String stylesPart = "";
    private int listedStyles;
    private String style = "";
    private String ranges = "";

    /** By a sheet's row and then its column, which count from 0. */
    IntFunction<IntFunction<List<CellFormat>>> in(String sheetFile) {
        List<Range> all = rules.stream()
                .filter(rule -> rule.sheetFile().equals(sheetFile) && byStyle.containsKey(rule.style()))
                .flatMap(rule -> List.of(rule.ranges().strip().split("\\s+")).stream()
                        .map(cells -> new Range(range(cells), byStyle.getOrDefault(rule.style(), CellFormat.GENERAL))))
                .limit(MAX_RANGES + 1)
                .toList();
        if (all.size() > MAX_RANGES) {
            throw new IllegalArgumentException(
                    "a sheet has more than " + MAX_RANGES + " ranges with a conditional number format");
        }
        return row -> {
            List<Range> inRow =
                    all.stream().filter(range -> range.cells().containsRow(row)).toList();
            return column -> inRow.stream()
                    .filter(range -> range.cells().containsColumn(column))
                    .map(Range::format)
                    .distinct()
                    .toList();
        };
    }

    @Override
    public void onElement(String part, String element, XMLStreamReader xml) throws XMLStreamException {
        switch (element) {
            case "numFmts" -> style = "";
            case "dxfs" -> stylesPart = part;
            case "dxf" -> style = part.equals(stylesPart) ? String.valueOf(listedStyles++) : "own " + byStyle.size();
            case "numFmt" -> {
                // A chart's has no id.
                if (!style.isEmpty() && !attribute(xml, "numFmtId").isEmpty()) {
                    byStyle.put(style, CellFormat.of(attribute(xml, "formatCode")));
                    if (!part.equals(stylesPart)) {
                        ownStyles.add(style);
                    }
                }
            }
            case "conditionalFormatting" -> ranges = attribute(xml, "sqref");
            case "cfRule" -> {
                if (!ranges.isEmpty()) {
                    rules.add(new Rule(Parts.file(part), ranges, attribute(xml, "dxfId")));
                }
            }
            case "sqref" -> {
                String cells = xml.getElementText();
                ownStyles.forEach(own -> rules.add(new Rule(Parts.file(part), cells, own)));
                ownStyles.clear();
            }
            default -> {}
        }
    }

    /** The library does not read whole columns or rows, such as B:B. */
    private static CellRangeAddress range(String cells) {
        return CellRangeAddress.valueOf(cells.replace("$", "")
                .replaceFirst("^([A-Z]+):([A-Z]+)$", "$1\\1:$2\\1048576")
                .replaceFirst("^(\\d+):(\\d+)$", "A$1:XFD$2"));
    }
}
