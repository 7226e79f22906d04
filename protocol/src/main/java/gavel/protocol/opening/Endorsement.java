package gavel.protocol.opening;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SignatureBatch;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A validator's signature on something about a chunk that it has worked out, so that others need not. */
public record Endorsement(int validator, Signature signature) {
    public static List<Endorsement> bounded(List<Endorsement> endorsements) {
        if (endorsements.size() > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no cluster gives " + endorsements.size() + " endorsements");
        }
        return List.copyOf(endorsements);
    }

    /** A statement, and those who are said to have signed it. */
    public record Endorsed(Digest statement, List<Endorsement> endorsements) {}

    /**
     * The positions of the statements for which at least {@code needed} different validators are named, and all did
     * sign. Many together cost several times less than each alone.
     */
    public static BitSet sufficient(Cluster cluster, List<Endorsed> all, int needed) {
        SignatureBatch batch = SignatureBatch.ofFrequentKeys();
        BitSet sufficient = new BitSet();
        int[] starts = new int[all.size() + 1];
        for (int i = 0; i < all.size(); i++) {
            Endorsed endorsed = all.get(i);
            Set<Integer> named =
                    endorsed.endorsements.stream().map(Endorsement::validator).collect(Collectors.toSet());
            if (named.size() >= needed && named.stream().allMatch(cluster::has)) {
                sufficient.set(i);
                endorsed.endorsements.forEach(one -> one.addTo(batch, cluster, endorsed.statement));
            }
            starts[i + 1] = batch.size();
        }
        BitSet valid = batch.verify();
        for (int i = 0; i < all.size(); i++) {
            sufficient.set(i, sufficient.get(i) && valid.nextClearBit(starts[i]) >= starts[i + 1]);
        }
        return sufficient;
    }

    /** Those of the validators named whose signature is not on {@code statement}. */
    public static List<Integer> forged(Cluster cluster, Digest statement, List<Endorsement> endorsements) {
        SignatureBatch batch = SignatureBatch.ofFrequentKeys();
        endorsements.forEach(one -> one.addTo(batch, cluster, statement));
        BitSet valid = batch.verify();
        return IntStream.range(0, endorsements.size())
                .filter(i -> !valid.get(i))
                .mapToObj(i -> endorsements.get(i).validator)
                .toList();
    }

    private void addTo(SignatureBatch batch, Cluster cluster, Digest statement) {
        batch.add(cluster.identity(validator), statement, signature);
    }
}
