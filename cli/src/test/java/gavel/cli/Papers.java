package gavel.cli;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Documents as a grid operator or a back office would write them. */
final class Papers {
    static final String TRADER = "11XHYDRO-------N";
    static final String EXCHANGE = "11XVELTGRID----B";
    static final String BORDER = "10YNORTH-------T>10YSOUTH-------5";

    private static final String AREAS =
            "<in_Domain.mRID codingScheme=\"A01\">10YSOUTH-------5</in_Domain.mRID><out_Domain.mRID codingScheme=\"A01\">10YNORTH-------T</out_Domain.mRID>";

    private Papers() {}

    static String capacity(String start, String end, String curve, String step, String... points) {
        return """
                <?xml version="1.0" encoding="UTF-8"?>
                <Publication_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:publicationdocument:7:3">
                <mRID>C1</mRID><revisionNumber>1</revisionNumber><type>A31</type>%s
                <TimeSeries><mRID>1</mRID><auction.type>A02</auction.type><businessType>A31</businessType>%s
                <quantity_Measure_Unit.name>MAW</quantity_Measure_Unit.name><curveType>%s</curveType>
                %s</TimeSeries></Publication_MarketDocument>
                """.formatted(
                        interval("period.timeInterval", start, end), AREAS, curve, period(start, end, step, points));
    }

    static String bids(int revision, String start, String end, String... series) {
        return """
                <?xml version="1.0" encoding="UTF-8"?>
                <Bid_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-3:biddocument:7:1">
                <mRID>D&amp;1</mRID><revisionNumber>%d</revisionNumber><type>A24</type>
                <receiver_MarketParticipant.mRID codingScheme="A01">%s</receiver_MarketParticipant.mRID>%s
                <subject_MarketParticipant.mRID codingScheme="A01">%s</subject_MarketParticipant.mRID>
                %s</Bid_MarketDocument>
                """.formatted(
                revision, EXCHANGE, interval("period.timeInterval", start, end), TRADER, String.join("\n", series));
    }

    static String series(String name, String auction, String period) {
        return """
                <Bid_TimeSeries><mRID>%s</mRID><auction.mRID>%s</auction.mRID><businessType>A42</businessType>%s
                <quantity_Measurement_Unit.name>MAW</quantity_Measurement_Unit.name><currency_Unit.name>EUR</currency_Unit.name>
                <price_Measurement_Unit.name>MWH</price_Measurement_Unit.name><divisible>A01</divisible><blockBid>A02</blockBid>
                %s</Bid_TimeSeries>""".formatted(name, auction, AREAS, period);
    }

    /** @param points each is a position, a quantity and perhaps a price, with spaces between them */
    static String period(String start, String end, String step, String... points) {
        return Stream.of(points)
                .map(point -> point.split(" "))
                .map(it -> "<Point><position>%s</position><quantity>%s</quantity>%s</Point>\n"
                        .formatted(it[0], it[1], it.length > 2 ? "<price.amount>" + it[2] + "</price.amount>" : ""))
                .collect(Collectors.joining(
                        "",
                        "<Period>" + interval("timeInterval", start, end) + "<resolution>" + step + "</resolution>\n",
                        "</Period>"));
    }

    private static String interval(String name, String start, String end) {
        return "<%s><start>%s</start><end>%s</end></%s>".formatted(name, start, end, name);
    }
}
