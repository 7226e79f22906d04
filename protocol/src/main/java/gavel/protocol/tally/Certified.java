package gavel.protocol.tally;

import gavel.protocol.Cluster;
import gavel.wire.Digest;

/** What a quorum of one shard has signed on the way from amounts to settlement. Anyone may pass it on. */
public sealed interface Certified permits CertifiedPart, CertifiedTally, CertifiedResult, RowsStored {
    Digest auction();

    boolean verify(Cluster cluster);
}
