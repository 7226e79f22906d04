package gavel.sheet;

import static gavel.sheet.Parts.attribute;

import java.util.HashMap;
import java.util.Map;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.CellAddress;

/** The cells whose format shows words beside a text. The xlsx library gives no format for a text. */
final class WordedCells implements Parts.Reader {
    private record Place(String sheetFile, int row, int column) {}

    private final Map<String, CellFormat> styles;
    private final Map<Place, CellFormat> cells = new HashMap<>();
    private String sheetPart = "";
    private int row;
    private int column;

    /** @param styles see {@link Formats#wordedStyles} */
    WordedCells(Map<String, CellFormat> styles) {
        this.styles = styles;
    }

    /** Rows and columns count from 0. */
    CellFormat at(String sheetFile, int atRow, int atColumn) {
        return cells.getOrDefault(new Place(sheetFile, atRow, atColumn), CellFormat.GENERAL);
    }

    @Override
    public void onElement(String part, String element, XMLStreamReader xml) {
        String address = attribute(xml, "r");
        if (element.equals("sheetData")) {
            sheetPart = part;
            row = -1;
        } else if (part.equals(sheetPart) && element.equals("row")) {
            row = address.isEmpty() ? row + 1 : Integer.parseInt(address) - 1;
            column = -1;
        } else if (part.equals(sheetPart) && element.equals("c")) {
            column = address.isEmpty() ? column + 1 : new CellAddress(address).getColumn();
            CellFormat format = styles.get(attribute(xml, "s").replaceFirst("^$", "0"));
            if (format != null) {
                cells.put(new Place(Parts.file(part), row, column), format);
            }
        }
    }
}
