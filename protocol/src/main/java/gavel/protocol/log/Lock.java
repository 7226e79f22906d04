package gavel.protocol.log;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;

/** A quorum's first-round votes. Its holder votes for no other block at that height, until it sees a later lock. */
public record Lock(long view, BlockHeader header, Certificate certificate) {
    public long height() {
        return header.height();
    }

    public boolean isAfter(Lock other) {
        return height() != other.height() ? height() > other.height() : view > other.view;
    }

    public boolean verify(Cluster cluster) {
        return Checks.certifies(cluster, 0, Phase.PREPARE.statement(view, header), certificate);
    }
}
