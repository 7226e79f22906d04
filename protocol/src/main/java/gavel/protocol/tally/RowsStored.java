package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;

/** The word of a quorum of one shard that the pages under {@code revealed} are on their disks. */
@Tag(3)
public record RowsStored(Digest auction, int shard, Digest revealed, Certificate certificate) implements Certified {
    private static final Domain STATEMENT = new Domain("rows-stored");

    public static Digest statement(Digest auction, Digest revealed) {
        return STATEMENT.hash(auction, revealed);
    }

    @Override
    public boolean verify(Cluster cluster) {
        return Checks.certifies(cluster, shard, statement(auction, revealed), certificate);
    }
}
