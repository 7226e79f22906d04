package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.List;

/** Several lots' results under one certificate, which is most of the size and cost of a {@link ProvedLot}. */
public record ProvedLots(Summary summary, Certificate certificate, List<Lot> lots) {
    /** The path's index is the lot's position in the listing. */
    public record Lot(LotResult result, MerkleTree.Path path) {}

    public boolean verify(Cluster cluster, Digest auction) {
        return summary.auction().equals(auction)
                && each().stream().allMatch(lot -> lot.isUnder(summary))
                && summary.verify(cluster, certificate);
    }

    public List<ProvedLot> each() {
        return lots.stream()
                .map(lot -> new ProvedLot(summary, certificate, lot.result(), lot.path()))
                .toList();
    }
}
