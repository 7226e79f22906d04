package gavel.client.trader;

import gavel.client.sheet.Sheet;
import gavel.protocol.Money;
import java.util.List;
import java.util.Optional;

/**
 * A new amount for a bid.
 *
 * @param deposit empty to keep the bid's
 */
public record Repricing(BidName bid, Money amount, Optional<Money> deposit) {
    /** A file of new bids with its amounts edited is such a file. */
    public static final Sheet.Layout<Repricing> FILE = new Sheet.Layout<>(
            List.of("lot", "amount"),
            List.of("deposit", "reference", "slot", "line"),
            Wish.LISTED,
            row -> new Repricing(BidName.in(row), row.money("amount"), row.optionalMoney("deposit")));

    @Override
    public String toString() {
        return "a new amount for the bid with " + bid.describe();
    }
}
