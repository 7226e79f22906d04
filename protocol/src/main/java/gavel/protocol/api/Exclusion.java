package gavel.protocol.api;

import gavel.protocol.Cluster;
import gavel.protocol.opening.Endorsement;
import gavel.wire.Digest;
import gavel.wire.Domain;
import gavel.wire.MerkleTree;
import java.util.List;

/**
 * The signed word of 2q - n validators that a shard's cut lacks some slots, so that they can never count. They sign one
 * tree for many clients. Each leaf has the late slots of one request.
 */
public record Exclusion(MerkleTree.Path path, List<Endorsement> endorsements) {
    private static final Domain LEAF = new Domain("late-slots");
    private static final Domain STATEMENT = new Domain("exclusion");

    public Exclusion {
        endorsements = Endorsement.bounded(endorsements);
    }

    public static MerkleTree tree(List<List<Digest>> requests) {
        return MerkleTree.of(requests.stream().map(Exclusion::leaf).toList());
    }

    public static Digest statement(Digest auction, int shard, Digest root) {
        return STATEMENT.hash(auction, shard, root);
    }

    /** Whether it is for exactly these slots, in this order. */
    public boolean proves(Cluster cluster, Digest auction, int shard, List<Digest> slots) {
        return path.root(leaf(slots))
                .map(root -> new Endorsement.Endorsed(statement(auction, shard, root), endorsements))
                .filter(word -> Endorsement.sufficient(cluster, List.of(word), cluster.overlap())
                        .get(0))
                .isPresent();
    }

    private static Digest leaf(List<Digest> slots) {
        return LEAF.hash(slots.toArray());
    }
}
