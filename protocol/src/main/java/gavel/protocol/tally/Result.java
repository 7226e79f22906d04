package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.protocol.ledger.Auction;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How an auction ended.
 *
 * @param revealed the Merkle root of each shard's pages
 * @param lots in the listing's order
 */
public record Result(Digest auction, List<Digest> revealed, List<LotResult> lots) {
    /**
     * Picks the winner of each lot that is sold whole: the best of the shards' best bids, if it reaches the reserve.
     *
     * @param reserveCents one for each lot, or {@link Amounts#UNOPENABLE}
     * @param cleared what the {@link Clearing} decided of the others
     * @param tallies which between them have each shard once
     */
    public static Result merge(Auction auction, long[] reserveCents, PerLot cleared, List<Tally> tallies) {
        Listing listing = auction.listing();
        Tally all = Tally.merge(tallies);
        List<LotResult> lots = new ArrayList<>();
        for (int lot = 0; lot < listing.lots().size(); lot++) {
            Optional<Money> reserve = Amounts.money(reserveCents[lot]);
            Optional<Offer> winner = all.best(lot)
                    .filter(offer -> reserve.isPresent() && offer.amount().compareTo(reserve.get()) >= 0);
            Listing.Lot listed = listing.lots().get(lot);
            lots.add(new LotResult(
                    listed.name(),
                    auction.isWithdrawn(lot) ? Optional.of(true) : Optional.empty(),
                    reserve,
                    all.rows(lot),
                    cleared.get(lot, LotResult.Cleared.class)
                            .or(() -> Optional.of(LotResult.Cleared.NOTHING))
                            .filter(_ -> listed.isDivisible()),
                    winner));
        }
        return new Result(
                all.auction(), all.roots().stream().map(Tally.Root::revealed).toList(), List.copyOf(lots));
    }

    /** What the {@link Clearing} decided, which is all that a shard needs to work out its rows. */
    public PerLot cleared() {
        return new PerLot(lots.stream()
                .map(lot -> lot.cleared().map(Wire::encode).orElse(PerLot.SILENT))
                .toList());
    }

    /** The tree whose leaves are the lots. */
    public MerkleTree tree() {
        return MerkleTree.of(lots.stream().map(LotResult::leaf).toList());
    }

    public Summary summary() {
        return summary(tree());
    }

    /** For a caller that keeps the {@link #tree}. */
    public Summary summary(MerkleTree tree) {
        return new Summary(auction, revealed, tree.root());
    }
}
