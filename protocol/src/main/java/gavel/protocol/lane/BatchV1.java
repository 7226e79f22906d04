package gavel.protocol.lane;

import gavel.crypto.sign.Signature;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import gavel.wire.Tag;
import java.util.List;
import java.util.Optional;

/**
 * A batch of stored format version 1, which is read and never made. It carries the certificate of the batch below, and
 * so records that one's stamp. It is not in {@code legacy} only because a sealed type's members must share its package.
 */
@Tag(1)
public record BatchV1(ReceiptHeader signed, Optional<CertifiedHeader> previous, Entries entries, Signature signature)
        implements StoredBatch {

    /** What a header of version 1 says, in today's terms. */
    public static BatchHeader header(ReceiptHeader signed, Digest parent) {
        int number = signed.number();
        return new BatchHeader(
                signed.auction(),
                signed.shard(),
                signed.lane(),
                number,
                signed.first(),
                signed.count(),
                signed.root(),
                parent,
                BatchHeader.NO_AIM,
                number == 1
                        ? List.of()
                        : List.of(new Stamp(number - 1, signed.previous().stampNs())));
    }

    @Override
    public BatchHeader header() {
        return header(signed, previous.map(below -> below.header().digest()).orElse(Digest.ZERO));
    }

    @Override
    public BatchId id() {
        return promise().batch();
    }

    @Override
    public Promise promise() {
        return new Promise.V1(signed, signature);
    }

    @Override
    public CertificateBundle carried() {
        return new CertificateBundle(List.of(), List.of(), previous.stream().toList());
    }

    @Override
    public boolean matchesHeader(Cluster cluster, Digest root) {
        return entries.count() == signed.count()
                && root.equals(signed.root())
                && signed.previous()
                        .equals(previous.map(below -> below.link(cluster)).orElse(ReceiptHeader.Link.NONE));
    }
}
