package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.exchange.Imports;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Product;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LotsFileTest {
    @Test
    void aLotSaysWhatItDelivers() {
        Product product = new Product(
                Optional.of(640),
                15,
                Optional.of("2027-07-01T13:00+02:00"),
                Optional.of("DE>FR"),
                Optional.of("10YFR-RTE------C"));
        assertThat(read(
                        "lot;reserve (EUR/MWh);Quantity (MW);minutes;Delivery Start;border;eic",
                        "a;0,50;640;15;2027-07-01 13:00 Europe/Berlin;DE>FR;10yfr-rte------c"))
                .isEqualTo(new Imports.Offered(Listing.Lot.named("a").with(product), new Money(50)));
    }

    @Test
    void aRowThatLeavesTheNewColumnsEmptyIsThePlainLotThatItAlwaysWas() {
        assertThat(read("lot;reserve;quantity;border", "a;5;;").lot()).isEqualTo(Listing.Lot.named("a"));
    }

    @Test
    void everyFileNeedsItsColumnOfReserves() {
        assertThat(read("lot,offered_mw,published_price,published_mw,reserve", "a,640,1.25,639,0"))
                .isEqualTo(new Imports.Offered(Listing.Lot.named("a").with(Product.megawatts(640, 60)), Money.ZERO));
        assertThatThrownBy(() -> read("lot;quantity", "a;5")).hasMessageContaining("reserve");
        assertThatThrownBy(() -> read("lot;quantity;reserv", "a;5;1")).hasMessageContaining("\"reserv\"");
        assertThatThrownBy(() -> read("lot;reserve;quantity", "a;;5")).hasMessageContaining("reserve: it is empty");
        assertThatThrownBy(() -> read("lot;reserve;offered_mw;quantity", "a;1;4;5"))
                .hasMessageContaining("keep one");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1200", "1200.0", "1.200,00", "1 200", "1200 MW", "1200mw", "１２００"})
    void aQuantityIsReadAsPeopleWriteIt(String cell) {
        assertThat(read("lot;reserve;quantity", "a;1;" + cell).lot().offeredMw())
                .isEqualTo(1200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            quantity       | 1000001                        | is not from 0 to 1000000 MW
            quantity       | 18446744073709551617           | is not from 0 to 1000000 MW
            quantity       | -5                             | is not a whole number of MW
            quantity       | 12.5                           | is not a whole number of MW
            quantity       | 5 kW                           | is not a whole number of MW
            quantity       | 5 MWh                          | is not a whole number of MW
            quantity       | 1.200                          | is ambiguous: write 1200 for thousands
            quantity       | 05                             | may be the cents
            minutes        | 1 h                            | is not a whole number of min
            minutes        | 999999                         | is not from 1 to
            delivery_start | 2027-03-01 11:00               | needs a date, a time and a zone
            delivery_start | 2027-10-31 02:30 Europe/Berlin | happen twice
            eic            | 10YFR                          | an EIC is 16
            """)
    void aBadCellGetsItsRowAndItsCause(String column, String cell, String cause) {
        assertThatThrownBy(() -> read("lot;reserve;" + column, "a;5;" + cell)).hasMessageContainingAll("row 2", cause);
    }

    private static Imports.Offered read(String header, String row) {
        return Imports.LOTS
                .read("lots.csv", (header + "\n" + row).getBytes(UTF_8))
                .rows()
                .getFirst();
    }
}
