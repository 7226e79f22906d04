package gavel.sheet;

import static gavel.sheet.Parts.attribute;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLStreamReader;

/**
 * A workbook's number formats, by id. The xlsx library knows only some of the built-in ones, and lets the formats of
 * tables and conditions, whose ids mean nothing, replace those of cells.
 */
final class Formats implements Parts.Reader {
    private final Map<String, CellFormat> byId = new HashMap<>();
    private final List<String> idsOfStyles = new ArrayList<>();
    private boolean listing;
    private boolean listingStyles;

    CellFormat of(String id) {
        return byId.computeIfAbsent(id, _ -> CellFormat.of(builtIn(Integer.parseInt(id))));
    }

    /** By a cell's style, the formats that show words beside a text. */
    Map<String, CellFormat> wordedStyles() {
        Map<String, CellFormat> worded = new HashMap<>();
        for (int style = 0; style < idsOfStyles.size(); style++) {
            CellFormat format = byId.getOrDefault(idsOfStyles.get(style), CellFormat.GENERAL);
            if (!(format.before() + format.after()).isBlank()) {
                worded.put(String.valueOf(style), format);
            }
        }
        return worded;
    }

    @Override
    public void onElement(String part, String element, XMLStreamReader xml) {
        if (element.endsWith("Xfs")) {
            listingStyles = element.equals("cellXfs");
        } else if (listingStyles && element.equals("xf")) {
            idsOfStyles.add(attribute(xml, "numFmtId"));
        }
        if (!element.equals("numFmt")) {
            listing = element.equals("numFmts");
        } else if (listing) {
            byId.put(attribute(xml, "numFmtId"), CellFormat.of(attribute(xml, "formatCode")));
        }
    }

    /** What a positive number looks like. Currencies follow the reader's own settings, and all dates are alike here. */
    private static String builtIn(int id) {
        return switch (id) {
            case 0, 49 -> "General";
            case 1, 59 -> "0";
            case 2, 60 -> "0.00";
            case 3, 5, 6, 37, 38, 41, 42, 61, 63, 64 -> "#,##0";
            case 4, 7, 8, 39, 40, 43, 44, 62, 65, 66 -> "#,##0.00";
            case 9, 67 -> "0%";
            case 10, 68 -> "0.00%";
            case 11, 48 -> "0.00E+00";
            case 12, 13, 69, 70 -> "# ?/?";
            default -> (id >= 14 && id <= 22) || (id >= 27 && id <= 81) ? "yyyy-mm-dd" : "General";
        };
    }
}
