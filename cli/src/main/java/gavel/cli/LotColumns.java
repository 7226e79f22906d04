package gavel.cli;

import gavel.protocol.Listing;
import gavel.protocol.market.Product;
import gavel.sheet.Report;
import java.util.function.Function;

/** What a lot delivers, under the same headings in every table. */
public final class LotColumns {
    private LotColumns() {}

    /** Whether any lot has something to show in them. The tables of other auctions go without. */
    public static boolean apply(Listing listing) {
        return listing.lots().stream().anyMatch(lot -> lot.product().isPresent());
    }

    public static <T> void add(Report<T> report, Function<T, Listing.Lot> lot) {
        var product = lot.andThen(Listing.Lot::product);
        report.column("border", row -> product.apply(row).flatMap(Product::border))
                .column("eic", row -> product.apply(row).flatMap(Product::eic))
                .column("delivery_start", row -> product.apply(row).flatMap(Product::deliveryStart))
                .column("minutes", row -> product.apply(row).map(Product::minutes));
    }
}
