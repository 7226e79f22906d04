package gavel.client.former;

import gavel.client.sheet.Sheet;
import gavel.protocol.Money;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/**
 * A new amount for a standing bid.
 *
 * @param deposit empty to keep the bid's
 * @param shown the bid's latest entry when the change was previewed. If it has been changed since, it is a mistake
 */
public record Repricing(BidName bid, Money amount, Optional<Money> deposit, Optional<Digest> shown) {
    /** A file of new bids with its amounts edited is such a file. */
    public static final Sheet.Layout<Repricing> FILE = new Sheet.Layout<>(
            List.of("lot", "amount"),
            List.of("deposit", "reference", "slot"),
            List.of("state", "stamp", "auction", "version"),
            row -> new Repricing(BidName.in(row), row.money("amount"), row.optionalMoney("deposit")));

    public Repricing(BidName bid, Money amount, Optional<Money> deposit) {
        this(bid, amount, deposit, Optional.empty());
    }

    static Repricing of(Bids.PlannedChange change) {
        return new Repricing(
                BidName.of(change.slot().toString()),
                change.to().orElseThrow(() -> new IllegalArgumentException("a replacement needs an amount")),
                change.newDeposit(),
                Optional.of(change.slot()));
    }

    @Override
    public String toString() {
        return "a new amount for the bid with " + bid.describe();
    }
}
