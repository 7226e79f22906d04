package gavel.protocol.opening;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SignatureBatch;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A validator's signature on something about a chunk that it has worked out, so that others need not. */
public record Endorsement(int validator, Signature signature) {
    public static List<Endorsement> bounded(List<Endorsement> endorsements) {
        if (endorsements.size() > Roster.MAX_VALIDATORS) {
            throw new IllegalArgumentException("no cluster gives " + endorsements.size() + " endorsements");
        }
        return List.copyOf(endorsements);
    }

    /** Whether at least {@code needed} different validators are named, and all did sign {@code statement}. */
    public static boolean suffice(Cluster cluster, Digest statement, List<Endorsement> endorsements, int needed) {
        return endorsements.stream().map(Endorsement::validator).distinct().count() >= needed
                && endorsements.stream().map(Endorsement::validator).allMatch(cluster::has)
                && forged(cluster, statement, endorsements).isEmpty();
    }

    /** Those of the validators named whose signature is not on {@code statement}. */
    public static List<Integer> forged(Cluster cluster, Digest statement, List<Endorsement> endorsements) {
        SignatureBatch batch = SignatureBatch.ofFrequentKeys();
        endorsements.forEach(one -> batch.add(cluster.identity(one.validator), statement, one.signature));
        BitSet valid = batch.verify();
        return IntStream.range(0, endorsements.size())
                .filter(i -> !valid.get(i))
                .mapToObj(i -> endorsements.get(i).validator)
                .toList();
    }
}
