package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import java.util.List;
import java.util.Optional;

/**
 * An account's bids in one auction, from whichever machine.
 *
 * @param bids one for each line that has had a bid, as it is now
 * @param earlier the amounts that those lines had before in this listing, each replaced or withdrawn
 * @param exposure under a credit limit, the most that these bids could be charged, if the folder can read all their amounts
 */
public record Statement(
        AuctionInfo auction, List<OwnBid> bids, List<OwnBid> earlier, Optional<Money> exposure, Caveats caveats) {
    /** What the list comes to. It is {@code CONFIRMED} only if it shows for certain what counts, and nothing is left to the trader. */
    public Outcome.Conclusion conclusion() {
        if (caveats.doubt().isPresent()) {
            return Outcome.Conclusion.UNCONFIRMED;
        } else if (!caveats.alerts().isEmpty() || has(OwnBid.State.WAITING)) {
            return Outcome.Conclusion.NEEDS_ATTENTION;
        } else if (has(OwnBid.State.UNCONFIRMED)) {
            return Outcome.Conclusion.UNCONFIRMED;
        }
        boolean hasLostAll = has(OwnBid.State.REFUSED, OwnBid.State.EXCLUDED)
                && !has(OwnBid.State.ACKNOWLEDGED, OwnBid.State.REVEALED);
        return hasLostAll ? Outcome.Conclusion.NEEDS_ATTENTION : Outcome.Conclusion.CONFIRMED;
    }

    private boolean has(OwnBid.State... states) {
        return bids.stream().map(OwnBid::state).anyMatch(List.of(states)::contains);
    }

    /** Those that {@link Request.Again} is for. */
    public List<OwnBid> waiting() {
        return bids.stream().filter(bid -> bid.state() == OwnBid.State.WAITING).toList();
    }
}
