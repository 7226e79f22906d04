package gavel.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.trader.Wish;
import java.io.IOException;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;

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
}
