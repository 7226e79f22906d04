package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.wire.Digest;
import java.util.List;

/**
 * What one account has won of the lot at this position in the listing.
 *
 * @param price a divisible lot's for each MWh, or else the winning amount
 * @param askedMw by all of the account's valid bids there. Like every quantity here, it is 0 on a lot that is sold whole
 * @param bids those that won, in rank order
 */
public record Win(int lot, Money price, long askedMw, List<Bid> bids) {
    public record Bid(Digest slot, Money amount, int quantity, int filled) {}
}
