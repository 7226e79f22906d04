package gavel.protocol.api;

import gavel.protocol.ledger.Stage;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Where an auction stands in the control log. The id is the hash of the listing, so whoever trusts the id can take the
 * listing from anyone.
 *
 * @param withdrawn the positions of the lots that the exchange has taken out, in rising order, if there are any
 * @param reason why the exchange cancelled it
 */
public record AuctionInfo(
        Digest id,
        String name,
        long closeNs,
        int lots,
        Stage stage,
        @Added Optional<List<Integer>> withdrawn,
        Optional<String> reason) {
    public AuctionInfo(Digest id, String name, long closeNs, int lots, Stage stage, Optional<String> reason) {
        this(id, name, closeNs, lots, stage, Optional.empty(), reason);
    }

    /** Whether the exchange has taken out the lot at this position in the listing. */
    public boolean isWithdrawn(int lot) {
        return Collections.binarySearch(withdrawnLots(), lot) >= 0;
    }

    public List<Integer> withdrawnLots() {
        return withdrawn.orElse(List.of());
    }

    public boolean hasEnded() {
        return stage == Stage.SETTLED || stage == Stage.CANCELLED;
    }
}
