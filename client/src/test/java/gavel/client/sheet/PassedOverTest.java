package gavel.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import gavel.client.trader.BidName;
import gavel.client.trader.Repricing;
import gavel.client.trader.Wish;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts of a file that change what it means must not be passed over. */
class PassedOverTest {
    @Test
    void rowsForSeveralAuctionsAreRefused() {
        byte[] file = "auction,lot,amount\nmonday,north,100\ntuesday,north,1900".getBytes(UTF_8);

        assertThatIllegalArgumentException().isThrownBy(() -> Wish.BOOK.read("bids", file));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lot,amount,state\nnorth,100,active\nsouth,190,cancelled",
                "lot,amount,state,stamp\nnorth,100,acknowledged,\nsouth,190,cancelled,",
                "lot,slot,amount,quantity\nnorth,10:00,30,5\nnorth,11:00,20,5",
                "lot,amount,quantity,filled\nnorth,30,50,50"
            })
    void aTradersOwnColumnIsNotTakenForOneOfAList(String file) {
        assertThatIllegalArgumentException().isThrownBy(() -> Wish.FILE.read("bids", file.getBytes(UTF_8)));
    }

    @Test
    void norIsItsOwnStateInAFileOfChanges() {
        byte[] file = "lot,amount,state\nnorth,100,withdrawn".getBytes(UTF_8);

        assertThatIllegalArgumentException().isThrownBy(() -> Repricing.FILE.read("bids", file));
        assertThatIllegalArgumentException().isThrownBy(() -> BidName.FILE.read("bids", file));
    }

    @ParameterizedTest
    @ValueSource(strings = {"B2", "A5 B1:B9", "B:B", "2:2"})
    void aConditionMayShowAnAmountInAnotherUnit(String cells) throws IOException {
        String listed = "<conditionalFormatting sqref=\"%s\"><cfRule dxfId=\"1\"/></conditionalFormatting>";
        String kroner = "<numFmt numFmtId=\"170\" formatCode=\"0.00 &quot;NOK&quot;\"/>";
        String own =
                "<extLst><conditionalFormatting><cfRule><dxf>%s</dxf></cfRule><sqref>%s</sqref></conditionalFormatting></extLst>"
                        .formatted(kroner, cells);
        String plain = "<numFmt numFmtId=\"170\" formatCode=\"0.00\"/>";

        for (byte[] file : List.of(conditional(kroner, listed.formatted(cells)), conditional(plain, own))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Wish.FILE.read("bids", file))
                    .withMessageContaining("NOK");
        }
        for (byte[] file :
                List.of(conditional(plain, listed.formatted(cells)), conditional(kroner, listed.formatted("C2 B3")))) {
            assertThat(Wish.FILE.read("bids", file).rows())
                    .map(wish -> wish.amount().toString())
                    .containsExactly("1200.00");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTextIsReadWithTheWordsThatItsFormatAdds(int row) throws IOException {
        Function<String, byte[]> formatted = format -> assertDoesNotThrow(() -> Workbooks.workbook(book -> {
            Worksheet sheet = Workbooks.bids(book, "Bids");
            sheet.value(2, 0, "north");
            sheet.value(2, 1, "1200.00");
            sheet.style(row, 1).format(format).set();
        }));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Wish.FILE.read("bids", formatted.apply("@\\ \\(\\N\\O\\K\\)")));
        assertThat(Wish.FILE.read("bids", formatted.apply("0.00;-0.00;0;_-@_-")).rows())
                .hasSize(1);
    }

    /** The amount is in B2, and the format is the second of the conditions' styles. */
    private static byte[] conditional(String format, String inSheet) throws IOException {
        Map<String, String> parts = Workbooks.parts(Workbooks.rawWorkbook(
                "", inSheet, Workbooks.texts("lot", "amount"), Workbooks.texts("north") + "<c><v>1200</v></c>"));
        parts.put(
                "xl/styles.xml",
                parts.get("xl/styles.xml")
                        .replaceFirst("<dxfs.*</dxfs>", "")
                        .replace("</styleSheet>", "<dxfs><dxf/><dxf>" + format + "</dxf></dxfs></styleSheet>"));
        return Workbooks.zip(parts);
    }

    @Test
    void aWrongHeadingDoesNotMakeAnotherSheetCount() throws IOException {
        byte[] file = Workbooks.workbook(book -> {
            Worksheet today = Workbooks.bids(book, "Today");
            today.value(1, 1, "Price");
            today.value(2, 0, "north");
            today.value(2, 1, 100);
            Worksheet old = Workbooks.bids(book, "Last week");
            old.value(2, 0, "north");
            old.value(2, 1, 1900);
        });

        assertThatIllegalArgumentException().isThrownBy(() -> Wish.BOOK.read("bids", file));
    }
}
