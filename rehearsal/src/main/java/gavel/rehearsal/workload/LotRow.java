package gavel.rehearsal.workload;

import gavel.protocol.Listing;
import gavel.protocol.market.Product;

/**
 * A line of {@code lots.csv}.
 *
 * @param quantity the MW on offer, or 0 for a lot that is sold whole
 */
public record LotRow(String name, long reserve, int quantity, int minutes) {
    static final int HOUR = 60;

    public LotRow(String name, long reserve) {
        this(name, reserve, 0, HOUR);
    }

    public boolean isDivisible() {
        return quantity > 0;
    }

    public Listing.Lot listed() {
        Listing.Lot lot = Listing.Lot.named(name);
        return isDivisible() ? lot.with(Product.megawatts(quantity, minutes)) : lot;
    }
}
