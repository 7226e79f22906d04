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
     * @param tallies one for each shard, in order
     */
    public static Result merge(Listing listing, long[] reserveCents, List<Tally> tallies) {
        List<LotResult> lots = new ArrayList<>();
        for (int lot = 0; lot < listing.lots().size(); lot++) {
            lots.add(merge(listing.lots().get(lot).name(), Amounts.money(reserveCents[lot]), tallies, lot));
        }
        return new Result(
                tallies.getFirst().auction(),
                tallies.stream().map(Tally::revealed).toList(),
                List.copyOf(lots));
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

    private static LotResult merge(String name, Optional<Money> reserve, List<Tally> tallies, int lot) {
        int rows = 0;
        long bestCents = Amounts.UNOPENABLE;
        for (Tally tally : tallies) {
            rows += tally.rows(lot);
            bestCents = Math.max(bestCents, tally.bestCents(lot));
        }
        Optional<Offer> best = Optional.empty();
        for (Tally tally : tallies) {
            if (tally.bestCents(lot) == bestCents) {
                best = Offer.better(best, tally.best(lot));
            }
        }
        Optional<Offer> winner =
                best.filter(offer -> reserve.isPresent() && offer.amount().compareTo(reserve.get()) >= 0);
        return new LotResult(name, reserve, rows, winner);
    }
}
