package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.tally.Status;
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
    /** What the list comes to. It is {@code CONFIRMED} only if every bid that has not been withdrawn is known to compete. */
    public Outcome.Conclusion conclusion() {
        boolean inDoubt = bids.stream().anyMatch(bid -> bid.state() == OwnBid.State.UNCONFIRMED);
        // Asking again cannot settle what validators refuse to show.
        if (caveats.doubt().isPresent() || (inDoubt && !caveats.wasRefused())) {
            return Outcome.Conclusion.UNCONFIRMED;
        }
        return caveats.alerts().isEmpty() && bids.stream().allMatch(Statement::isAsMeant)
                ? Outcome.Conclusion.CONFIRMED
                : Outcome.Conclusion.NEEDS_ATTENTION;
    }

    private static boolean isAsMeant(OwnBid bid) {
        return switch (bid.state()) {
            case ACKNOWLEDGED, REPLACED, WITHDRAWN -> true;
            case REVEALED ->
                bid.status().filter(it -> it == Status.WON || it == Status.LOST).isPresent();
            case UNCONFIRMED, REFUSED, WAITING, EXCLUDED -> false;
        };
    }

    /** Those that {@link Request.Again} is for. */
    public List<OwnBid> waiting() {
        return bids.stream().filter(bid -> bid.state() == OwnBid.State.WAITING).toList();
    }
}
