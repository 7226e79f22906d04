package gavel.client.sheet;

import static gavel.client.sheet.Workbooks.parts;
import static gavel.client.sheet.Workbooks.rawWorkbook;
import static gavel.client.sheet.Workbooks.texts;
import static gavel.client.sheet.Workbooks.zip;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.trader.Wish;
import gavel.protocol.Money;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A workbook's cell is read as a spreadsheet shows it, or refused. A format is a code, or # and a built-in id. */
class ShownCellsTest {
    private static final String HEADER = texts("lot", "amount", "deposit");
    private static final String ONE = "<c><v>1</v></c>";

    @ParameterizedTest
    @ValueSource(strings = {"#14", "#22", "#27", "#31", "#36", "#46", "#50", "#56", "#58", "#81"})
    void everyBuiltInDateIsADateWhateverATablesFormatIsNumbered(String format) throws IOException {
        byte[] file = formatted(format, texts("a") + number("46154"));
        assertThatThrownBy(() -> read(file))
                .hasMessageContaining("row 2, column amount: the spreadsheet has made a date");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            0.8     | #9
            0.8     | 0.0%
            11500   | #,##0.00\\ [$NOK]
            11500   | [$£-809]#,##0.00
            11500   | $#,##0.00
            12      | 0 "k€"
            12      | 0.0 "ct/kWh"
            12000   | #,##0,
            12000   | [>=1000]0.0,"k";0.00
            1234.56 | #3
            1234.56 | #11
            12      | ;;;
            """)
    void anAmountThatIsShownAsSomethingElseIsRefused(String value, String format) throws IOException {
        byte[] file = formatted(format, texts("a") + number(value));
        assertThatThrownBy(() -> read(file)).hasMessageContainingAll("row 2, column amount", "does not show");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#0",
                "#4",
                "#39",
                "#44",
                "#49",
                "0.0",
                "0.0000E+00",
                "#,##0.00\\ [$€-407]",
                "[$EUR]\\ #,##0.00",
                "[$-407]General",
                "#,##0.00\\ \"€/lot\";[Red]\\-#,##0.00;\"free\"",
                "#\\ ##0.00",
                "#'##0.00",
                "[Blue]0.00_)",
                "[$€-2]\\ #,##0.00",
                "_-* #,##0.00\\ \"€\"_-;\\-* #,##0.00\\ \"€\"_-;_-* \"-\"??\\ \"€\"_-;_-@_-"
            })
    void anAmountInEurosIsRead(String format) throws IOException {
        assertThat(read(formatted(format, texts("a") + number("1234.5"))))
                .extracting(Wish::amount)
                .containsExactly(new Money(123450));
    }

    @ParameterizedTest
    @ValueSource(strings = {"#,##0.-- [$€-407]", "#,##0.\\-\\-\\ \"€\"", "0\",-\""})
    void wholeEurosMayHaveADashForTheCents(String format) throws IOException {
        assertThat(read(formatted(format, texts("a") + number("1200"))))
                .extracting(Wish::amount)
                .containsExactly(new Money(120000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.00\" €/MWh\"", "0\" €/(MW·h)\"", "0\" €/MW/15min\""})
    void aPriceThatIsShownForEachMegawattIsNoSumForAWholeLot(String format) {
        assertThatThrownBy(() -> read(formatted(format, texts("a") + number("1200"))))
                .hasMessageContaining("would count as a sum");
    }

    @ParameterizedTest
    @CsvSource({"1.1, #2, 1.10", "42, 0000, 0042", "42, #0, 42", "42, #3, 42", "1.1, #49, 1.1", "12345, 000, 12345"})
    void aNameIsReadAsShown(String value, String format, String shown) throws IOException {
        assertThat(read(formatted(format, number(value) + ONE)))
                .extracting(Wish::lot)
                .containsExactly(shown);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {"1.15|0.0", "1001|#3", "7|\"L-\"000", "1234|00\\-00", "1|#9"})
    void aNameThatIsShownAsMoreThanDigitsIsRefused(String value, String format) throws IOException {
        byte[] file = formatted(format, number(value) + ONE);
        assertThatThrownBy(() -> read(file)).hasMessageContainingAll("row 2, column lot", "format it as text");
    }

    @Test
    void aMergedCellIsRefusedOnlyWhereItIsUsed() throws IOException {
        String[] rows = {HEADER, texts("a") + ONE + ONE, texts("b") + ONE};
        byte[] deposits = rawWorkbook("", "<mergeCells><mergeCell ref=\"C2:C3\"/></mergeCells>", rows);
        assertThatThrownBy(() -> read(deposits)).hasMessageContaining("row 3, column deposit: it is merged");
        byte[] others =
                rawWorkbook("", "<mergeCells><mergeCell ref=\"D1:E3\"/><mergeCell ref=\"A4:C5\"/></mergeCells>", rows);
        assertThat(read(others)).extracting(Wish::lot).containsExactly("a", "b");
    }

    @Test
    void textIsReadWithoutItsEscapesAndNeverWithItsPhoneticGuide() throws IOException {
        assertThat(read(rawWorkbook("", "", HEADER, texts("north_x000D_\n") + ONE, texts("a_x005F_x0041_") + ONE)))
                .extracting(Wish::lot)
                .containsExactly("north", "a_x0041_");
        String guided = "<c r=\"A2\" t=\"inlineStr\"><is><t>北</t><rPh sb=\"0\" eb=\"1\"><t>キタ</t></rPh></is></c>";
        byte[] file = rawWorkbook("", "", HEADER, guided + ONE);
        assertThatThrownBy(() -> read(file)).hasMessageContaining("row 2, column lot: it has a phonetic guide");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<t>50\n100</t>",
                "<r><t>50</t></r><r><rPr><sz val=\"11\"/></rPr><t xml:space=\"preserve\"> 100</t></r>",
                "<r><rPr><strike/></rPr><t>120</t></r><r><t xml:space=\"preserve\"> 150</t></r>",
                "<r><t>120</t></r><r><rPr><vertAlign val=\"superscript\"/></rPr><t>1</t></r>"
            })
    void anAmountInPiecesIsRefusedWhereverItsTextIsStored(String pieces) throws IOException {
        byte[] inCell = rawWorkbook("", "", HEADER, texts("a") + inline(pieces), texts("b") + ONE);
        Map<String, String> parts = parts(rawWorkbook("", "", HEADER, texts("a") + "<c t=\"s\"><v>1</v></c>"));
        parts.put("xl/sharedStrings.xml", "<sst><si><t>x</t></si><si>" + pieces + "</si></sst>");
        for (byte[] file : List.of(inCell, zip(parts))) {
            assertThatThrownBy(() -> read(file)).hasMessageContainingAll("row 2, column amount", "is in pieces");
        }
    }

    @Test
    void boldFiguresAndALotWithARaisedPieceAreRead() throws IOException {
        String lot = "<r><t>CO</t></r><r><rPr><vertAlign val=\"subscript\"/></rPr><t>2</t></r>";
        String amount = "<r><rPr><b/><strike val=\"false\"/></rPr><t>12</t></r><r><t>.50</t></r>";
        assertThat(read(rawWorkbook("", "", HEADER, inline(lot) + inline(amount))))
                .extracting(wish -> wish.lot() + " " + wish.amount())
                .containsExactly("CO2 12.50");
    }

    @ParameterizedTest
    @ValueSource(strings = {ONE, "<c><v>1.005</v></c>", "<c><f>B3*2</f></c>", "<c t=\"e\"><v>#N/A</v></c>"})
    void aRowAboveTheHeaderIsRefused(String amount) throws IOException {
        byte[] file = rawWorkbook("", "", texts("a") + amount, HEADER, texts("m") + ONE);
        assertThatThrownBy(() -> read(file)).hasMessageContaining("row 1: it is above the header");
    }

    @Test
    void aWorkbookWithManyComparisonsIsSound() throws IOException {
        String formula = "<c><f>" + "A1&gt;".repeat(100_001) + "0</f><v>1</v></c>";
        assertThat(read(rawWorkbook("", "", HEADER, texts("a") + ONE + formula)))
                .hasSize(1);
    }

    private static String inline(String pieces) {
        return "<c t=\"inlineStr\"><is>" + pieces + "</is></c>";
    }

    private static List<Wish> read(byte[] file) {
        return Wish.FILE.read("bids", file).rows();
    }

    private static String number(String value) {
        return "<c s=\"1\"><v>" + value + "</v></c>";
    }

    /** It also has a table's format, which a spreadsheet may number like any other. */
    private static byte[] formatted(String format, String row) throws IOException {
        boolean builtIn = format.matches("#[0-9]+");
        String id = builtIn ? format.substring(1) : "170";
        String own = builtIn
                ? ""
                : "<numFmt numFmtId=\"170\" formatCode=\""
                        + format.replace("\"", "&quot;").replace(">", "&gt;") + "\"/>";
        Map<String, String> parts = parts(rawWorkbook("", "", HEADER, row));
        parts.put("xl/styles.xml", """
                <styleSheet><numFmts>%s</numFmts><cellXfs><xf numFmtId="0"/><xf numFmtId="%s"/></cellXfs>
                <dxfs><dxf><numFmt numFmtId="%s" formatCode="0.00000"/></dxf></dxfs></styleSheet>
                """.formatted(own, id, id));
        return zip(parts);
    }
}
