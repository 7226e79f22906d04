package gavel.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import gavel.client.trader.BidName;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Wish;
import org.junit.jupiter.api.Test;

class FormTest {
    private static final String NAME = "list.csv";
    private static final byte[] LIST =
            """
        lot,amount,quantity,deposit,reference,line,slot
        north,100.00,,500.00,,1,%s
        DE,20.00,50,4000.00,peak,2,%s
        """.formatted("ab".repeat(32), "cd".repeat(32)).getBytes(UTF_8);

    @Test
    void aSavedListMeansAtTheDeskWhatItMeansToACommand() {
        assertThat(request(Form.Kind.PLACE))
                .isEqualTo(new Request.Place(Wish.FILE.read(NAME, LIST).rows()));
        assertThat(request(Form.Kind.BOOK))
                .isEqualTo(new Request.Book(Wish.BOOK.read(NAME, LIST).rows()));
        assertThat(request(Form.Kind.REPLACE))
                .isEqualTo(new Request.Replace(Repricing.FILE.read(NAME, LIST).rows()));
        assertThat(request(Form.Kind.WITHDRAW))
                .isEqualTo(new Request.Withdraw(BidName.FILE.read(NAME, LIST).rows()));
    }

    private static Request request(Form.Kind kind) {
        return Form.read(kind, NAME, LIST, () -> fail("only a document needs the folder"))
                .request();
    }
}
