package gavel.protocol.ledger;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;

/** A checkpoint that a quorum of the first shard computed alike. */
public record CertifiedCheckpoint(Checkpoint checkpoint, Certificate certificate) {
    public boolean verify(Cluster cluster) {
        return Checks.certifies(cluster, 0, checkpoint.statement(), certificate);
    }
}
