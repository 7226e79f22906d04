package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the log needs to end an auction. Until then a restarted process computes its rows again; afterwards the funds
 * that they were judged against are gone, so the rows must be on disk first.
 *
 * @param stored the certificate of each shard's {@link RowsStored}, in order
 */
public record Settlement(CertifiedResult result, List<Certificate> stored) {
    public Digest auction() {
        return result.auction();
    }

    public boolean verify(Cluster cluster) {
        List<Digest> revealed = result.result().revealed();
        return stored.size() == revealed.size()
                && result.verify(cluster)
                && IntStream.range(0, stored.size())
                        .allMatch(shard -> new RowsStored(auction(), shard, revealed.get(shard), stored.get(shard))
                                .verify(cluster));
    }
}
