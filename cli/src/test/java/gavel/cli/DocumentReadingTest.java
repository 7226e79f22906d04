package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.exchange.Imports;
import gavel.client.iec.BidDocument;
import gavel.client.iec.CapacityDocument;
import gavel.protocol.market.Product;
import gavel.sheet.Sheet;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What capacity and bid documents come to, and which are refused. */
class DocumentReadingTest {
    private static final String START = "2099-03-01T23:00Z";
    private static final String END = "2099-03-01T23:45Z";
    private static final String LOT = "10YNORTH-------T_10YSOUTH-------5_20990301T";
    private static final String CAPACITY = Papers.capacity(START, END, "A03", "PT15M", "1 100", "3 0");
    private static final String BIDS = Papers.bids(
            1,
            START,
            END,
            Papers.series("base", "day", Papers.period(START, END, "PT15M", "3 7.0 1.500", "1 10 5", "2 0")));

    @ParameterizedTest
    @CsvSource({
        "2027-03-27T23:00Z, 2027-03-28T22:00Z, PT60M, 23, 60",
        "2027-10-30T22:00Z, 2027-10-31T23:00Z, PT1H, 25, 60",
        "2027-10-30T22:00Z, 2027-10-31T23:00Z, PT15M, 100, 15",
        "2027-03-27T23:00Z, 2027-03-28T22:00Z, P1D, 1, 1380",
        "2027-09-30T22:00Z, 2027-10-31T23:00Z, P1M, 1, 44700"
    })
    void theDaysOnWhichClocksChangeHaveALotForEachStep(String start, String end, String step, int count, int minutes) {
        String[] each =
                IntStream.rangeClosed(1, count).mapToObj(at -> at + " 50").toArray(String[]::new);
        List<Imports.Offered> lots = lots(Papers.capacity(start, end, "A01", step, each));

        assertThat(lots).hasSize(count).isEqualTo(lots(Papers.capacity(start, end, "A03", step, "1 50")));
        Product last = lots.getLast().lot().product().orElseThrow();
        assertThat(last.minutes()).isEqualTo(minutes);
        assertThat(OffsetDateTime.parse(last.deliveryStart().orElseThrow()).plusMinutes(minutes))
                .isEqualTo(end);
    }

    @Test
    void aPointHoldsUntilTheNextAndABordersTermsComeBeforeThoseOfAllOthers() {
        byte[] terms = bytes("border,reserve,deposit\n*,1,\n" + Papers.BORDER + ",2.50,300\n");
        assertThat(CapacityDocument.read("doc", bytes(CAPACITY), "day")
                        .lots(CapacityDocument.TERMS.read("terms", terms).rows()))
                .map(it -> it.lot().name() + " " + it.lot().offeredMw() + " " + it.reserve() + " "
                        + it.lot().deposit().orElseThrow())
                .containsExactly(
                        LOT + "2300Z_15 100 2.50 300.00",
                        LOT + "2315Z_15 100 2.50 300.00",
                        LOT + "2330Z_15 0 2.50 300.00");
    }

    @ParameterizedTest
    @CsvSource({"UTF-8,''", "UTF-8,\uFEFF", "UTF-16,''", "ISO-8859-1,''"})
    void aPointWithAQuantityIsABidInAnyEncoding(Charset encoding, String mark) {
        byte[] file = (mark + BIDS.replace("UTF-8", encoding.name()).replace("base", "Müller")).getBytes(encoding);
        assertThat(Sheet.isXml(file)).isTrue();
        assertThat(BidDocument.read("doc", file).wishes())
                .map(it -> it.lot() + " " + it.quantity().orElseThrow() + " " + it.amount() + " " + it.reference())
                .containsExactly(LOT + "2300Z_15 10 5.00 Müller", LOT + "2330Z_15 7 1.50 Müller");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <blockBid>A02       | <blockBid>A01       | not block bids
            <divisible>A01      | <divisible>A02      | only divisible bids
            <blockBid>          | <linkedBidsIdentification>x</linkedBidsIdentification><blockBid> | no linked bids
            <blockBid>          | <minimum>5</minimum><blockBid> | line 8, minimum: Gavel does not know
            <blockBid>          | <blockBid xmlns="x"> | namespace
            >EUR<               | >GBP<               | only euros
            >MWH<               | >MAW<               | each MWh
            >MAW<               | >KWT<               | only megawatts
            >A42<               | >A43<               | with a price
            >A24<               | >A37<               | only bid documents
            451-3:biddocument   | 451-7:reservebiddocument | not a bid document
            >1.500<             | >1.505<             | whole cents
            >1.500<             | >-1<                | 0 or more
            >1.500<             | >1,5<               | whole cents
            >7.0<               | >7.5<               | not a whole number
            >7.0<               | >7</quantity><quantity>8< | comes twice
            <quantity>0         | <quantity>1         | lacks price.amount
            <position>2         | <position>1         | position 1 comes twice
            <position>3         | <position>4         | from 1 to 3
            PT15M               | PT5M                | lacks position 4 of 9
            PT15M               | PT30M               | whole number of such steps
            PT15M               | P1D                 | time zone
            23:45Z</end></timeI | 23:59Z</end></timeI | not within
            23:00Z              | 23:00               | not a time
            "A01">10YSOUTH      | "A10">10YSOUTH      | codingScheme
            </Bid_MarketDocument> | ''                | XML is broken
            <Bid_Market         | <!DOCTYPE a [<!ENTITY b "c">]><Bid_Market | no DOCTYPE
            """)
    void aBidDocumentThatCannotBeHonouredIsRefusedByName(String good, String bad, String why) {
        assertThatThrownBy(() -> BidDocument.read("doc", bytes(BIDS.replace(good, bad))))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("doc was not used: ")
                .hasMessageContaining(why);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <type>A31          | <type>A44          | only documents of capacity
            <businessType>A31  | <businessType>A27  | offered or available capacity
            <auction.type>A02  | <auction.type>A01  | explicit
            <auction.type>     | <auction.mRID>night</auction.mRID><auction.type> | for the auction "night"
            <TimeSeries>       | <docStatus><value>A13</value></docStatus><TimeSeries> | in force
            A03                | A01                | lacks position 2
            A03                | A02                | only blocks
            <position>1        | <position>2        | lacks position 1
            </TimeSeries>      | </TimeSeries><Reason><code>A99</code></Reason> | cancelled
            </Period>          | </Period><Reason><code>A99</code></Reason> | cancelled
            </quantity>        | </quantity><Reason><code>A99</code></Reason> | cancelled
            </Period>          | </Period><Reason><code>B08</code></Reason> | not "B08"
            </quantity>        | </quantity><price.amount>4</price.amount> | price.amount: Gavel does not know
            </type>            | </type><docstatus/> | docstatus: Gavel does not know
            </curveType>       | </curveType><flowDirection.direction>A02</flowDirection.direction> | does not know
            </curveType>       | </curveType><auction.category>A02</auction.category> | every hour
            </curveType>       | </curveType><product>8716867000023</product> | active power
            PT15M              | PT15M30S           | is not a step
            PT15M              | -PT15M             | is not a step
            UTF-8              | UTF-16             | declares the encoding "UTF-16"
            2099-03-01T23:45Z  | 9000-03-01T23:45Z  | more than 28,000 points
            """)
    void soIsADocumentOfCapacity(String good, String bad, String why) {
        assertThatThrownBy(() -> lots(CAPACITY.replace(good, bad))).hasMessageContaining(why);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            PT15M                      | P0Y0M0DT0H15M0.000S
            PT15M                      | PT900S
            >100<                      | >1.0E+02<
            quantity_Measure_Unit.name | measure_Unit.name
            quantity_Measure_Unit.name | measurement_Unit.name
            <TimeSeries>               | <docStatus><value>A37</value></docStatus><TimeSeries>
            </quantity>                | </quantity><Reason><code>A44</code><text>Works</text></Reason>
            """)
    void anotherSpellingOffersTheSame(String usual, String other) {
        assertThat(lots(CAPACITY.replace(usual, other))).isEqualTo(lots(CAPACITY));
    }

    @Test
    void aWrongEncodingIsNamed() {
        byte[] latin = BIDS.replace("base", "Müller").getBytes(StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> BidDocument.read("doc", latin))
                .hasMessageContaining("declares the encoding \"UTF-8\"");
    }

    @Test
    void noTimeIsOfferedTwiceAndNoDocumentIsTakenForAnotherOrReadPastTheLimits() {
        String again = Papers.period("2099-03-01T23:30Z", END, "PT5M", "1 5");
        assertThatThrownBy(() -> lots(CAPACITY.replace("</Period>", "</Period>" + again)))
                .hasMessageContaining("overlaps");
        assertThatThrownBy(() -> lots(BIDS)).hasMessageContaining("it is a \"Bid_MarketDocument\"");
        assertThatThrownBy(() -> Imports.TRANSFERS.read("doc", bytes(BIDS))).hasMessageContaining("it is XML");
        assertThatThrownBy(() -> lots(CAPACITY + " ".repeat(Sheet.MAX_BYTES))).hasMessageContaining("32 MiB");
        assertThatThrownBy(() -> lots("<r>" + "<a/>".repeat(1_000_000))).hasMessageContaining("800,000 elements");
    }

    private static List<Imports.Offered> lots(String document) {
        return CapacityDocument.read("doc", bytes(document), "day").lots(List.of());
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
