package gavel.client.exchange;

import gavel.client.clock.Times;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Delivery;
import gavel.protocol.market.Product;
import gavel.sheet.PriceUnit;
import gavel.sheet.Row;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The files that the exchange imports. */
public final class Imports {
    public static final Sheet.Layout<Instruction.Enrolment> ACCOUNTS = new Sheet.Layout<>(
            List.of("account", "key"),
            List.of("deposit"),
            List.of("free", "funds", "held", "charged", "waiting_payouts", "paid_out", "suspended", "eic", "version"),
            row -> new Instruction.Enrolment(
                    row.name("account"),
                    row.text("key", Imports::key).orElseThrow(() -> Row.empty("key")),
                    row.deposit()));

    public static final Sheet.Layout<Instruction.Transfer> TRANSFERS = new Sheet.Layout<>(
            List.of("account", "amount"),
            List.of(),
            row -> new Instruction.Transfer(row.name("account"), row.money("amount", PriceUnit.SUM)));

    /** Exports call the quantity {@code offered_mw}, so that it is never taken for a bid's. */
    public static final Sheet.Layout<Offered> LOTS = new Sheet.Layout<>(
            List.of("lot", "reserve"),
            List.of(
                    "quantity",
                    "offered_mw",
                    "deposit",
                    "lowest",
                    "highest",
                    "minutes",
                    "delivery_start",
                    "border",
                    "eic"),
            // A table of a past day has its results beside the offer, and they do not change what is offered.
            List.of("published_price", "published_mw"),
            Imports::offered);

    /** The file of an amendment or a curtailment. It can change nothing else of a lot, so it may have no other column. */
    public static final Sheet.Layout<NewOffer> OFFERS = new Sheet.Layout<>(
            List.of("lot", "quantity or offered_mw"),
            List.of(),
            row -> new NewOffer(row.lot("lot"), offer(row).orElseThrow(() -> Row.empty(offerColumn(row)))));

    public record NewOffer(String lot, int mw) {}

    /** A lot with its secret reserve. */
    public record Offered(Listing.Lot lot, Money reserve) {
        @Override
        public String toString() {
            return "lot " + lot.name();
        }
    }

    /** Transfers in one order whatever the file's, so that sorting or saving it again makes no new movement of money. */
    public record Transfers(List<Instruction.Transfer> rows) {
        public Transfers {
            rows = rows.stream()
                    .sorted(Comparator.comparing(Instruction.Transfer::account)
                            .thenComparing(Instruction.Transfer::amount))
                    .toList();
        }
    }

    private Imports() {}

    private static Offered offered(Row row) {
        String name = row.lot("lot");
        Optional<Product> product = product(row);
        PriceUnit unit = PriceUnit.of(product.flatMap(Product::quantity).isPresent());
        Listing.Lot lot = new Listing.Lot(
                name,
                product,
                row.deposit(),
                row.optionalMoney("lowest", unit).orElse(Money.ZERO),
                row.optionalMoney("highest", unit).orElse(Money.MAX));
        return new Offered(lot, row.money("reserve", unit));
    }

    private static Optional<Integer> offer(Row row) {
        if (row.hasColumn("quantity") && row.hasColumn("offered_mw")) {
            throw new IllegalArgumentException("quantity and offered_mw are two names for one column: keep one");
        }
        return row.optionalOffer(offerColumn(row));
    }

    private static String offerColumn(Row row) {
        return row.hasColumn("quantity") ? "quantity" : "offered_mw";
    }

    private static Optional<Product> product(Row row) {
        Optional<Integer> quantity = offer(row);
        Optional<Integer> minutes = row.optionalWhole("minutes", "min", Product.MAX_MINUTES);
        Optional<String> start =
                row.text("delivery_start", text -> Times.parse(text).toString());
        Optional<String> border = row.text("border", Texts::visible);
        Optional<String> eic = row.text("eic", text -> Texts.visible(text).toUpperCase(Locale.ROOT));
        return Stream.of(quantity, minutes, start, border, eic).allMatch(Optional::isEmpty)
                ? Optional.empty()
                : Optional.of(new Product(quantity, minutes.orElse(Delivery.HOUR.minutes()), start, border, eic));
    }

    public static VerifyingKey key(String hex) {
        if (!hex.matches("\\p{XDigit}{64}")) {
            throw new IllegalArgumentException(Texts.quote(hex) + " is not a public key of 64 hex digits");
        }
        VerifyingKey key = VerifyingKey.fromHex(hex.toLowerCase(Locale.ROOT));
        if (key.hasSmallOrder()) {
            throw new IllegalArgumentException(hex + " is nobody's own key, since anyone can sign under it");
        }
        return key;
    }
}
