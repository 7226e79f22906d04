package gavel.protocol.opening;

import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Fold;
import gavel.protocol.Cluster;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.util.ArrayList;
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

    /** A combination, the testimony that came with it, and what its members prove their shares against. */
    public record Case(Combination combination, Testimony testimony, IntFunction<Element> shareKeys) {}

    /** Whether a quorum signed each testimony for its combination's chunk and claim, and the proofs hold for its sums. */
    public static boolean provesAll(Cluster cluster, Digest auction, int shard, List<Case> cases) {
        List<Endorsement.Endorsed> words = new ArrayList<>();
        List<Fold.Combined> folds = new ArrayList<>();
        for (Case one : cases) {
            Combination combination = one.combination();
            Testimony word = one.testimony();
            if (combination.claim().elements().size() != word.openable.count()) {
                return false;
            }
            words.add(new Endorsement.Endorsed(
                    statement(auction, shard, combination.chunk(), combination.digest(), word.openable, word.sums),
                    word.endorsements));
            folds.add(new Fold.Combined(word.sums, combination.claim().key(), combination.proofs(), one.shareKeys()));
        }
        return Endorsement.sufficient(cluster, words, cluster.quorum()).cardinality() == cases.size()
                && Fold.provesAll(cluster.key(), folds);
    }
}
