package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Claim;
import gavel.crypto.tdh2.Fold;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The word of a combination's members for the two costly steps in verifying it: which ciphertexts are valid, and what
 * the claim folds to. One honest member is enough to make it true. An audit does not use it.
 */
public record Testimony(Openable openable, Fold.Sums sums, List<Endorsement> endorsements) {
    private static final Domain STATEMENT = new Domain("chunk-testimony");

    public Testimony {
        endorsements = Endorsement.bounded(endorsements);
    }

    /** What each member signs. The sums name the claim, but only to one who has the ciphertexts. */
    public static Digest statement(
            Digest auction, int shard, ChunkId chunk, Digest claim, Openable openable, Fold.Sums sums) {
        return STATEMENT.hash(auction, shard, chunk, claim, openable, sums);
    }

    /** Whether a quorum signed this for the combination's chunk and claim, and its proofs hold for these sums. */
    public boolean proves(
            Cluster cluster, Digest auction, int shard, Combination combination, IntFunction<Element> shareKeys) {
        Claim claim = combination.claim();
        Digest statement = statement(auction, shard, combination.chunk(), combination.digest(), openable, sums);
        return claim.elements().size() == openable.count()
                && Endorsement.sufficient(
                                cluster, List.of(new Endorsement.Endorsed(statement, endorsements)), cluster.quorum())
                        .get(0)
                && sums.provesCombination(cluster.key(), claim.key(), combination.proofs(), shareKeys);
    }
}
