package gavel.sheet;

import static gavel.sheet.Parts.attribute;
import static gavel.sheet.Parts.file;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.CellRangeAddress;

/** The cells whose stored text is not what a person sees in their place: those under a merge, and some with a phonetic guide. */
final class UnclearCells implements Parts.Reader {
    private static final int MAX_SPANS = 1_000_000;

    /** Rows of one column, up to and including {@code lastRow}. */
    private record Span(int lastRow, Grid.Cell.Kind kind) {}

    private final Map<String, String> sheetFiles = new HashMap<>();

    /** By the sheet's file, the column and the first row, which count from 0. */
    private final Map<String, NavigableMap<Integer, NavigableMap<Integer, Span>>> spans = new HashMap<>();

    private int spanCount;
    private String address = "";

    String fileOf(String sheetId) {
        return sheetFiles.getOrDefault(sheetId, "");
    }

    /** The line of that sheet with such cells marked. */
    Grid.Line mark(String sheetId, Grid.Line line) {
        var columns = spans.get(fileOf(sheetId));
        if (columns == null) {
            return line;
        }
        List<Grid.Cell> cells = IntStream.range(0, Math.max(line.cells().size(), columns.lastKey() + 1))
                .mapToObj(column -> Optional.ofNullable(columns.get(column))
                        .map(rows -> rows.floorEntry((int) line.number() - 1))
                        .map(Map.Entry::getValue)
                        .filter(span -> span.lastRow() >= line.number() - 1)
                        .map(span -> new Grid.Cell(
                                span.kind(),
                                span.kind() == Grid.Cell.Kind.MERGED
                                        ? ""
                                        : line.cell(column).text()))
                        .orElse(line.cell(column)))
                .toList();
        return new Grid.Line(line.number(), cells);
    }

    @Override
    public void onElement(String part, String element, XMLStreamReader xml) {
        switch (element) {
            case "Relationship" -> {
                if (attribute(xml, "Type").endsWith("/worksheet")) {
                    sheetFiles.put(attribute(xml, "Id"), file(attribute(xml, "Target")));
                }
            }
            case "mergeCell" -> add(part, attribute(xml, "ref"), Grid.Cell.Kind.MERGED);
            case "c" -> address = attribute(xml, "r");
            case "si", "comment" -> address = "";
            // The library leaves a guide out of a shared text, but joins it to one that is stored in its cell.
            case "rPh" -> {
                if (!address.isEmpty()) {
                    add(part, address, Grid.Cell.Kind.PHONETIC);
                }
            }
            default -> {}
        }
    }

    private void add(String part, String reference, Grid.Cell.Kind kind) {
        CellRangeAddress range = CellRangeAddress.valueOf(reference);
        int end = Math.min(range.getLastColumn() + 1, XlsxGrids.MAX_COLUMNS);
        for (int column = range.getFirstColumn(); column < end; column++) {
            boolean holdsValue = kind == Grid.Cell.Kind.MERGED && column == range.getFirstColumn();
            if (++spanCount > MAX_SPANS) {
                throw new IllegalArgumentException("it has more than " + MAX_SPANS + " merged cells");
            }
            int firstRow = range.getFirstRow() + (holdsValue ? 1 : 0);
            if (firstRow <= range.getLastRow()) {
                spans.computeIfAbsent(file(part), _ -> new TreeMap<>())
                        .computeIfAbsent(column, _ -> new TreeMap<>())
                        .put(firstRow, new Span(range.getLastRow(), kind));
            }
        }
    }
}
