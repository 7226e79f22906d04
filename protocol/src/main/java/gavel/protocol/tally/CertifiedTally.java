package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Tag;

/** The tally of one shard and those below it, signed by a quorum of that shard. */
@Tag(1)
public record CertifiedTally(Tally tally, Certificate certificate) implements Certified {
    @Override
    public Digest auction() {
        return tally.auction();
    }

    @Override
    public boolean verify(Cluster cluster) {
        return Checks.certifies(cluster, tally.shard(), tally.statement(), certificate);
    }
}
