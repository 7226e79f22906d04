package gavel.protocol.lane;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;

/**
 * Proof that an entry will be in the cut: a path to its batch's root, and a quorum's acks, which show that a quorum of
 * disks hold a certificate of that batch.
 */
public record Receipt(CertifiedHeader next, MerkleTree.Path path) {
    /** Whether this is a receipt for the entry with that leaf. */
    public boolean verify(Cluster cluster, Digest auction, int shard, Digest leaf) {
        return names(auction, shard, leaf) && next.check(new Checks(cluster)).getAsBoolean();
    }

    /** The cheap half of {@link #verify}, for a caller that has already verified {@link #next} for another entry. */
    public boolean names(Digest auction, int shard, Digest leaf) {
        ReceiptHeader header = next.header();
        return header.auction().equals(auction)
                && header.shard() == shard
                && path.proves(leaf, header.previous().root());
    }

    /** How many entries come before this one in its lane. */
    public int place() {
        return next.header().first() - path.count() + path.index();
    }

    /** The entry's rank in the revealed set is this one or an earlier one. */
    public Rank rank() {
        ReceiptHeader header = next.header();
        return new Rank(header.previous().stampNs(), header.shard(), header.lane(), header.number() - 1, path.index());
    }
}
