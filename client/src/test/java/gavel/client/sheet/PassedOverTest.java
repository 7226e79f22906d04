package gavel.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.client.trader.Wish;
import java.io.IOException;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.Test;

/** Parts of a file that change what it means must not be passed over. */
class PassedOverTest {
    @Test
    void rowsForSeveralAuctionsAreRefused() {
        byte[] file = "auction,lot,amount\nmonday,north,100\ntuesday,north,1900".getBytes(UTF_8);

        assertThatIllegalArgumentException().isThrownBy(() -> Wish.BOOK.read("bids", file));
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
