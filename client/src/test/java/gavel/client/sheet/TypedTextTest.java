package gavel.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.exchange.Imports;
import gavel.client.trader.Wish;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CSV as people type it, and as scripts write it. A slash stands for the end of a line. */
class TypedTextTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lot;note;amount/a;orders 17;18;150,00          | row 2: it has more cells than the header
            lot\tnote\tamount/a\torders 17\t18\t150,00     | row 2: it has more cells than the header
            lot;note;amount;/a;orders 17;18;150,00         | row 2: "150,00" is in a column with no heading
            lot;note;amount;deposit/a;orders 17;18;150;    | row 2: it has more cells than the header
            lot,note,amount,#balance/b,,1,2/a,150.00,98000 | row 3: it has fewer cells than the header
            lot;note;amount;#sum;/b;;1;2;/a;150;98000;     | row 3: it has fewer cells than the header
            lot;note;amount;#sum/b;;1;2;/a;150;98000;      | row 3: it has fewer cells than the header
            lot,amount,deposit,note,/a,12,50,              | "12,50" may be one amount or two
            lot;reference;amount;deposit/a;150;500         | row 2: it has fewer cells than the header
            lot;#x;#y;amount;#z;#w/a;150;7;9               | row 2: it has fewer cells than the header
            lot,amount,deposit,reference/a,1,200.00        | "1,200.00" may be one amount or two
            lot,amount,deposit,reference/a,12,50           | "12,50" may be one amount or two
            lot,#mw,amount,note,#by/a,2,5,100              | "2,5" may be one amount or two
            lot,amount,deposit/a,1,200.00                  | "1,200.00" may be one amount or two
            lot,amount,note/b,5.00,rent/a,€1,200.50        | row 3: "€1,200.50" may be one amount or two
            lot,amount,deposit,reference/a,1,200.00,       | "1,200.00" may be one amount or two
            lot,amount,deposit,reference/a,90,2,500.00     | "2,500.00" may be one amount or two
            lot,amount,note/a,1,200€                       | "1,200€" may be one amount or two
            lot,#sum,amount,note/b,5.00,1,x/a,98,250.00,15 | row 3: "98,250.00" may be one amount or two
            lot,amount,note/a,12,000                       | "12,000" may be one amount or two
            lot,amount,note/a,12,00 €                      | "12,00 €" may be one amount or two
            lot,amount,#desk,note/a,1,250,000.00           | "1,250" may be one amount or two
            lot,amount,#x,#y,#z/a,1,250,500,100.00         | "1,250" may be one amount or two
            lot,amount,#desk,note/a,1,250,500 €            | "1,250" may be one amount or two
            lot,amount,#desk,note/a,1,250,500 eur          | "1,250" may be one amount or two
            lot,amount,#desk,note/a,1,250,500\u200E €      | "1,250" may be one amount or two
            lot,amount,#desk,note/a,1,250,500.-            | "1,250" may be one amount or two
            lot,amount,deposit,note/a,€1,250,500           | "€1,250" may be one amount or two
            lot,amount,note/a,EUR 1,250                    | "EUR 1,250" may be one amount or two
            lot,amount,deposit/a,€ 12,50                   | "€ 12,50" may be one amount or two
            lot,amount,deposit/a,1,250.-                   | "1,250.-" may be one amount or two
            lot,amount,note/a,1,250 euros                  | "1,250 euros" may be one amount or two
            lot,amount,deposit/a,1 250,50                  | "1 250,50" may be one amount or two
            lot,amount,#desk,note/a,2,500,000              | "2,500" may be one amount or two
            lot,amount,deposit/a,1,050                     | "1,050" may be one amount or two
            lot,amount,deposit/b,980/a,1,200               | row 3: "1,200" may be one amount or two
            lot,amount,reference/a,12,50/b,13              | row 2: "12,50" may be one amount or two
            """)
    void aRowWithTwoReadingsIsRefused(String lines, String message) {
        assertThatThrownBy(() -> read(lines)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lot;amount;deposit;reference/7;98                | 7 98.00 -
            lot,amount,deposit,reference/7,98                | 7 98.00 -
            lot;amount;deposit;reference/a;98;500            | a 98.00 500.00
            lot,amount,deposit,reference/a,98,2000           | a 98.00 2000.00
            lot,amount,deposit,reference/a,12,50,            | a 12.00 50.00
            lot,amount,deposit/a,12,50/b,100,500             | a 12.00 50.00 b 100.00 500.00
            lot,amount,deposit/a,1.00,200.00/b,2             | a 1.00 200.00 b 2.00 -
            lot,amount,deposit/a,12.00,50/b,2                | a 12.00 50.00 b 2.00 -
            lot,amount,deposit/a,"1,200.00",                 | a 1200.00 -
            lot,amount,reference/a,98,001                    | a 98.00 -
            lot,#hour,amount,deposit/a,7,150.00,500.00       | a 150.00 500.00
            lot,#mw,amount,deposit/a,2.5,1,2/b,50,120.00,300 | a 1.00 2.00 b 120.00 300.00
            lot,amount,deposit/a,€12,€500                    | a 12.00 500.00
            lot,amount,#mw/a,€12.00,250                      | a 12.00 -
            lot,amount,note/a,€12,rent                       | a 12.00 -
            lot,amount,deposit/a,12 €,50 €                   | a 12.00 50.00
            lot,amount,#mw,note/a,12,250,300                 | a 12.00 -
            lot;amount;note/a;98;";"/b;1;"/x, y/"            | a 98.00 - b 1.00 -
            deposit,amount,lot/9,100.00,a                    | a 100.00 9.00
            lot,note,amount,#balance/a,March,98              | a 98.00 -
            lot;amount;note;deposit/a;98;March               | a 98.00 -
            lot;note;amount/a;17;98;                         | a 98.00 -
            lot;note;amount;/a;17;98                         | a 98.00 -
            lot;note;amount;#sum;/a;17;98;500;/b;3;4;;       | a 98.00 - b 4.00 -
            lot;note;amount;#sum/a;17;98;/b;3;4;             | a 98.00 - b 4.00 -
            lot;amount/a;98,-                                | a 98.00 -
            lot;amount/a;1.000,-                             | a 1000.00 -
            lot,amount,note/a,98,"Peak" hours                | a 98.00 -
            lot,amount,note/a,98,"say/""when""/" /b,1,       | a 98.00 - b 1.00 -
            lot;"amount/(EUR)";note/a;98;                    | a 98.00 -
            lot;amount;note/a;"1 200/";"12/300"              | a 1200.00 -
            lot;amount/total;98                              | total 98.00 -
            lot;amount/a;1/total;98/b;2                      | a 1.00 - total 98.00 - b 2.00 -
            """)
    void anOrdinaryRowIsRead(String lines, String expected) {
        assertThat(read(lines)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lot,amount,reference/z,5,/a,1,"peak/b,2,base/c,3,"night" | row 3
            lot;amount;note/a;1;"peak/b;x;"Wind AG"                  | row 2
            lot;amount;note/z;5;same/a;1;"/b;2;"                     | row 3
            lot;amount;note;#item/a;1;"urgent;/b;2;;/c;3;;pipe 12"   | row 2
            lot;amount;note;#by/z;5;rent/a;1;"/b;2;";Anna            | row 3
            lot;amount;"note/a;1;/b;2;pipe 12"/c;3;                  | row 1
            lot;amount;note;#by/a;1;"peak/"b";2                      | row 2
            lot;note;amount/a;";1/b;";2                              | row 2
            lot,note,#by,amount/a,",Hydro,1/b,","Wind, Inc.",2       | row 2
            lot,amount,note/a,"1.234,50","/b,20,"                    | row 2
            lot;note;amount/a;";1O.00/b;";2                          | row 2
            lot;amount;note/a;1;"/b;1.234;"                          | row 2
            lot;note;amount/z;x;5/a;";/b;";2                         | row 3
            lot;note;amount/a;";tbd/b;";2                            | row 2
            lot;amount;note/a;1;"/b;;"                               | row 2
            lot;amount;#by;deposit;note/a;1;";500;"                  | row 2
            lot;note;amount/a;";/b;pipe 12";2                        | row 2
            lot;note;amount/a;" (peak);/b;";2                        | row 2
            lot;note;amount/a;";tbd/b;dto. ";2                       | row 2
            lot;amount;#by;deposit;note/a;1;";500;"x y"              | row 2
            lot;amount;note/FR 1;1;"/FR 2;1O;"                       | row 2
            lot;amount;note/FR 1;1;"peak/FR 2;1.200;pipe 12"         | row 2
            lot;amount;note;#by/a;1;"peak/b;1.200;pipe 12"           | row 2
            lot;amount;note/a;1;"peak/b;50.000/c;$7/d;;pipe 12"      | row 2
            lot;amount;note/a;1;"peak/FR 2;50.000/end"               | row 2
            lot;amount;note/a;1;"peak/b;CHF 500;pipe 12"             | row 2
            lot;amount;note/a;1;"peak/b;tbd;pipe 12"                 | row 2
            lot,amount,note/a,1,"peak/FR 2,ask Anna,pipe 12"         | row 2
            lot,amount,note/a,98,"AG/Dock 1, 24E, Kiel"              | row 2
            "Bids/a;1;pipe 12"/lot;amount/b;2                        | row 1
            lot;amount;"note/a;50.000/end"/c;3                       | row 1
            """)
    void aQuoteThatTakesInOtherRowsIsRefused(String lines, String row) {
        assertThatThrownBy(() -> read(lines)).hasMessageContainingAll(row, "opens a quote");
    }

    @ParameterizedTest
    @CsvSource({"Ergebnis", "Totalt", "Summa EUR", "YHTEENSÄ", "Insgesamt"})
    void aRowWithAnotherLanguagesWordIsATotalIfItAddsUp(String word) {
        assertThatThrownBy(() -> read("lot;amount/a;1/b;2/" + word + ";3")).hasMessageContaining("row of totals");
        assertThat(read("lot;amount/a;1/" + word + ";3")).contains(word);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,200.00€/MWh", "1,200.00 net", "12,50 EUR/MWh"})
    void aUnitOrAWordDoesNotHideASplitAmount(String amount) {
        byte[] file = ("lot,amount,note\na," + amount).getBytes(UTF_8);
        assertThatThrownBy(() -> Wish.FILE.read("bids", file)).hasMessageContaining("may be one amount or two");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"50/100\"", "50\t100", "50  100", "\"120 /250,00\""})
    void twoAmountsInACellAreNotJoined(String cell) {
        assertThatThrownBy(() -> read("lot;amount/a;" + cell)).hasMessageContainingAll("column amount", "is in pieces");
    }

    @Test
    void aTotalAmongTheRowsIsRefused() {
        assertThatThrownBy(() -> read("lot;amount/a;1/b;2/Total;3/c;4/d;5/Total south;9/e;1"))
                .hasMessageContainingAll("row 4, column lot: \"Total\" looks like", "row 7, column lot");
    }

    @Test
    void aSpreadsheetsTotalOfAGroupIsRefused() {
        assertThatThrownBy(() -> read("lot;amount/a;1/a;2/a Sum;3/b;4/b Ergebnis;4/c Total;5"))
                .hasMessageContainingAll("row 4, column lot", "row 6, column lot")
                .hasMessageNotContaining("row 7");
    }

    @Test
    void anAccountMayBeCalledTotal() {
        String key = SigningKey.generate(new Random(1)).verifyingKey().toString();
        byte[] file = ("account,key\nanna," + key + "\ntotal," + key).getBytes(UTF_8);
        assertThat(Imports.ACCOUNTS.read("accounts", file).rows()).hasSize(2);
    }

    @Test
    void aReferenceThatWasGarbledIsRefused() {
        assertThatThrownBy(() -> read("lot;amount;reference/a;1;M\uFFFDller"))
                .hasMessageContaining("damaged character");
    }

    static String read(String lines) {
        return Wish.FILE.read("bids", lines.replace("/", "\r\n").getBytes(UTF_8)).rows().stream()
                .map(wish -> wish.lot() + " " + wish.amount() + " "
                        + wish.deposit().map(Money::toString).orElse("-"))
                .collect(Collectors.joining(" "));
    }
}
