package gavel.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.trader.BidName;
import gavel.client.trader.Wish;
import java.io.IOException;
import java.time.LocalDate;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShownReferenceTest {
    @Test
    void aNumericReferenceKeepsTheZerosThatItsCellShows() throws IOException {
        byte[] file = Workbooks.workbook(book -> {
            Worksheet sheet = Workbooks.bids(book, "Bids");
            sheet.value(2, 0, "north");
            sheet.value(2, 1, 1900);
            sheet.value(2, 2, 42);
            sheet.style(2, 2).format("0000").set();
        });
        assertThat(Wish.FILE.read("bids.xlsx", file).rows())
                .extracting(Wish::reference)
                .containsExactly("0042");
    }

    @ParameterizedTest
    @ValueSource(strings = {"dd.mm.yyyy", "d-mmm", "mm-dd-yy"})
    void aDateThatTheSheetsCsvWouldSpellOtherwiseIsRefused(String format) throws IOException {
        byte[] file = withDate(format);
        assertThatThrownBy(() -> Wish.FILE.read("bids.xlsx", file))
                .hasMessageContaining("column reference")
                .hasMessageContaining("format it as text");
    }

    @Test
    void oneThatIsSpeltAlikeEverywhereIsRead() throws IOException {
        assertThat(Wish.FILE.read("bids.xlsx", withDate("yyyy-mm-dd")).rows())
                .extracting(Wish::reference)
                .containsExactly("2027-03-01");
    }

    @ParameterizedTest
    @ValueSource(longs = {2027030100000001L, 2027030100000000L})
    void aNumberWithMoreDigitsThanASpreadsheetKeepsIsRefused(long reference) throws IOException {
        byte[] file = withNumber(reference);
        assertThatThrownBy(() -> Wish.FILE.read("bids.xlsx", file)).hasMessageContaining("may have lost digits");
        assertThatThrownBy(() -> BidName.FILE.read("bids.xlsx", file)).hasMessageContaining("column reference");
    }

    @Test
    void oneWithFifteenIsRead() throws IOException {
        assertThat(Wish.FILE.read("bids.xlsx", withNumber(202703010000001L)).rows())
                .extracting(Wish::reference)
                .containsExactly("202703010000001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.02703E+11", "2,02703E+15", "2.027030100000001e+16", "2E+11"})
    void aLongNumberThatWasShortenedInSavingCsvIsRefused(String reference) {
        byte[] file = ("lot;amount;reference\nnorth;1900;" + reference).getBytes(UTF_8);
        assertThatThrownBy(() -> Wish.FILE.read("bids.csv", file)).hasMessageContaining("may have lost digits");
    }

    private static byte[] withNumber(long reference) throws IOException {
        return Workbooks.workbook(book -> {
            Worksheet sheet = Workbooks.bids(book, "Bids");
            sheet.value(2, 0, "north");
            sheet.value(2, 1, 1900);
            sheet.value(2, 2, reference);
        });
    }

    private static byte[] withDate(String format) throws IOException {
        return Workbooks.workbook(book -> {
            Worksheet sheet = Workbooks.bids(book, "Bids");
            sheet.value(2, 0, "north");
            sheet.value(2, 1, 1900);
            sheet.value(2, 2, LocalDate.of(2027, 3, 1));
            sheet.style(2, 2).format(format).set();
        });
    }
}
