package gavel.sheet;

import static gavel.sheet.Parts.attribute;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** A workbook's texts of which a piece is struck out, raised or lowered. The xlsx library joins the pieces. */
final class MarkedTexts implements Parts.Reader {
    private final Set<String> marked = new HashSet<>();
    private final StringBuilder text = new StringBuilder();
    private String textsPart = "";
    private boolean inPieceFormat;
    private boolean isMarked;
    private boolean endsInDigit;

    /** For after the scan. */
    boolean has(String joined) {
        endText();
        return marked.contains(joined);
    }

    @Override
    public void onElement(String part, String element, XMLStreamReader xml) throws XMLStreamException {
        if (element.equals("si") || element.equals("is")) {
            textsPart = part;
        }
        // Drawings and comments have elements of the same names.
        if (!part.equals(textsPart)) {
            return;
        }
        switch (element) {
            case "si", "is", "rPh" -> endText();
            case "rPr" -> inPieceFormat = true;
            case "strike", "vertAlign" ->
                isMarked |= inPieceFormat && !List.of("0", "false", "baseline").contains(attribute(xml, "val"));
            case "t" -> {
                inPieceFormat = false;
                append(xml.getElementText());
            }
            default -> {}
        }
    }

    /** A piece may take its marks from the cell's font, so two that meet between digits count as marked. */
    private void append(String piece) {
        String shown = Texts.visible(piece);
        if (!shown.isEmpty()) {
            isMarked |= endsInDigit && Character.isDigit(shown.charAt(0));
            endsInDigit = Character.isDigit(shown.charAt(shown.length() - 1));
        }
        text.append(piece);
    }

    private void endText() {
        if (isMarked) {
            marked.add(text.toString());
        }
        text.setLength(0);
        isMarked = false;
        endsInDigit = false;
    }
}
