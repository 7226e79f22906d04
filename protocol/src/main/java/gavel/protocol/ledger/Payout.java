package gavel.protocol.ledger;

import gavel.protocol.Money;
import gavel.protocol.Names;
import java.util.List;
import java.util.Optional;

/**
 * What became of one order to pay out.
 *
 * @param fromAuction it waits for the auctions numbered below this
 */
public record Payout(String reference, int fromAuction, List<Row> rows) {
    /**
     * One row of the order.
     *
     * @param place how many of the account's payouts with the same {@code fromAuction} come before it
     * @param paid empty while it waits
     */
    public record Row(String account, Money ordered, int place, Optional<Money> paid) {
        public Row {
            Names.check("account", account);
            if (paid.filter(amount -> amount.compareTo(ordered) > 0).isPresent()) {
                throw new IllegalArgumentException("more is paid to " + account + " than was ordered");
            }
        }

        /** What charges had taken by the time that it was due. That is never paid later. */
        public Optional<Money> unpaid() {
            return paid.map(ordered::minus);
        }
    }

    /**
     * How long the ledger keeps the payouts that it has made.
     *
     * @param dropped how many it has dropped since {@link Ledger#upgradedAt}
     * @param rowsLeft for each that it has, oldest first, how many more rows must be ordered before that may be dropped
     */
    public record Keeping(int dropped, List<Integer> rowsLeft) {}

    public Payout {
        Names.check("reference", reference);
        rows = List.copyOf(rows);
    }

    /** All its rows fall due together. */
    public boolean waits() {
        return !rows.isEmpty() && rows.getFirst().paid().isEmpty();
    }
}
