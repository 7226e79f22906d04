package gavel.protocol.lane;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import java.util.List;
import java.util.Optional;

/**
 * A quorum's word that they stored a batch before the close, as a quorum did each batch below it. The certificates of one tick
 * share their votes, so they travel and are stored as a {@link CertificateBundle}.
 *
 * @param v1 in place of the votes, for a {@link BatchV1}
 */
public record BatchCertificate(BatchId batch, long stampNs, List<Votes> votes, Optional<CertifiedHeader> v1)
        implements Stamped {
    public static BatchCertificate of(Cluster cluster, BatchId batch, List<Votes> quorum) {
        long[] timesNs = new long[quorum.size()];
        for (int i = 0; i < timesNs.length; i++) {
            timesNs[i] = quorum.get(i).timeNs();
        }
        return new BatchCertificate(batch, Certificate.stampNs(cluster, timesNs), quorum, Optional.empty());
    }

    public static BatchCertificate of(Cluster cluster, CertifiedHeader v1) {
        Tip tip = v1.tip(cluster);
        return new BatchCertificate(tip.batch(), tip.stampNs(), List.of(), Optional.of(v1));
    }

    @Override
    public int number() {
        return batch.number();
    }
}
