package gavel.protocol.lane;

import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;

/** One link of a lane, in any stored format. A lane is never continued in another format than it began in. */
public sealed interface StoredBatch permits Batch, BatchV1 {
    BatchHeader header();

    Entries entries();

    BatchId id();

    Promise promise();

    /** The certificates inside it, which its digest does not vouch for. Only a {@link BatchV1} has any. */
    default CertificateBundle carried() {
        return CertificateBundle.EMPTY;
    }

    /** Whether the digest vouches for all the rest, given the root of the entries. It checks no signature. */
    boolean matchesHeader(Cluster cluster, Digest root);
}
