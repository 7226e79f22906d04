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
    /** Those that {@link Request.Again} is for. */
    public List<OwnBid> waiting() {
        return bids.stream().filter(bid -> bid.state() == OwnBid.State.WAITING).toList();
    }
}
