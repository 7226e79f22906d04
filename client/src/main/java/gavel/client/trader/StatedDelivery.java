package gavel.client.trader;

import gavel.client.clock.Times;
import gavel.protocol.Listing;
import gavel.protocol.market.Product;
import gavel.sheet.Row;
import gavel.sheet.Texts;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a row of a saved list says that its lot delivers. One that contradicts its lot was made for another day or direction. */
final class StatedDelivery {
    private static final List<String> COLUMNS = List.of("border", "eic", "delivery_start", "minutes");

    private StatedDelivery() {}

    static Map<String, String> in(Row row) {
        Map<String, String> cells = new HashMap<>();
        COLUMNS.forEach(column -> row.note(column, Texts::visible).ifPresent(text -> cells.put(column, text)));
        return cells;
    }

    static Optional<String> contradiction(Map<String, String> cells, Optional<Listing.Lot> lot) {
        Optional<Product> product = lot.flatMap(Listing.Lot::product);
        for (String column : COLUMNS) {
            String stated = cells.get(column);
            Optional<String> listed = product.flatMap(it -> listed(it, column));
            if (stated != null
                    && listed.filter(text -> agree(column, stated, text)).isEmpty()) {
                return Optional.of("the lot is listed with %s %s, not %s. If you mean this lot, delete that column"
                        .formatted(column, listed.map(Texts::quote).orElse("none"), Texts.quote(stated)));
            }
        }
        return Optional.empty();
    }

    /** Whether two listings of a lot sell other goods. A label that only one of them has says nothing. */
    static boolean differ(Listing.Lot one, Listing.Lot other) {
        return !one.delivery().equals(other.delivery())
                || (!one.product().equals(other.product())
                        && COLUMNS.stream()
                                .anyMatch(column -> one.product()
                                        .flatMap(it -> listed(it, column))
                                        .flatMap(first -> other.product()
                                                .flatMap(it -> listed(it, column))
                                                .filter(second -> !agree(column, Texts.visible(first), second)))
                                        .isPresent()));
    }

    private static Optional<String> listed(Product product, String column) {
        return switch (column) {
            case "border" -> product.border();
            case "eic" -> product.eic();
            case "delivery_start" -> product.deliveryStart();
            default -> Optional.of(String.valueOf(product.minutes()));
        };
    }

    private static boolean agree(String column, String stated, String listed) {
        try {
            return switch (column) {
                case "delivery_start" -> Times.parse(stated).isEqual(OffsetDateTime.parse(listed));
                // Programs write a column that has gaps with decimals.
                case "minutes" -> stated.matches(listed + "([.,]0{1,2})?");
                default -> stated.equalsIgnoreCase(Texts.visible(listed));
            };
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
