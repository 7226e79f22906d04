package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Curtailment;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Optional;

/**
 * How one lot ended.
 *
 * @param withdrawn true if the exchange took the lot out of the auction, and otherwise empty
 * @param reserve empty if it could not be opened, and then there is no sale
 * @param rows the size of the lot's revealed set, in all shards
 * @param cleared present if the lot is divisible. Its winners are in its rows
 * @param winner of a lot that is sold whole. It pays its own amount
 */
public record LotResult(
        String lot,
        @Added Optional<Boolean> withdrawn,
        Optional<Money> reserve,
        int rows,
        @Added Optional<Cleared> cleared,
        Optional<Offer> winner) {
    private static final Domain LEAF = new Domain("lot-result");

    /**
     * A divisible lot's totals.
     *
     * @param askedMw by the valid bids at or above the reserve
     * @param price what every winner pays for each MWh, or empty if nothing is sold
     * @param marginMw for each shard, what its bids at exactly that price have won. It is empty if nothing is sold
     */
    public record Cleared(long askedMw, int soldMw, Optional<Money> price, List<Integer> marginMw) {
        public static final Cleared NOTHING = new Cleared(0, 0, Optional.empty(), List.of());
    }

    public LotResult(String lot, Optional<Money> reserve, int rows, Optional<Offer> winner) {
        this(lot, Optional.empty(), reserve, rows, Optional.empty(), winner);
    }

    public boolean isWithdrawn() {
        return withdrawn.orElse(false);
    }

    /** The winner's amount, or a divisible lot's price for each MWh. It is empty unless something is sold. */
    public Optional<Money> price() {
        return cleared.flatMap(Cleared::price).or(() -> winner.map(Offer::amount));
    }

    /** What a cut to these MW does to its awards. It is empty if there is none, or if no megawatts were sold. */
    public Optional<Curtailment> curtailment(Listing.Lot listed, Optional<Integer> toMw) {
        return toMw.flatMap(mw -> cleared.flatMap(sold ->
                sold.price().map(price -> new Curtailment(listed.delivery().orElseThrow(), price, sold.soldMw(), mw))));
    }

    Digest leaf() {
        return LEAF.hash(this);
    }
}
