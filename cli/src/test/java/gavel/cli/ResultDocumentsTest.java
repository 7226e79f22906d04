package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.exchange.Imports;
import gavel.client.iec.CapacityDocument;
import gavel.client.iec.ResultDocuments;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A result document says what was offered, and has one value at a time in each series. */
class ResultDocumentsTest {
    @ParameterizedTest
    @CsvSource({
        "2099-03-01T23:00Z, 2099-03-02T00:00Z, PT60M, A07, A07",
        "2099-03-01T23:00Z, 2099-03-02T00:00Z, PT60M, '', A01",
        "2099-03-28T23:00Z, 2099-03-29T22:00Z, P1D, A01, A01",
        "2099-05-31T22:00Z, 2099-06-07T22:00Z, P7D, '', A02",
        "2099-05-31T22:00Z, 2099-06-30T22:00Z, P1M, A03, A03",
        "2099-09-30T22:00Z, 2099-10-31T23:00Z, P1M, A08, A08",
        "2098-12-31T23:00Z, 2099-12-31T23:00Z, P1Y, '', A04"
    })
    void itHasTheOffersStepAndContract(String start, String end, String step, String offered, String written) {
        String contract = "<contract_MarketAgreement.type>" + offered + "</contract_MarketAgreement.type>";
        String offer = Papers.capacity(start, end, "A01", step, "1 100")
                .replace("<curveType>", (offered.isEmpty() ? "" : contract) + "<curveType>");

        String result =
                allWon(CapacityDocument.read("offer", bytes(offer), "day").lots(List.of()));

        assertThat(values(result, "resolution")).containsExactly(step);
        assertThat(values(result, "contract_MarketAgreement.type")).containsExactly(written);
    }

    @Test
    void twoCablesOnOneBorderHaveASeriesEach() {
        String lots = Stream.of("a1,100,00", "a2,101,01", "b1,50,00", "b2,51,01")
                .map(row -> row.replaceFirst("(..)$", "2099-05-01T$1:00Z,0,") + Papers.BORDER)
                .collect(Collectors.joining("\n", "lot,quantity,delivery_start,reserve,border\n", ""));

        String result = allWon(Imports.LOTS.read("lots", bytes(lots)).rows());

        assertThat(Stream.of(result.split("<TimeSeries>")).skip(1))
                .allMatch(series -> values(series, "resolution").size() == 1)
                .map(series -> values(series, "quantity"))
                .containsExactly(List.of("100", "101"), List.of("50", "51"));
    }

    /** The total allocation, from the listing as the log has it. */
    private static String allWon(List<Imports.Offered> offer) {
        Listing listing = Wire.decode(
                Listing.class,
                Wire.encode(new Listing(
                        "day", 1, offer.stream().map(Imports.Offered::lot).toList())));
        Stream<ResultDocuments.Share> shares = listing.lots().stream()
                .map(lot -> new ResultDocuments.Share(Papers.TRADER, lot.name(), lot.offeredMw(), new Money(1)));
        return new ResultDocuments(Digest.ZERO, listing, Papers.EXCHANGE)
                .totalAllocation(Papers.EXCHANGE, Map.of(), shares)
                .map(part -> new String(part, StandardCharsets.UTF_8))
                .collect(Collectors.joining());
    }

    private static List<String> values(String xml, String element) {
        return Pattern.compile("<" + element + ">([^<]*)<")
                .matcher(xml)
                .results()
                .map(found -> found.group(1))
                .toList();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
