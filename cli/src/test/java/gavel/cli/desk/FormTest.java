package gavel.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import gavel.client.trader.BidName;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Wish;
import gavel.protocol.file.Json;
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

    @Test
    void theLogTellsADirectWithdrawalFromABid() {
        String bids = "\"bids\": [{\"lot\": \"north\", \"amount\": \"1\"}]";
        String withdrawals = "\"withdrawals\": [{\"lot\": \"south\"}]";

        assertThat(action(bids)).isEqualTo("put");
        assertThat(action(withdrawals)).isEqualTo("put withdraw");
        assertThat(action(bids + "," + withdrawals)).isEqualTo("put and withdraw");
    }

    private static String action(String fields) {
        return Json.decode(Form.Direct.class, "{" + fields + "}").deed().action();
    }

    private static Request request(Form.Kind kind) {
        return Form.read(kind, NAME, LIST, () -> fail("only a document needs the folder"))
                .request();
    }
}
