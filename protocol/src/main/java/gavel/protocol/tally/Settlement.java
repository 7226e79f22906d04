package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Added;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What the log needs to end an auction. Until then a restarted process computes its rows again; afterwards the funds
 * that they were judged against are gone, so the rows must be on disk first.
 *
 * @param charges each shard's, if the auction has divisible lots
 * @param stored the certificate of each shard's {@link RowsStored}, in order
 */
public record Settlement(CertifiedResult result, @Added Optional<List<Charges>> charges, List<Certificate> stored) {
    public Settlement(CertifiedResult result, List<Certificate> stored) {
        this(result, Optional.empty(), stored);
    }

    public static Settlement of(CertifiedResult result, List<RowsStored> shards) {
        List<Charges> charges =
                shards.stream().flatMap(shard -> shard.charges().stream()).toList();
        return new Settlement(
                result,
                Optional.of(charges).filter(all -> !all.isEmpty()),
                shards.stream().map(RowsStored::certificate).toList());
    }

    public Digest auction() {
        return result.auction();
    }

    public boolean verify(Cluster cluster) {
        return stored.size() == result.result().revealed().size()
                && charges.map(all -> all.size() == stored.size()).orElse(true)
                && result.verify(cluster)
                && shards().stream().allMatch(shard -> shard.verify(cluster));
    }

    /** What each shard certified. */
    public List<RowsStored> shards() {
        return IntStream.range(0, stored.size())
                .mapToObj(shard -> new RowsStored(
                        auction(),
                        shard,
                        result.result().revealed().get(shard),
                        charges.map(all -> all.get(shard)),
                        stored.get(shard)))
                .toList();
    }
}
