package gavel.protocol.api;

import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Stage;
import gavel.protocol.market.Capacity;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Where an auction stands in the control log. The id is the hash of the listing, so whoever trusts the id can take the
 * listing from anyone.
 *
 * @param placement the id of the one that it was listed under, unless that is the roster's
 * @param cut as in {@link Ended}. Only a shard with a cut has refused any entry as too late
 * @param edition that of its rules, which never changes. Read it with {@link #rules}
 * @param changes its amendments and curtailments, if there are any. Read them with {@link #capacity}
 * @param withdrawn the positions of the lots that the exchange has taken out, in rising order, if there are any
 * @param reason why the exchange cancelled it
 */
public record AuctionInfo(
        Digest id,
        @Added Optional<Digest> placement,
        String name,
        @Added Optional<List<Integer>> cut,
        long closeNs,
        @Added Optional<Edition> edition,
        int lots,
        @Added Optional<Capacity> changes,
        Stage stage,
        @Added Optional<List<Integer>> withdrawn,
        Optional<String> reason) {
    public AuctionInfo {
        if (lots < 0 || closeNs < 0) {
            throw new IllegalArgumentException("an auction of " + lots + " lots that closes at " + closeNs);
        }
    }

    /** One under the roster's placement. */
    public AuctionInfo(
            Digest id,
            String name,
            long closeNs,
            Optional<Edition> edition,
            int lots,
            Optional<Capacity> changes,
            Stage stage,
            Optional<List<Integer>> withdrawn,
            Optional<String> reason) {
        this(id, Optional.empty(), name, Optional.empty(), closeNs, edition, lots, changes, stage, withdrawn, reason);
    }

    public AuctionInfo(Digest id, String name, long closeNs, int lots, Stage stage, Optional<String> reason) {
        this(id, name, closeNs, Edition.NEWEST.field(), lots, Optional.empty(), stage, Optional.empty(), reason);
    }

    /** Of an auction that the ledger has listed. */
    public static AuctionInfo of(Ledger ledger, Digest id) {
        return ledger.auction(id).map(AuctionInfo::of).orElseGet(() -> {
            Ended ended = ledger.ended(id).orElseThrow();
            return new AuctionInfo(
                    id,
                    ledger.placements().of(id).placementId(),
                    ended.name(),
                    ended.cut(),
                    ended.closeNs(),
                    ledger.rules(ended).field(),
                    ended.lots(),
                    ended.changes(),
                    ended.stage(),
                    ended.withdrawn(),
                    ended.cancelled());
        });
    }

    private static AuctionInfo of(Auction auction) {
        Listing listing = auction.listing();
        return new AuctionInfo(
                auction.id(),
                auction.cluster().placementId(),
                listing.name(),
                Optional.empty(),
                listing.closeNs(),
                auction.rules().field(),
                listing.lots().size(),
                auction.capacity().field(),
                auction.stage(),
                Ended.unlessEmpty(auction.withdrawnLots()),
                Optional.empty());
    }

    public Edition rules() {
        return Edition.of(edition);
    }

    public AuctionInfo under(Edition rules) {
        return new AuctionInfo(
                id, placement, name, cut, closeNs, rules.field(), lots, changes, stage, withdrawn, reason);
    }

    /** Whether the exchange has taken out the lot at this position in the listing. */
    public boolean isWithdrawn(int lot) {
        return Collections.binarySearch(withdrawnLots(), lot) >= 0;
    }

    public List<Integer> withdrawnLots() {
        return withdrawn.orElse(List.of());
    }

    /** A curtailment can change this even after the auction has ended. */
    public Capacity capacity() {
        return changes.orElse(Capacity.AS_LISTED);
    }

    public boolean hasEnded() {
        return stage == Stage.SETTLED || stage == Stage.CANCELLED;
    }
}
