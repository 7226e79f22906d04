package gavel.client.sheet;

import static gavel.client.sheet.Workbooks.bids;
import static gavel.client.sheet.Workbooks.rawWorkbook;
import static gavel.client.sheet.Workbooks.texts;
import static gavel.client.sheet.Workbooks.withoutStyles;
import static gavel.client.sheet.Workbooks.workbook;
import static gavel.client.sheet.Workbooks.zip;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.exchange.Imports;
import gavel.client.trader.Wish;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.sheet.Report;
import gavel.sheet.Sheet;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SheetTest {
    private static final Report<Wish> REPORT = new Report<Wish>()
            .column("lot", Wish::lot)
            .column("amount", Wish::amount)
            .column("deposit", Wish::deposit)
            .column("reference", Wish::reference);

    static Stream<byte[]> savedForms() throws IOException {
        return Stream.of(
                "lot,amount,reference\n007,1234.5,Müller €".getBytes(UTF_8),
                "\uFEFFlot, amount, reference\r007, \"1,234.50\", Mu\u0308ller\u00a0€\r".getBytes(UTF_8),
                "Lot,Amount [EUR],Reference\n\u200e007,1234.4999999999998,Müller €".getBytes(UTF_8),
                "lot;amount in € per lot;reference\n\uFEFFlot;amount;reference\n007;1234,5;Müller €".getBytes(UTF_8),
                "lot,amount,reference\nLot,Amount,Reference\n007,1234.5,Müller €".getBytes(UTF_8),
                "sep=;\r\n# Gebote, \"März\";;\r\n;;\r\nReference;LOT ;Amount (EUR);\r\n\r\nMüller €;007;1.234,50 €;\r\n;;;\r\n"
                        .getBytes(Charset.forName("windows-1252")),
                "\uFEFFlot\tnote\tamount\treference\r\n007\ta;b,c\t1234,5\t\"Müller\n€\"\r\n".getBytes(UTF_16LE),
                workbook(book -> {
                    book.newWorksheet("Read me").value(0, 0, "Bids follow");
                    Worksheet sheet = bids(book, "Bids");
                    sheet.value(3, 0, "007");
                    sheet.value(3, 1, 1234.4999999999998);
                    sheet.style(3, 1).format("#,##0.00 \"EUR\";[Red]-#,##0.00").set();
                    sheet.value(3, 2, "Müller €");
                }),
                withoutStyles(workbook(book -> {
                    Worksheet sheet = bids(book, "Bids");
                    sheet.value(3, 0, "007");
                    sheet.value(3, 1, 1234.5);
                    sheet.value(3, 2, "Müller €");
                })));
    }

    @ParameterizedTest
    @MethodSource("savedForms")
    void everySavedFormReadsAlike(byte[] file) {
        assertThat(REPORT.csv(read(file))).isEqualTo("lot,amount,deposit,reference\n007,1234.50,,Müller €\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Title//lot;amount/a;1/b;1.234 | row 5, column amount: "1.234" is ambiguous
            lot,amount/a,12,50            | row 2: it has more cells than the header
            lot,amount,/a,12,50           | row 2: "50" is in a column with no heading
            lot;amount/a;                 | row 2, column amount: it is empty
            lot;amount/a;1/Total;1        | row 3, column lot: "Total" looks like a row of totals
            lot;amount/a;1/Total (EUR);1  | looks like a row of totals
            lot;amount [kEUR]/a;1         | Row 1 has "lot", "amount [keur]". A heading may give its unit only as euros
            lot;amount/a\033[2Jb;1        | "a?[2Jb" has an invisible or damaged character
            lot;amount/a;1/Subtotal a;1/b;1 | row 3, column lot: "Subtotal a" looks like a row of totals
            lot;amount/;EUR/a;1           | If this is a row of units, delete it
            lot;amount;Amount/a;1;2       | two columns named amount
            lot;price/a;1                 | names the columns lot and amount
            lot;amount/                   | no rows below the header
            lot;amount/a;"1/b;2           | cannot be read
            """)
    void aFaultIsNamedWithItsPlace(String lines, String message) {
        assertThatThrownBy(() -> read(lines.replace('/', '\n').getBytes(UTF_8))).hasMessageContaining(message);
    }

    @Test
    void aWorkbookCannotPassOffADateOrAFractionOfACent() throws IOException {
        byte[] file = workbook(book -> {
            Worksheet sheet = bids(book, "Bids");
            for (int row = 2; row <= 4; row++) {
                sheet.value(row, 0, "a");
            }
            sheet.value(2, 1, LocalDate.of(2027, 5, 12));
            sheet.style(2, 1).format("dd. mmm").set();
            sheet.value(3, 1, 1.234);
            sheet.formula(4, 1, "B4*2");
        });
        assertThatThrownBy(() -> read(file))
                .hasMessageContainingAll(
                        "row 3, column amount: the spreadsheet has made a date",
                        "row 4, column amount: \"1.234\" is not a whole number of cents",
                        "row 5, column amount: \"=B4*2\" has no value");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <calcPr fullCalcOnLoad="1"/>               |                                     | <v>0</v>
            <calcPr fullCalcOnLoad="true"/>            |                                     | <v>7</v>
            <calcPr calcMode="manual" calcOnSave="0"/> |                                     | <v>7</v>
                                                       | <sheetCalcPr fullCalcOnLoad="1"/>   | <v>0</v>
                                                       |                                     | <v></v>
                                                       |                                     |
            """)
    void aFormulaThatWasNeverCalculatedIsRefusedInEveryKindOfFile(String inBook, String inSheet, String value)
            throws IOException {
        String formula = "<c><f>100*1.1</f>" + Objects.toString(value, "") + "</c>";
        String one = "<c><v>1</v></c>";
        String key = SigningKey.generate(new Random(1)).verifyingKey().toString();
        Map<Sheet.Layout<?>, List<String>> files = Map.of(
                Wish.FILE, List.of(texts("lot", "amount"), texts("north")),
                Imports.LOTS, List.of(texts("lot", "reserve"), texts("north")),
                Imports.TRANSFERS, List.of(texts("account", "amount"), texts("anna")),
                Imports.ACCOUNTS, List.of(texts("account", "key", "deposit"), texts("anna", key)));
        for (var kind : files.entrySet()) {
            byte[] file = rawWorkbook(
                    Objects.toString(inBook, ""),
                    Objects.toString(inSheet, ""),
                    kind.getValue().getFirst(),
                    kind.getValue().getLast() + formula);
            assertThatThrownBy(() -> kind.getKey().read("file", file))
                    .hasMessageContainingAll("row 2, column", "\"=100*1.1\" has no value", "recalculate");
        }
        byte[] typed = rawWorkbook(
                Objects.toString(inBook, ""), "", texts("lot", "amount", "# total"), texts("north") + one + formula);
        assertThat(read(typed)).extracting(Wish::amount).containsExactly(new Money(100));
    }

    @Test
    void calculatedFormulasCountAsWhatTheyShow() throws IOException {
        String blank = "<c t=\"str\"><f>IF(D3=0,\"\",D3)</f><v></v></c>";
        byte[] file = rawWorkbook(
                "<calcPr calcMode=\"manual\"/>",
                "",
                texts("lot", "amount", "deposit"),
                texts("north") + "<c><f>100*1.1</f><v>110.00000000000001</v></c>" + blank,
                blank.repeat(3));
        assertThat(REPORT.csv(read(file))).endsWith("reference\nnorth,110.00,,\n");
    }

    @Test
    void aReferenceTakesWhateverTheSpreadsheetMadeOfIt() throws IOException {
        byte[] file = workbook(book -> {
            Worksheet sheet = bids(book, "Bids");
            for (int row = 2; row <= 4; row++) {
                sheet.value(row, 0, "a");
                sheet.value(row, 1, 1);
            }
            sheet.value(2, 2, LocalDate.of(2027, 3, 1));
            sheet.style(2, 2).format("yyyy-mm-dd").set();
            sheet.formula(3, 2, "urgent");
            sheet.value(4, 2, 17);
        });
        assertThat(read(file)).extracting(Wish::reference).containsExactly("2027-03-01", "=urgent", "17");
    }

    @Test
    void aRowWithNoNumberFollowsTheOneBefore() throws IOException {
        Map<String, String> parts = Workbooks.parts(rawWorkbook("", "", texts("lot", "amount"), texts("a", "5")));
        parts.compute(
                "xl/worksheets/sheet1.xml",
                (_, xml) -> Objects.requireNonNull(xml).replace(" r=\"2\"", "").replace("r=\"1\"", "r=\"3\""));
        assertThat(Wish.BOOK.read("book", Workbooks.zip(parts)).rows())
                .extracting(Wish::lot)
                .containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({"revoked", "suspended", "lot_withdrawn", "incomplete", "void"})
    void aBidThatTheResultShowsAsVoidIsNotPlaced(String state) {
        assertThatThrownBy(() -> read(("lot,amount,state\na,5," + state).getBytes(UTF_8)))
                .hasMessageContaining("row 2, column state");
    }

    @Test
    void aStrictWorkbookIsToldHowToBeSaved() throws IOException {
        Map<String, String> parts = Workbooks.parts(rawWorkbook("", "", texts("lot", "amount"), texts("a", "5")));
        parts.replaceAll((_, part) -> part.replaceAll(
                "http://schemas.openxmlformats.org/(spreadsheetml|officeDocument)/2006/",
                "http://purl.oclc.org/ooxml/$1/"));
        assertThatThrownBy(() -> read(zip(parts)))
                .hasMessageContainingAll("Strict Open XML", "save it as an ordinary xlsx file or as CSV");
    }

    @Test
    void anotherKindOfWorkbookIsToldHowToBeSaved() throws IOException {
        byte[] strict = rawWorkbook("", "", texts("lot", "amount"), "<c t=\"d\"><v>2027-03-01</v></c>");
        assertThatThrownBy(() -> read(strict)).hasMessageContaining("save it as an ordinary xlsx file or as CSV");
        byte[] ods = zip(Map.of("mimetype", "application/vnd.oasis.opendocument.spreadsheet", "content.xml", "<a/>"));
        assertThatThrownBy(() -> read(ods)).hasMessageContainingAll("ods", "save it as xlsx or CSV");
        assertThatThrownBy(() -> read(zip(Map.of("xl/workbook.bin", ""))))
                .hasMessageContaining("save it as xlsx or CSV");
    }

    @Test
    void aLotsNameIsTextThatRunsNoFormulaAndReadsBackTheSame() {
        List<String> names = List.of("DE-LU>FR 00:00-01:00", "Tromsø", "=1+1", "a;=1+1", "a;'@b", "\"x\", y", "../#?%");
        String csv = REPORT.csv(names.stream()
                .map(lot -> Wish.of(lot, Money.ZERO, Optional.empty(), ""))
                .toList());
        assertThat(csv).contains("\n'=1+1,", "\na;'=1+1,");
        assertThat(read(csv.getBytes(UTF_8))).extracting(Wish::lot).isEqualTo(names);
    }

    @Test
    void twoSheetsOfBidsOrHalfAWorkbookAreRefused() throws IOException {
        byte[] file = workbook(book -> {
            bids(book, "Monday");
            bids(book, "Tuesday");
        });
        assertThatThrownBy(() -> read(file)).hasMessageContaining("both \"Monday\" and \"Tuesday\"");
        assertThatThrownBy(() -> read(Arrays.copyOf(file, file.length / 2))).hasMessageContaining("cannot be read");
    }

    @Test
    void anExportRunsNoFormulaAndReadsBackTheSame() {
        List<Wish> wishes = Stream.of("=1+1", "'@x", "-a", "it's")
                .map(reference -> Wish.of("a", Money.ZERO, Optional.empty(), reference))
                .toList();
        String csv = REPORT.csv(wishes);
        assertThat(csv).contains(",'=1+1\n", ",''@x\n", ",'-a\n", ",it's\n");
        assertThat(read(csv.getBytes(UTF_8))).extracting(Wish::reference).containsExactly("=1+1", "'@x", "-a", "it's");
    }

    private static List<Wish> read(byte[] file) {
        return Wish.FILE.read("bids", file).rows();
    }
}
