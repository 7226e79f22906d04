package gavel.client.trader;

import gavel.protocol.Money;
import gavel.sheet.Sheet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A new amount for a bid.
 *
 * @param quantity whole MW. On a divisible lot it is stated with every price, since another machine may have changed it
 * @param deposit empty to keep the bid's
 * @param delivery see {@link Wish}
 */
public record Repricing(
        BidName bid, Money amount, Optional<Integer> quantity, Optional<Money> deposit, Map<String, String> delivery) {
    /** A file of new bids with its amounts edited is such a file. */
    public static final Sheet.Layout<Repricing> FILE = new Sheet.Layout<>(
            List.of("lot", "amount"),
            List.of("quantity", "deposit", "reference", "slot", "line"),
            Wish.LISTED,
            row -> new Repricing(
                    BidName.in(row),
                    Wish.amountIn(row),
                    row.optionalMegawatts("quantity"),
                    row.deposit(),
                    StatedDelivery.in(row)));

    public Repricing {
        Ask.check(quantity);
        delivery = Map.copyOf(delivery);
    }

    public Repricing(BidName bid, Money amount, Optional<Money> deposit) {
        this(bid, amount, Optional.empty(), deposit, Map.of());
    }

    public Repricing withQuantity(int megawatts) {
        return new Repricing(bid, amount, Optional.of(megawatts), deposit, delivery);
    }

    Ask ask() {
        return new Ask(amount, quantity);
    }

    @Override
    public String toString() {
        return "a new amount for the bid with " + bid.describe();
    }
}
