package gavel.protocol.api;

import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.Optional;

/**
 * Where an auction stands in the control log. The id is the hash of the listing, so whoever trusts the id can take the
 * listing from anyone.
 *
 * @param reason why the exchange cancelled it
 */
public record AuctionInfo(Digest id, String name, long closeNs, int lots, Stage stage, Optional<String> reason) {
    public boolean hasEnded() {
        return stage == Stage.SETTLED || stage == Stage.CANCELLED;
    }
}
