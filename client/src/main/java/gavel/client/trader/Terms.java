package gavel.client.trader;

import gavel.protocol.Listing;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A listing's lots, by name. */
final class Terms {
    private final Listing listing;
    private final Map<String, Integer> positions = new HashMap<>();

    Terms(Listing listing) {
        this.listing = listing;
        listing.lots().forEach(lot -> positions.put(lot.name(), positions.size()));
    }

    Listing listing() {
        return listing;
    }

    Optional<Listing.Lot> lot(String name) {
        return Optional.ofNullable(positions.get(name)).map(listing.lots()::get);
    }

    /** Of a lot that is listed. */
    int position(String name) {
        return Objects.requireNonNull(positions.get(name), name);
    }
}
