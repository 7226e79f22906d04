package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.wire.Digest;
import gavel.wire.Tag;

/** Every lot's result, signed by a quorum of the first shard. */
@Tag(2)
public record CertifiedResult(Result result, Certificate certificate) implements Certified {
    @Override
    public Digest auction() {
        return result.auction();
    }

    @Override
    public boolean verify(Cluster cluster) {
        return result.summary().verify(cluster, certificate);
    }
}
