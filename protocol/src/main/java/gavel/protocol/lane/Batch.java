package gavel.protocol.lane;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.Optional;

/**
 * One link of a lane, as it is proposed, stored and exported. The digest of its header vouches for everything here but
 * the signature, and so for the whole lane below it.
 *
 * @param signature the owner's, on the header
 */
public record Batch(BatchHeader header, Optional<CertifiedHeader> previous, Entries entries, Signature signature) {
    /** Where a lane is. */
    public record Place(Digest auction, int shard, LaneId lane) {}

    /** The batch that follows {@code previous}. {@code tree} is that of {@code entries}. */
    public static Batch next(
            Cluster cluster,
            Place place,
            Optional<CertifiedHeader> previous,
            Entries entries,
            MerkleTree tree,
            SigningKey owner) {
        BatchHeader header = header(cluster, place, previous, entries, tree);
        return new Batch(
                header, previous, entries, SignedHeader.sign(header, owner).signature());
    }

    /** Whether the header is the one that the entries and the previous batch call for. Checks no signature. */
    public boolean matchesHeader(Cluster cluster) {
        Place place = place(header);
        return entries.count() == header.count()
                && previous.map(CertifiedHeader::header)
                        .map(before -> place(before).equals(place)
                                && before.number() == header.number() - 1
                                && before.end() == header.first())
                        .orElse(true)
                && header.equals(header(cluster, place, previous, entries, entries.tree()));
    }

    public SignedHeader signedHeader() {
        return new SignedHeader(header, signature);
    }

    private static Place place(BatchHeader header) {
        return new Place(header.auction(), header.shard(), header.lane());
    }

    private static BatchHeader header(
            Cluster cluster, Place place, Optional<CertifiedHeader> previous, Entries entries, MerkleTree tree) {
        return new BatchHeader(
                place.auction(),
                place.shard(),
                place.lane(),
                previous.map(before -> before.header().number() + 1).orElse(1),
                previous.map(before -> before.header().end()).orElse(0),
                entries.count(),
                tree.root(),
                previous.map(before -> before.link(cluster)).orElse(BatchHeader.Link.NONE));
    }
}
