package gavel.protocol.lane;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Domain;
import java.util.function.BooleanSupplier;

/** A batch's header with the votes of the quorum that stored the batch. */
public record CertifiedHeader(BatchHeader header, Certificate certificate) {
    private static final Domain LINK = new Domain("certified-batch");

    public BooleanSupplier check(Checks checks) {
        return checks.certificate(header.shard(), header.digest(), certificate);
    }

    /** What the next batch must say of this one. */
    public BatchHeader.Link link(Cluster cluster) {
        return new BatchHeader.Link(LINK.hash(this), header.root(), certificate.stampNs(cluster));
    }

    public Tip tip(Cluster cluster) {
        return new Tip(header.lane(), header.number(), header.digest(), certificate.stampNs(cluster));
    }
}
