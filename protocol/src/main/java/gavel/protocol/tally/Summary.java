package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What validators sign of a {@link Result}: the roots that every lot and every row hang from.
 *
 * @param revealed the Merkle root of each shard's pages
 * @param lots the Merkle root of the lots' results
 */
public record Summary(Digest auction, List<Digest> revealed, Digest lots) {
    private static final Domain STATEMENT = new Domain("result");

    /** Undoes {@link #roots}, if there are as many as that gives. */
    public static Optional<Summary> ofRoots(Digest auction, int shards, List<Digest> roots) {
        return roots.size() == shards + 1
                ? Optional.of(new Summary(auction, roots.subList(0, shards), roots.getLast()))
                : Optional.empty();
    }

    public List<Digest> roots() {
        return Stream.concat(revealed.stream(), Stream.of(lots)).toList();
    }

    public Digest statement() {
        return STATEMENT.hash(this);
    }

    /** Whether a quorum of the first shard signed this. */
    public boolean verify(Cluster cluster, Certificate certificate) {
        return Checks.certifies(cluster, 0, statement(), certificate);
    }
}
