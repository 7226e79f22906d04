package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.Tag;
import java.util.Optional;

/**
 * The word of a quorum of one shard that the pages under {@code revealed} are on their disks.
 *
 * @param charges what those pages come to, if the auction has divisible lots
 */
@Tag(3)
public record RowsStored(Digest auction, int shard, Digest revealed, Optional<Charges> charges, Certificate certificate)
        implements Certified {
    private static final Domain STATEMENT = new Domain("rows-stored");

    public static Digest statement(Digest auction, Digest revealed, Optional<Charges> charges) {
        return charges.map(due -> STATEMENT.hash(auction, revealed, due))
                .orElseGet(() -> STATEMENT.hash(auction, revealed));
    }

    @Override
    public boolean verify(Cluster cluster) {
        return Checks.certifies(cluster, shard, statement(auction, revealed, charges), certificate);
    }
}
