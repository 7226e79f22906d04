package gavel.cli.exchange;

import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.clock.Times;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the signs that a file of lots was made for another day. Only lots with a delivery's start can show them. */
final class DeliverySlips {
    enum Kind {
        PAST,
        RESALE
    }

    /** Enough for last month's file, and it bounds the listings that are read. */
    private static final Duration LOOK_BACK = Duration.ofDays(62);

    /** Deliveries that last so long after the close may have been offered at any time. Such auctions are few, so they read every listing. */
    private static final Duration LONG_TERM = Duration.ofDays(7);

    /**
     * What a lot sells. Deliveries that only overlap differ, since a day's hours are always part of a month's and a year's.
     *
     * @param place the border, or else the EIC or the lot's name
     */
    private record Sale(String place, Instant start, int minutes) {
        static Optional<Sale> of(Listing.Lot lot) {
            return lot.product()
                    .flatMap(product -> product.deliveryStart()
                            .map(start -> new Sale(
                                    product.border().or(product::eic).orElse(lot.name()),
                                    OffsetDateTime.parse(start).toInstant(),
                                    product.minutes())));
        }
    }

    private final Reader reader;
    private final Listing listing;

    /** Each with the name of its first lot. */
    private final Map<Sale, String> sales = new LinkedHashMap<>();

    DeliverySlips(Reader reader, Listing listing) {
        this.reader = reader;
        this.listing = listing;
        listing.lots().forEach(lot -> Sale.of(lot).ifPresent(sale -> sales.putIfAbsent(sale, lot.name())));
    }

    Optional<String> objection(Set<Kind> allowed) {
        return past().filter(_ -> !allowed.contains(Kind.PAST))
                .or(() -> allowed.contains(Kind.RESALE) || sales.isEmpty() ? Optional.empty() : resale())
                .map(why -> "nothing was changed: " + why);
    }

    private Optional<String> past() {
        Instant close = Times.instant(listing.closeNs());
        return sales.entrySet().stream()
                .filter(sale -> sale.getKey().start().isBefore(close))
                .findFirst()
                .map(sale -> "the delivery of lot %s starts before the close. If you mean that, add --allow past"
                        .formatted(sale.getValue()));
    }

    private Optional<String> resale() {
        Instant far = Times.instant(listing.closeNs()).plus(LONG_TERM);
        boolean isLongTerm = sales.keySet().stream()
                .anyMatch(sale ->
                        sale.start().plus(Duration.ofMinutes(sale.minutes())).isAfter(far));
        return Futures.await(reader.auctions()).reversed().stream()
                .filter(auction -> isLongTerm || auction.closeNs() > listing.closeNs() - LOOK_BACK.toNanos())
                .filter(auction -> auction.stage() != Stage.CANCELLED)
                // This listing repeats that one, or takes its place.
                .filter(auction -> auction.hasEnded() || !auction.name().equals(listing.name()))
                .flatMap(auction -> offeredIn(auction).stream()
                        .filter(sales::containsKey)
                        .map(sale ->
                                "the auction %s has offered the delivery of lot %s already. To sell more of it, add --allow resale"
                                        .formatted(auction.name(), sales.get(sale))))
                .findFirst();
    }

    private List<Sale> offeredIn(AuctionInfo auction) {
        List<Listing.Lot> lots = Futures.await(reader.listing(auction.id())).lots();
        return IntStream.range(0, lots.size())
                .filter(lot -> !auction.isWithdrawn(lot))
                .mapToObj(lots::get)
                .flatMap(lot -> Sale.of(lot).stream())
                .toList();
    }
}
