package gavel.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.exchange.Imports;
import gavel.client.trader.Repricing;
import gavel.client.trader.Wish;
import gavel.sheet.Sheet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A unit that a file states must be the one in which its number is taken. A ~ ends a line. */
class UnitsTest {
    private static final Map<String, Sheet.Layout<?>> LAYOUTS = Map.of(
            "bids",
            Wish.FILE,
            "book",
            Wish.BOOK,
            "prices",
            Repricing.FILE,
            "lots",
            Imports.LOTS,
            "credits",
            Imports.TRANSFERS);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bids    | lot;amount (EUR/MW/day);quantity~a;240;10                  | row 2, column amount: "eur/mw/day"
            bids    | lot;amount [EUR/kWh];quantity~a;1;10                       | "eur/kwh"
            bids    | lot;amount in € per MW;quantity~a;1;10                     | "in € per mw"
            bids    | lot;amount (EUR/lot);quantity~a;1;10                       | "eur/lot"
            bids    | lot;amount (EUR/MWh)~a;1                                   | a sum in euros
            bids    | Prices in EUR/GWh~lot;amount;quantity~a;1;10               | "in eur/gwh"
            bids    | lot;amount;quantity;currency~a;1;10;EUR/kWh                | "eur/kwh"
            bids    | lot;amount;quantity;currency (EUR/kWh)~a;1;10;EUR          | "eur/kwh"
            bids    | lot;amount;quantity;deposit (EUR/MWh)~a;1;10;50            | column deposit
            bids    | lot;amount;quantity (EUR/MWh)~a;1;10                       | column quantity
            book    | lot;amount;quantity~a;1;10~lot;amount (€/kWh);quantity~b;1;10 | row 3
            prices  | lot;amount (EUR/MW/15min);quantity~a;1;10                  | "eur/mw/15min"
            lots    | lot;reserve (EUR/MW/day);quantity~a;240;10                 | column reserve
            lots    | lot;reserve (EUR/MWh);quantity~a;1;10~b;1;                 | row 3, column reserve
            lots    | lot;reserve;quantity;highest (EUR/kWh)~a;1;10;4            | column highest
            credits | account;amount (EUR/day)~anna;1                            | "eur/day"
            """)
    void anotherUnitIsRefused(String layout, String file, String cause) {
        assertThatThrownBy(() -> read(layout, file)).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bids | lot;amount (EUR/MWh);quantity (MW)~a;12;10                    | lot;amount;quantity~a;12;10
            bids | lot;amount in euros per MW per hour;quantity~a;12;10          | lot;amount;quantity~a;12;10
            bids | Prices in €/MW/h~lot;amount;quantity;deposit~a;12;10;500      | Bids~lot;amount;quantity;deposit~a;12;10;500
            bids | lot;amount;quantity;currency~a;12;10;EUR/MWh~b;7;;EUR         | lot;amount;quantity~a;12;10~b;7;
            bids | lot;amount (EUR per lot)~a;12                                 | lot;amount~a;12
            lots | lot;reserve [€/MWh];quantity;deposit (EUR)~a;12;10;500        | lot;reserve;quantity;deposit~a;12;10;500
            """)
    void theRightUnitChangesNothing(String layout, String file, String clean) {
        assertThat(read(layout, file)).isEqualTo(read(layout, clean));
    }

    private static List<?> read(String layout, String file) {
        return LAYOUTS.get(layout)
                .read("file", file.replace('~', '\n').getBytes(UTF_8))
                .rows();
    }
}
