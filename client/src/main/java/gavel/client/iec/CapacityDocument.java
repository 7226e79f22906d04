package gavel.client.iec;

import gavel.client.exchange.Imports;
import gavel.client.iec.Revisions.Given;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Product;
import gavel.sheet.PriceUnit;
import gavel.sheet.Row;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Offered capacity, from a publication or a capacity document. Each step of time on each border is a lot. Every element is used, or
 * is listed here as saying nothing of what may be sold, or is refused.
 */
public final class CapacityDocument {
    private static final String OTHER_BORDERS = "*";

    private static final Set<String> OF_THE_DOCUMENT = Set.of(
            "mRID",
            "revisionNumber",
            "type",
            "docStatus",
            "period.timeInterval",
            "TimeSeries",
            "Reason",
            // Harmless from here on.
            "process.processType",
            "sender_MarketParticipant.mRID",
            "sender_MarketParticipant.marketRole.type",
            "receiver_MarketParticipant.mRID",
            "receiver_MarketParticipant.marketRole.type",
            "createdDateTime",
            "received_MarketDocument.mRID",
            "received_MarketDocument.revisionNumber",
            "domain.mRID");
    private static final Set<String> OF_A_SERIES = Set.of(
            "businessType",
            "product",
            "in_Domain.mRID",
            "out_Domain.mRID",
            "quantity_Measure_Unit.name",
            "auction.mRID",
            "auction.type",
            "auction.category",
            "contract_MarketAgreement.type",
            "curveType",
            "Period",
            "Reason",
            // Harmless from here on.
            "mRID",
            "currency_Unit.name",
            "price_Measure_Unit.name",
            "secondary_Measure_Unit.name",
            "update_DateAndOrTime.dateTime",
            "connectingLine_RegisteredResource.mRID",
            "requesting_MarketParticipant.mRID",
            "requesting_MarketParticipant.marketRole.type",
            "classificationSequence_AttributeInstanceComponent.position");
    private static final Set<String> OF_A_POINT = Set.of("position", "quantity", "Reason");

    /** What a document does not say of its lots. */
    public static final Sheet.Layout<Terms> TERMS = new Sheet.Layout<>(
            List.of("border", "reserve"), List.of("deposit", "lowest", "highest"), CapacityDocument::terms);

    /** Those of one border's lots. */
    public record Terms(String border, Money reserve, Optional<Money> deposit, Money lowest, Money highest) {
        private static final Terms NONE = new Terms(OTHER_BORDERS, Money.ZERO, Optional.empty(), Money.ZERO, Money.MAX);

        @Override
        public String toString() {
            return "the terms of " + border;
        }
    }

    /** What a folder remembers of one document's revisions. */
    public static final class History {
        private final Revisions known;
        private final Given given;

        private History(Revisions known, Given given) {
            this.known = known;
            this.given = given;
        }

        /** Remembers what the present revision offers. */
        public void add(List<Listing.Lot> lots) {
            known.add(new Given(given.revision(), given.auction(), given.period(), hash(lots), Revisions.NO_BIDS)
                    .fileName());
        }

        /** Whether this revision or an earlier one offers just these MW. */
        public boolean has(List<Listing.Lot> lots) {
            String offer = hash(lots);
            return Revisions.in(known.files().stream())
                    .anyMatch(it -> it.auction().equals(given.auction())
                            && it.period().equals(given.period())
                            && it.bids().equals(offer));
        }

        private static String hash(List<Listing.Lot> lots) {
            return Revisions.hash(lots.stream()
                    .filter(lot -> lot.isDivisible() && lot.offeredMw() > 0)
                    .map(lot -> lot.name() + " " + lot.offeredMw())
                    .sorted()
                    .toArray(String[]::new));
        }
    }

    private record Offer(Flow flow, Product product) {}

    private final String source;
    private final List<Offer> offers = new ArrayList<>();

    private CapacityDocument(String source, Element document, String auction) {
        document.one("type").require("documents of capacity", "A31", "A26", "A13");
        check(document, OF_THE_DOCUMENT);
        document.optional("docStatus")
                .ifPresent(status -> status.one("value").require("one in force", "A01", "A02", "A05", "A37"));
        if (document.all("TimeSeries").isEmpty()) {
            throw document.fault("it lacks TimeSeries");
        }
        Points points = new Points(document, Listing.MAX_LOTS_WITH_PRODUCTS);
        for (Element series : document.all("TimeSeries")) {
            checkSeries(series, auction);
            Optional<String> contract =
                    series.optional("contract_MarketAgreement.type").map(type -> type.as(Product::checkContract));
            for (Points.Point point : points.of(series, "")) {
                check(point.values(), OF_A_POINT);
                int mw = point.values().one("quantity").whole(0, Product.MAX_MW);
                offers.add(new Offer(point.flow(), point.flow().offering(mw, contract)));
            }
        }
        this.source = source;
    }

    /** If the document names an auction, that must be this one. */
    public static CapacityDocument read(String source, byte[] file, String auction) {
        return Element.read(source, file, document -> new CapacityDocument(source, ofCapacity(document), auction));
    }

    /**
     * Throws if this folder has been given a later revision for this cluster and auction. Otherwise it remembers this one. It comes
     * before {@link #read}, since a revision that is refused, as a cancellation is, outdates the others all the same.
     */
    public static History requireLatest(String source, byte[] file, String auction, Digest cluster, Path folder) {
        return Element.read(source, file, root -> {
            Element document = ofCapacity(root);
            String sender = document.optional("sender_MarketParticipant.mRID")
                    .map(Element::text)
                    .orElse("");
            Revisions known = new Revisions(folder.resolve(Revisions.hash(
                    cluster.toString(), sender, document.one("mRID").text())));
            Given given = new Given(
                    document.one("revisionNumber").whole(1, Revisions.MOST),
                    Revisions.hash(auction),
                    Interval.in(document.one("period.timeInterval")));
            int latest = Revisions.in(known.files().stream())
                    .filter(it -> it.isFor(given.auction(), given.period()))
                    .map(Given::revision)
                    .reduce(0, Math::max);
            if (latest > given.revision()) {
                throw new IllegalArgumentException("it is revision %d, and this machine has been given revision %d"
                        .formatted(given.revision(), latest));
            }
            known.add(given.fileName());
            return new History(known, given);
        });
    }

    /** With no terms, lots have no reserve and no listed deposit. */
    public List<Imports.Offered> lots(List<Terms> terms) {
        Map<String, Terms> byBorder = terms.stream().collect(Collectors.toMap(Terms::border, it -> it, (one, _) -> {
            throw new IllegalArgumentException("the terms have two rows for the border " + one.border());
        }));
        if (terms.isEmpty()) {
            byBorder.put(OTHER_BORDERS, Terms.NONE);
        }
        return offers.stream().map(offer -> offered(offer, byBorder)).toList();
    }

    /** The borders of the terms on which it offers nothing. */
    public List<String> unmatched(List<Terms> terms) {
        Set<String> borders =
                offers.stream().map(offer -> offer.flow().border()).collect(Collectors.toSet());
        return terms.stream()
                .map(Terms::border)
                .filter(border -> !border.equals(OTHER_BORDERS) && !borders.contains(border))
                .toList();
    }

    private static Element ofCapacity(Element document) {
        if (!document.is("Publication_MarketDocument", "451-3:publicationdocument:7")
                && !document.is("Capacity_MarketDocument", "451-3:capacitydocument:8")) {
            throw document.isNot("a publication (version 7) or a capacity document (version 8)");
        }
        return document;
    }

    private static void checkSeries(Element series, String auction) {
        series.one("businessType").require("offered or available capacity", "A31", "A26");
        check(series, OF_A_SERIES);
        series.optional("product").ifPresent(product -> product.require("active power", "8716867000016"));
        series.optional("auction.type").ifPresent(type -> type.require("explicit auctions", "A02"));
        series.optional("auction.category")
                .ifPresent(category -> category.require("capacity for every hour of a step", "A01", "A04"));
        series.optional("auction.mRID")
                .filter(named -> !named.text().equals(auction))
                .ifPresent(named -> {
                    throw named.fault("it is for the auction %s, not %s".formatted(Texts.quote(named.text()), auction));
                });
        series.one("quantity_Measure_Unit.name").require("megawatts", "MAW");
    }

    private static void check(Element element, Set<String> children) {
        element.allowOnly(children);
        for (Element reason : element.all("Reason")) {
            Element code = reason.one("code");
            if (code.text().equals("A99")) {
                throw element.fault("its Reason says that the auction is cancelled");
            }
            code.require(
                    "reasons that explain a quantity",
                    "A43 A44 A48 A70 A95 A96 A97 A98 B18 B19 B20 B26 B34 B47".split(" ", -1));
        }
    }

    private Imports.Offered offered(Offer offer, Map<String, Terms> byBorder) {
        Flow flow = offer.flow();
        Terms terms = byBorder.getOrDefault(flow.border(), byBorder.get(OTHER_BORDERS));
        if (terms == null) {
            throw Element.unused(
                    source,
                    "the terms have no row for its border %s, and none for %s".formatted(flow.border(), OTHER_BORDERS));
        }
        return new Imports.Offered(
                new Listing.Lot(
                        flow.lot(), Optional.of(offer.product()), terms.deposit(), terms.lowest(), terms.highest()),
                terms.reserve());
    }

    private static Terms terms(Row row) {
        PriceUnit unit = PriceUnit.of(true);
        return new Terms(
                row.text("border", CapacityDocument::border).orElseThrow(() -> Row.empty("border")),
                row.money("reserve", unit),
                row.deposit(),
                row.optionalMoney("lowest", unit).orElse(Money.ZERO),
                row.optionalMoney("highest", unit).orElse(Money.MAX));
    }

    private static String border(String text) {
        if (Flow.isBorder(text)) {
            Stream.of(text.split(">", -1)).forEach(Parties::typed);
        } else if (!text.equals(OTHER_BORDERS)) {
            throw new IllegalArgumentException(
                    Texts.quote(text) + " is neither two EICs with > between them, nor * for all other borders");
        }
        return text;
    }
}
