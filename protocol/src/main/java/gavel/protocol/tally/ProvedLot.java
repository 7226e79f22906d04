package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;

/** One lot's result with all that proves it. The path's index is the lot's position in the listing. */
public record ProvedLot(Summary summary, Certificate certificate, LotResult result, MerkleTree.Path path) {
    public boolean verify(Cluster cluster, Digest auction) {
        return isUnder(summary) && summary.auction().equals(auction) && summary.verify(cluster, certificate);
    }

    /** The cheap half of {@link #verify}, for a reader that has already verified {@code trusted}. */
    public boolean isUnder(Summary trusted) {
        return summary.equals(trusted) && path.proves(result.leaf(), trusted.lots());
    }

    /** The lot's position in the listing. */
    public int lot() {
        return path.index();
    }
}
