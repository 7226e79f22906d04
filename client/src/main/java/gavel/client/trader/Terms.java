package gavel.client.trader;

import gavel.client.read.Shared;
import gavel.protocol.Listing;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Delivery;
import gavel.protocol.market.Product;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** A listing's lots, by name. */
final class Terms {
    private static final Shared<Listing, Terms> SHARED = new Shared<>(Terms::new);

    private final Listing listing;
    private final Map<String, Integer> positions = new HashMap<>();

    private Terms(Listing listing) {
        this.listing = listing;
        listing.lots().forEach(lot -> positions.put(lot.name(), positions.size()));
    }

    static Terms of(Listing listing) {
        return SHARED.of(listing);
    }

    Listing listing() {
        return listing;
    }

    Optional<Listing.Lot> lot(String name) {
        return Optional.ofNullable(positions.get(name)).map(listing.lots()::get);
    }

    Optional<String> border(String lot) {
        return lot(lot).flatMap(Listing.Lot::product).flatMap(Product::border);
    }

    /** The lots whose bids a book sets. */
    Predicate<String> coveredBy(Request book) {
        return book instanceof Request.BorderBook part
                ? lot -> border(lot).filter(part.borders()::contains).isPresent()
                : _ -> true;
    }

    /** Of a lot that is listed. */
    int position(String name) {
        return Objects.requireNonNull(positions.get(name), name);
    }

    /** Whether bids are held against the funds after the opening, and carry no deposit. */
    boolean hasLimit() {
        return listing.market().collateral() == Collateral.LIMIT;
    }

    /** Empty unless the lot is divisible. */
    Optional<Delivery> delivery(String lot) {
        return lot(lot).flatMap(Listing.Lot::delivery);
    }

    /** What a deposit must cover. It may be just above any sum of money, but never overflows. */
    long coverCents(String lot, Ask ask) {
        return delivery(lot)
                .map(it -> it.coverCents(ask.price().cents(), ask.mw()))
                .orElse(ask.price().cents());
    }

    /** What is wrong with a bid's quantity, or with its lack of one. */
    Optional<String> misfit(String lot, Optional<Integer> quantity) {
        if (delivery(lot).isPresent() == quantity.isPresent()) {
            return Optional.empty();
        }
        return Optional.of(lot
                + (quantity.isEmpty()
                        ? " is sold by the megawatt, so a bid on it needs a quantity"
                        : " is sold whole, so a bid on it takes no quantity"));
    }
}
