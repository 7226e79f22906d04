package gavel.sheet;

import static gavel.sheet.Parts.attribute;

import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Whether the values that a workbook stores beside its formulas are their results. A program that writes formulas but
 * cannot calculate stores 0 or nothing, and asks the spreadsheet to calculate on loading. The xlsx library shows neither
 * that request nor the difference between no value and an empty text.
 */
final class Calculation implements Parts.Reader {
    private boolean pending;
    private boolean givesText;
    private boolean needsValue;

    boolean isPending() {
        return pending;
    }

    @Override
    public void onElement(String part, String element, XMLStreamReader xml) throws XMLStreamException {
        switch (element) {
            case "calcPr", "sheetCalcPr" ->
                pending |= is(true, xml, "fullCalcOnLoad")
                        || is(false, xml, "calcCompleted")
                        || (is(false, xml, "calcOnSave")
                                && attribute(xml, "calcMode").equals("manual"));
            case "c" -> givesText = attribute(xml, "t").equals("str");
            case "v" -> pending |= needsValue && xml.getElementText().isEmpty();
            default -> {}
        }
        needsValue = element.equals("f") && !givesText;
    }

    private static boolean is(boolean value, XMLStreamReader xml, String name) {
        return attribute(xml, name).matches(value ? "1|true" : "0|false");
    }
}
