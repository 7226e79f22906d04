package gavel.client.sheet;

import static gavel.client.sheet.TypedTextTest.read;
import static gavel.client.sheet.Workbooks.rawWorkbook;
import static gavel.client.sheet.Workbooks.texts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.exchange.Imports;
import gavel.client.trader.Wish;
import gavel.sheet.Sheet;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a file holds besides the cells that are read. A slash stands for the end of a line. */
class ExtrasTest {
    @ParameterizedTest
    @ValueSource(strings = {"price", "Price (EUR)", "volume", "MW", "Währung", "ccy", "hinta", "цена", "depsit"})
    void aColumnThatIsNotReadIsRefusedUntilItIsMarkedAsTheErrorSays(String heading) {
        assertThatThrownBy(() -> read("lot;amount;" + heading + "/a;25;3,40"))
                .hasMessageContainingAll("the column \"" + heading + '"', "as in \"# " + heading + '"');
        assertThat(read("lot;amount;# " + heading + "/a;25;3,40")).isEqualTo("a 25.00 -");
    }

    @Test
    void soItIsInTheExchangesFiles() {
        assertThatThrownBy(() -> Imports.TRANSFERS.read("file", "account,amount,sign\nanna,5.00,-".getBytes(UTF_8)))
                .hasMessageContaining("the column \"sign\"");
        assertThatThrownBy(() -> Imports.LOTS.read("file", "lot,reserve,mw,per\na,5.00,10,MW".getBytes(UTF_8)))
                .hasMessageContaining("the columns \"mw\", \"per\"");
        assertThatThrownBy(() -> Imports.ACCOUNTS.read("file", "account,key,limit\na,b,c".getBytes(UTF_8)))
                .hasMessageContaining("the column \"limit\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lot;amount;currency/a;1;EUR/b;2;GBP | row 3, column currency: "GBP" is not euros
            lot;amount;currency/a;1;kEUR        | "kEUR" is not euros
            lot;amount;/a;1;GBP                 | row 2: "GBP" is in a column with no heading
            ,lot,amount/0,a,1                   | row 2: "0" is in a column with no heading
            Bids in GBP//lot;amount/a;1         | row 1: this title would be passed over
            Prices ($)/lot;amount/a;1           | row 1: this title would be passed over
            """)
    void anotherCurrencyOrACellWithNoHeadingIsRefused(String lines, String message) {
        assertThatThrownBy(() -> read(lines)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Bids in thousands",
                "Amounts in cents",
                "Bids in euro cents",
                "Gebote in Tausend",
                "Bids (TEUR)",
                "Bids, k€",
                "Prices in EUR m",
                "Bids in EUR '000",
                "Bids (EUR 000)",
                "Bids, 1000 EUR",
                "Bids, 1 000 EUR",
                "Bids, 10 EUR",
                "Bids x100",
                "Bids in pounds",
                "単位：千円"
            })
    void aTitleThatMayGiveAScaleMustBeMarked(String title) {
        assertThatThrownBy(() -> read(title + "/lot;amount/a;98"))
                .hasMessageContainingAll("row 1: this title would be passed over", "\"# " + title + '"');
        assertThat(read("# " + title + "/lot;amount/a;98")).isEqualTo("a 98.00 -");
    }

    @Test
    void aWorkbooksCellWithNoHeadingIsRefused() throws IOException {
        byte[] file = rawWorkbook("", "", texts("lot", "amount"), texts("a", "1", "GBP"));
        assertThatThrownBy(() -> Wish.FILE.read("bids", file)).hasMessageContaining("no heading");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "lot;amount;Currency/a;98;eur",
                "lot;amount;currency/a;98;€",
                "#;lot;amount;Note;Comments/1;a;98;x;y",
                "lot;amount;;/a;98;;",
                "lot,amount,deposit,reference,state,stamp,slot,auction,version/a,98,,,acknowledged,,abcdef,00,1",
                "Bids for 1 March, in EUR (CET)/lot;amount/a;98",
                "Bids for Monday, 2027-03-01/lot;amount/a;98",
                ";Bids;/;;/;lot;amount/;a;98",
                "# Year;2027/# GBP desk/lot;amount/a;98",
                "\"Bids for March 1, 2027\"/lot,amount/a,98",
                "sep=,/lot,amount/a,98"
            })
    void whatIsHarmlessIsPassedOver(String lines) {
        assertThat(read(lines)).isEqualTo("a 98.00 -");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a;1",
                "a;tbd",
                "a;50.000",
                "a;500 Euro",
                "a;-5",
                "a;#N",
                "a;;2.000",
                "a;CHF 500",
                "#1;98",
                "Year;2027"
            })
    void aLineAboveTheHeaderThatMayBeARowIsRefused(String line) {
        for (String gap : List.of("/", "//", "/Bids/")) {
            assertThatThrownBy(() -> read(line + gap + "lot;amount;deposit/m;4;"))
                    .hasMessageContaining("row 1: it is above the header");
        }
    }

    @Test
    void whereOneCellIsARowATitleMustBeMarked() {
        Sheet.Layout<String> lots = new Sheet.Layout<>(List.of("lot"), List.of(), row -> row.lot("lot"));
        assertThatThrownBy(() -> lots.read("gone", "east\n\nlot\nnorth".getBytes(UTF_8)))
                .hasMessageContainingAll("row 1: it is above the header", "\"# east\"");
        assertThat(lots.read("gone", "# Withdrawals\nlot\nnorth".getBytes(UTF_8))
                        .rows())
                .containsExactly("north");
    }
}
