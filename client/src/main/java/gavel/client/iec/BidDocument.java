package gavel.client.iec;

import gavel.client.trader.Wish;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Product;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** A trader's bids. Each point with a quantity is a bid, whose reference is the id of its time series. */
public final class BidDocument {
    private static final Set<String> OF_THE_DOCUMENT = Set.of(
            "mRID",
            "revisionNumber",
            "type",
            "sender_MarketParticipant.mRID",
            "sender_MarketParticipant.marketRole.type",
            "receiver_MarketParticipant.mRID",
            "receiver_MarketParticipant.marketRole.type",
            "createdDateTime",
            "period.timeInterval",
            "domain.mRID",
            "subject_MarketParticipant.mRID",
            "subject_MarketParticipant.marketRole.type",
            "Bid_TimeSeries");
    private static final Set<String> OF_A_SERIES = Set.of(
            "mRID",
            "auction.mRID",
            "businessType",
            "in_Domain.mRID",
            "out_Domain.mRID",
            "quantity_Measure_Unit.name",
            "currency_Unit.name",
            "price_Measure_Unit.name",
            "divisible",
            "blockBid",
            "curveType",
            "Period");
    private static final Set<String> OF_A_POINT = Set.of("position", "quantity", "price.amount");

    /** How an acknowledgement names a document. */
    public record Id(String name, int revision) {}

    private final String source;
    private final Id id;
    private final Parties parties;
    private final Interval period;
    private final Set<String> auctions = new TreeSet<>();
    private final List<Wish> wishes = new ArrayList<>();

    private BidDocument(String source, Element document, BiConsumer<Id, Optional<Markup.Party>> named) {
        if (!document.is("Bid_MarketDocument", "451-3:biddocument:7")) {
            throw document.isNot("a bid document (version 7)");
        }
        this.source = source;
        id = new Id(
                document.one("mRID").as(BidDocument::name),
                document.one("revisionNumber").whole(1, Revisions.MOST));
        named.accept(
                id,
                document.optional("sender_MarketParticipant.mRID")
                        .map(sender -> new Markup.Party(
                                sender.codingScheme(),
                                sender.as(BidDocument::name),
                                document.optional("sender_MarketParticipant.marketRole.type")
                                        .map(role -> role.as(BidDocument::name)))));
        document.allowOnly(OF_THE_DOCUMENT);
        document.one("type").require("bid documents", "A24");
        parties = new Parties(
                document.one("subject_MarketParticipant.mRID").eic(),
                document.one("receiver_MarketParticipant.mRID").eic());
        Points points = new Points(document, Sheet.MAX_ROWS);
        period = points.whole();
        Set<String> references = new HashSet<>();
        for (Element series : document.all("Bid_TimeSeries")) {
            String reference = series.one("mRID").as(BidDocument::name);
            if (!references.add(Texts.clean(reference))) {
                throw series.fault("an earlier one has the mRID " + Texts.quote(reference));
            }
            check(series);
            auctions.add(series.one("auction.mRID").text());
            points.of(series, reference).forEach(point -> add(point, reference));
        }
    }

    /** Throws an IllegalArgumentException that names {@code source} and the line at fault. */
    public static BidDocument read(String source, byte[] file) {
        return read(source, file, (_, _) -> {});
    }

    /** @param named hears the document's id and sender, even if the rest is then refused */
    static BidDocument read(String source, byte[] file, BiConsumer<Id, Optional<Markup.Party>> named) {
        return Element.read(source, file, document -> new BidDocument(source, document, named));
    }

    public Id id() {
        return id;
    }

    public List<Wish> wishes() {
        return List.copyOf(wishes);
    }

    /** Empty unless it names exactly one. */
    Optional<String> auction() {
        return auctions.stream().findFirst().filter(_ -> auctions.size() == 1);
    }

    Interval period() {
        return period;
    }

    /** Throws unless it has the bids of this trader, for this exchange. Another party may have sent it on the trader's behalf. */
    public void requireBetween(Parties own) {
        if (!parties.trader().equals(own.trader())) {
            throw refusal("it has the bids of %s, and this account is %s".formatted(parties.trader(), own.trader()));
        }
        if (!parties.exchange().equals(own.exchange())) {
            throw refusal(
                    "it is addressed to %s, and this exchange is %s".formatted(parties.exchange(), own.exchange()));
        }
    }

    /** Throws unless it is for this auction. A document with no time series names none, so its period has to tell. */
    public void requireFor(Listing listing) {
        for (String auction : auctions) {
            if (!auction.equals(listing.name())) {
                throw refusal("it is for the auction %s, not %s".formatted(Texts.quote(auction), listing.name()));
            }
        }
        if (listing.lots().stream()
                .flatMap(lot -> Flow.of(lot).stream())
                .noneMatch(flow -> period.contains(flow.time()))) {
            throw refusal("%s has no lot between two EICs that is delivered in its period, from %s to %s"
                    .formatted(listing.name(), period.start(), period.end()));
        }
    }

    IllegalArgumentException refusal(String why) {
        return Element.unused(source, why);
    }

    private static void check(Element series) {
        series.optional("linkedBidsIdentification").ifPresent(link -> {
            throw link.fault("Gavel takes no linked bids");
        });
        series.allowOnly(OF_A_SERIES);
        series.one("businessType").require("requests for capacity with a price", "A42");
        series.one("divisible").require("divisible bids", "A01");
        series.one("blockBid").require("bids that are not block bids", "A02");
        series.one("quantity_Measure_Unit.name").require("megawatts", "MAW");
        series.one("currency_Unit.name").require("euros", "EUR");
        series.one("price_Measure_Unit.name").require("prices for each MWh", "MWH");
    }

    private void add(Points.Point point, String reference) {
        point.values().allowOnly(OF_A_POINT);
        int mw = point.values().one("quantity").whole(0, Product.MAX_MW);
        if (mw > 0) {
            Money price = point.values().one("price.amount").money();
            wishes.add(new Wish(
                    point.flow().lot(), price, Optional.of(mw), Optional.empty(), reference, "", Optional.empty()));
        }
    }

    private static String name(String text) {
        if (!Markup.fitted(text, Markup.MAX_ID).equals(text)) {
            throw new IllegalArgumentException("an id has at most " + Markup.MAX_ID + " characters, on one line");
        }
        return text;
    }
}
