package gavel.cli.desk;

import gavel.protocol.Listing;
import gavel.protocol.market.Product;
import gavel.sheet.Texts;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Somebody who works at the desk. Every user reads all of the account.
 *
 * @param borders the only ones on which it may trade, unless there are none
 */
record User(String name, Right right, List<String> borders) {
    /** Whoever has the folder. Nobody else can have this name. */
    static final User OWNER = new User("(owner)", Right.TRADE, List.of());

    enum Right {
        READ,
        TRADE
    }

    /** The user lacks the right, and nothing was sent. */
    static final class Forbidden extends RuntimeException {
        private static final long serialVersionUID = 1;

        Forbidden(String why) {
            super(why);
        }
    }

    String rights() {
        return right == Right.READ
                ? "may only read"
                : borders.isEmpty() ? "may trade" : "may trade only on " + String.join(", ", borders);
    }

    /** What can be judged without the listing. */
    void require(Deed deed) {
        if (right == Right.READ) {
            throw forbidden("");
        } else if (borders.isEmpty()) {
            return;
        } else if (deed.reachesAllLots()) {
            throw forbidden(", and this would change all of the account's bids. Set a book for a border");
        }
        for (String border : deed.borders()) {
            if (!borders.contains(border)) {
                throw forbidden(", and not on " + Texts.quote(border));
            }
        }
    }

    /** It goes by the lots that the instruction names, and never by its amounts. */
    void require(Deed deed, Supplier<Listing> listing) {
        require(deed);
        if (borders.isEmpty()) {
            return;
        }
        Set<String> lots = deed.rows().stream()
                .map(row -> Texts.lot(row.lot()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        for (Listing.Lot lot : listing.get().lots()) {
            if (lots.contains(lot.name())
                    && lot.product()
                            .flatMap(Product::border)
                            .filter(borders::contains)
                            .isPresent()) {
                lots.remove(lot.name());
            }
        }
        if (!lots.isEmpty()) {
            throw forbidden(", which has no lot " + Texts.quote(lots.iterator().next()));
        }
    }

    /** Whether it may drop or dismiss that user's instruction. */
    boolean oversees(String other) {
        return right == Right.TRADE && (borders.isEmpty() || name.equals(other));
    }

    private Forbidden forbidden(String more) {
        return new Forbidden("nothing was sent or stored: " + name + " " + rights() + more);
    }
}
