package gavel.client.trader;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.bid.Content;
import gavel.protocol.market.Product;
import gavel.protocol.tally.RevealedRow;
import java.util.Optional;

/**
 * What a bid asks for. Wherever the rules of lines compare amounts, they compare both parts. It is public only for its encoding.
 *
 * @param price for each MWh if there is a quantity, and otherwise for the whole lot
 * @param quantity in MW
 */
public record Ask(Money price, Optional<Integer> quantity) {

    public Ask {
        check(quantity);
    }

    static void check(Optional<Integer> quantity) {
        if (quantity.isPresent() && (quantity.get() < 1 || quantity.get() > Product.MAX_MW)) {
            throw new IllegalArgumentException(
                    "a quantity is 1 to " + Product.MAX_MW + " whole MW, not " + quantity.get());
        }
    }

    /** Empty wherever the tally would find no bid. */
    static Optional<Ask> in(Content content, Listing.Lot lot) {
        return Amounts.money(content.cents())
                .filter(_ -> lot.takes(content.megawatts()))
                .map(price -> new Ask(price, Optional.of(content.megawatts()).filter(mw -> mw > 0)));
    }

    static Optional<Ask> in(RevealedRow row) {
        return row.amount().map(price -> new Ask(price, row.megawatts().map(RevealedRow.Megawatts::quantity)));
    }

    /** 0 for a whole lot. */
    int mw() {
        return quantity.orElse(0);
    }

    @Override
    public String toString() {
        return quantity.map(mw -> mw + " MW at ").orElse("") + price;
    }
}
