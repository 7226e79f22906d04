package gavel.protocol.tally;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Amounts;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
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
     * Picks each lot's winner: the best of the shards' best bids, if it reaches the reserve.
     *
     * @param reserveCents one for each lot, or {@link Amounts#UNOPENABLE}
     * @param tallies which between them have each shard once
     */
    public static Result merge(Listing listing, long[] reserveCents, List<Tally> tallies) {
        Tally all = Tally.merge(tallies);
        List<LotResult> lots = new ArrayList<>();
        for (int lot = 0; lot < listing.lots().size(); lot++) {
            Optional<Money> reserve = Amounts.money(reserveCents[lot]);
            Optional<Offer> winner = all.best(lot)
                    .filter(offer -> reserve.isPresent() && offer.amount().compareTo(reserve.get()) >= 0);
            lots.add(new LotResult(listing.lots().get(lot).name(), reserve, all.rows(lot), winner));
        }
        return new Result(
                all.auction(), all.roots().stream().map(Tally.Root::revealed).toList(), List.copyOf(lots));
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
