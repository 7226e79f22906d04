package gavel.client.iec;

import gavel.client.exchange.Imports;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Product;
import gavel.sheet.PriceUnit;
import gavel.sheet.Row;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Offered capacity, from a publication or a capacity document. Each step of time on each border is a lot. */
public final class CapacityDocument {
    private static final String OTHER_BORDERS = "*";

    /** What a document does not say of its lots. */
    public static final Sheet.Layout<Terms> TERMS = new Sheet.Layout<>(
            List.of("border", "reserve or deposit"), List.of("lowest", "highest"), CapacityDocument::terms);

    /** Those of one border's lots. */
    public record Terms(String border, Money reserve, Optional<Money> deposit, Money lowest, Money highest) {
        private static final Terms NONE = new Terms(OTHER_BORDERS, Money.ZERO, Optional.empty(), Money.ZERO, Money.MAX);

        @Override
        public String toString() {
            return "the terms of " + border;
        }
    }

    private CapacityDocument() {}

    /**
     * The lots that it offers.
     *
     * @param auction the name that the document must give, if it gives one
     * @param terms with none, lots have no reserve and no listed deposit
     */
    public static List<Imports.Offered> lots(String source, byte[] file, String auction, List<Terms> terms) {
        Map<String, Terms> byBorder = terms.stream().collect(Collectors.toMap(Terms::border, it -> it, (one, _) -> {
            throw new IllegalArgumentException("the terms have two rows for the border " + one.border());
        }));
        if (terms.isEmpty()) {
            byBorder.put(OTHER_BORDERS, Terms.NONE);
        }
        return Element.read(
                source,
                file,
                document -> points(document, auction).stream()
                        .map(point -> offered(point, byBorder))
                        .toList());
    }

    private static List<Points.Point> points(Element document, String auction) {
        if (!document.is("Publication_MarketDocument", "451-3:publicationdocument:7")
                && !document.is("Capacity_MarketDocument", "451-3:capacitydocument:8")) {
            throw document.isNot("a publication (version 7) or a capacity document (version 8)");
        }
        document.one("type").require("documents of capacity", "A31", "A26", "A13");
        document.optional("docStatus").ifPresent(status -> status.one("value").require("one in force", "A01", "A02"));
        if (document.all("TimeSeries").isEmpty()) {
            throw document.fault("it lacks TimeSeries");
        }
        Points points = new Points(document, Listing.MAX_LOTS_WITH_PRODUCTS);
        List<Points.Point> all = new ArrayList<>();
        for (Element series : document.all("TimeSeries")) {
            series.one("businessType").require("offered or available capacity", "A31", "A26");
            series.optional("auction.type").ifPresent(type -> type.require("explicit auctions", "A02"));
            series.optional("auction.mRID")
                    .filter(named -> !named.text().equals(auction))
                    .ifPresent(named -> {
                        throw named.fault(
                                "it is for the auction %s, not %s".formatted(Texts.quote(named.text()), auction));
                    });
            if (series.all("Reason").stream()
                    .anyMatch(it -> it.one("code").text().equals("A99"))) {
                throw series.fault("its Reason says that the auction is cancelled");
            }
            series.optional("measurement_Unit.name")
                    .orElseGet(() -> series.one("quantity_Measure_Unit.name"))
                    .require("megawatts", "MAW");
            all.addAll(points.of(series, ""));
        }
        return all;
    }

    private static Imports.Offered offered(Points.Point point, Map<String, Terms> byBorder) {
        Flow flow = point.flow();
        Terms terms = byBorder.getOrDefault(flow.border(), byBorder.get(OTHER_BORDERS));
        if (terms == null) {
            throw new IllegalArgumentException(
                    "the terms have no row for its border %s, and none for %s".formatted(flow.border(), OTHER_BORDERS));
        }
        Product product = flow.offering(point.values().one("quantity").whole(0, Product.MAX_MW));
        return new Imports.Offered(
                new Listing.Lot(flow.lot(), Optional.of(product), terms.deposit(), terms.lowest(), terms.highest()),
                terms.reserve());
    }

    private static Terms terms(Row row) {
        PriceUnit unit = PriceUnit.of(true);
        return new Terms(
                row.text("border", CapacityDocument::border).orElseThrow(() -> Row.empty("border")),
                row.hasColumn("reserve") ? row.money("reserve", unit) : Money.ZERO,
                row.deposit(),
                row.optionalMoney("lowest", unit).orElse(Money.ZERO),
                row.optionalMoney("highest", unit).orElse(Money.MAX));
    }

    private static String border(String text) {
        if (!text.equals(OTHER_BORDERS) && !Flow.isBorder(text)) {
            throw new IllegalArgumentException(
                    Texts.quote(text) + " is neither two EICs with > between them, nor * for all other borders");
        }
        return text;
    }
}
