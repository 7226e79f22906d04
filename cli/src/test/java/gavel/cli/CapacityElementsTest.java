package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.exchange.Imports;
import gavel.client.iec.CapacityDocument;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Each value in a document of capacity is changed in turn. That changes the lots or is refused, unless it is listed as harmless. */
class CapacityElementsTest {
    private static final Pattern VALUE = Pattern.compile("<([\\w.]+)(?: [^>]*)?>([^<\\n]+)</\\1>");

    private static final String PUBLICATION = """
            <Publication_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:publicationdocument:7:3">
            %s
            <TimeSeries>%s
            <auction.type>A02</auction.type>
            <contract_MarketAgreement.type>A01</contract_MarketAgreement.type>
            <quantity_Measure_Unit.name>MAW</quantity_Measure_Unit.name>
            <currency_Unit.name>EUR</currency_Unit.name>
            <price_Measure_Unit.name>MWH</price_Measure_Unit.name>
            <classificationSequence_AttributeInstanceComponent.position>1</classificationSequence_AttributeInstanceComponent.position>
            <update_DateAndOrTime.dateTime>2099-03-01T08:00:00Z</update_DateAndOrTime.dateTime>
            </TimeSeries></Publication_MarketDocument>""";
    private static final String CAPACITY = """
            <Capacity_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:capacitydocument:8:4">
            %s
            <process.processType>A15</process.processType>
            <received_MarketDocument.mRID>C0</received_MarketDocument.mRID>
            <received_MarketDocument.revisionNumber>1</received_MarketDocument.revisionNumber>
            <TimeSeries>%s
            <product>8716867000016</product>
            <measurement_Unit.name>MAW</measurement_Unit.name>
            <secondary_Measurement_Unit.name>MAW</secondary_Measurement_Unit.name>
            <requesting_MarketParticipant.mRID>11XGRID--------N</requesting_MarketParticipant.mRID>
            <requesting_MarketParticipant.marketRole.type>A04</requesting_MarketParticipant.marketRole.type>
            </TimeSeries>
            <Reason><code>A95</code><text>Works</text></Reason></Capacity_MarketDocument>""";
    private static final String HEADING = """
            <mRID>C1</mRID><revisionNumber>1</revisionNumber><type>A31</type>
            <sender_MarketParticipant.mRID>11XGRID--------N</sender_MarketParticipant.mRID>
            <sender_MarketParticipant.marketRole.type>A04</sender_MarketParticipant.marketRole.type>
            <receiver_MarketParticipant.mRID>11XVELTGRID----B</receiver_MarketParticipant.mRID>
            <receiver_MarketParticipant.marketRole.type>A07</receiver_MarketParticipant.marketRole.type>
            <createdDateTime>2099-03-01T08:00:00Z</createdDateTime>
            <period.timeInterval><start>2099-03-01T22:00Z</start><end>2099-03-02T00:00Z</end></period.timeInterval>
            <domain.mRID>10YNORTH-------T</domain.mRID><docStatus><value>A02</value></docStatus>""";
    private static final String SERIES = """
            <mRID>1</mRID><auction.mRID>day</auction.mRID><auction.category>A04</auction.category>
            <businessType>A31</businessType><curveType>A03</curveType>
            <in_Domain.mRID>10YSOUTH-------5</in_Domain.mRID><out_Domain.mRID>10YNORTH-------T</out_Domain.mRID>
            <connectingLine_RegisteredResource.mRID>L1</connectingLine_RegisteredResource.mRID>
            <Period><timeInterval><start>2099-03-01T22:00Z</start><end>2099-03-02T00:00Z</end></timeInterval>
            <resolution>PT60M</resolution>
            <Point><position>1</position><quantity>100</quantity><Reason><code>A44</code></Reason></Point></Period>
            <Reason><code>B19</code></Reason>""";

    /** A well-formed value with another meaning. Those of other elements get a digit more. */
    private static final Map<String, String> OTHER = Map.ofEntries(
            Map.entry("type", "A25"),
            Map.entry("value", "A09"),
            Map.entry("start", "2099-03-01T23:00Z"),
            Map.entry("end", "2099-03-01T23:00Z"),
            Map.entry("auction.type", "A01"),
            Map.entry("auction.category", "A02"),
            Map.entry("businessType", "B05"),
            Map.entry("curveType", "A01"),
            Map.entry("contract_MarketAgreement.type", "A07"),
            Map.entry("product", "8716867000023"),
            Map.entry("quantity_Measure_Unit.name", "KWT"),
            Map.entry("measurement_Unit.name", "KWT"),
            Map.entry("in_Domain.mRID", "10YBE----------2"),
            Map.entry("out_Domain.mRID", "10YBE----------2"),
            Map.entry("resolution", "PT30M"),
            Map.entry("position", "2"),
            Map.entry("code", "A99"));

    /** They say nothing of what may be sold. The first three tell revisions apart, which other tests cover. */
    private static final Set<String> HARMLESS = Set.of(
            "mRID",
            "revisionNumber",
            "sender_MarketParticipant.mRID",
            "sender_MarketParticipant.marketRole.type",
            "receiver_MarketParticipant.mRID",
            "receiver_MarketParticipant.marketRole.type",
            "requesting_MarketParticipant.mRID",
            "requesting_MarketParticipant.marketRole.type",
            "received_MarketDocument.mRID",
            "received_MarketDocument.revisionNumber",
            "createdDateTime",
            "update_DateAndOrTime.dateTime",
            "process.processType",
            "domain.mRID",
            "currency_Unit.name",
            "price_Measure_Unit.name",
            "secondary_Measurement_Unit.name",
            "connectingLine_RegisteredResource.mRID",
            "classificationSequence_AttributeInstanceComponent.position",
            "text");

    /** The rest of what the schemas allow, by the element that may hold it. */
    private static final Map<String, List<String>> REFUSED = Map.of(
            "Point",
            List.of("price.amount", "secondaryQuantity"),
            "TimeSeries",
            List.of(
                    "flowDirection.direction",
                    "AttributeInstanceComponent.attribute",
                    "AttributeInstanceComponent.attributeValue",
                    "AttributeInstanceComponent.position",
                    "participantNumber_AttributeInstanceComponent.position",
                    "winnerParticipantNumber_AttributeInstanceComponent.position",
                    "Winners_MarketParticipant"));

    @TestFactory
    Stream<DynamicTest> aChangedValueCountsUnlessItIsHarmless() {
        return documents()
                .flatMap(document -> VALUE.matcher(document)
                        .results()
                        .map(value -> DynamicTest.dynamicTest(value.group(), () -> change(document, value))));
    }

    @TestFactory
    Stream<DynamicTest> everyOtherElementIsRefusedByName() {
        return documents()
                .flatMap(document -> REFUSED.entrySet().stream()
                        .flatMap(parent -> parent.getValue().stream()
                                .map(name ->
                                        DynamicTest.dynamicTest(name, () -> add(document, parent.getKey(), name)))));
    }

    private static void change(String document, MatchResult value) {
        String name = value.group(1);
        String changed = document.substring(0, value.start(2))
                + OTHER.getOrDefault(name, value.group(2) + "1")
                + document.substring(value.end(2));
        List<Imports.Offered> before = lots(document);

        assertThat(unlessRefused(changed).filter(before::equals).isPresent())
                .as("whether %s is passed over", name)
                .isEqualTo(HARMLESS.contains(name));
    }

    private static void add(String document, String parent, String name) {
        String end = "</" + parent + ">";
        assertThatThrownBy(() -> lots(document.replace(end, "<" + name + ">1</" + name + ">" + end)))
                .hasMessageContaining(name + ": Gavel does not know");
    }

    private static Stream<String> documents() {
        return Stream.of(PUBLICATION, CAPACITY).map(frame -> frame.formatted(HEADING, SERIES));
    }

    private static Optional<List<Imports.Offered>> unlessRefused(String document) {
        try {
            return Optional.of(lots(document));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static List<Imports.Offered> lots(String document) {
        return CapacityDocument.read("doc", document.getBytes(StandardCharsets.UTF_8), "day")
                .lots(List.of());
    }
}
