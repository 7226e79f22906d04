package gavel.client.trader;

import gavel.protocol.Listing;
import java.util.HashMap;
import java.util.Map;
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

    /** One that is not listed has the position after the last, which no validator takes. */
    int position(String name) {
        return positions.getOrDefault(name, positions.size());
    }
}
