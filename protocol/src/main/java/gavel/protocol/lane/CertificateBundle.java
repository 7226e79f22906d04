package gavel.protocol.lane;
import gavel.wire.Wire;
import java.util.function.Predicate;

import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.quorum.Checks;
import gavel.protocol.quorum.Voice;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;

/**
 * Certificates that share their votes.
 *
 * @param votes those of the certificates, and any that only show how far the vote clock has come
 */
public record CertificateBundle(List<Votes> votes, List<Quorum> quorums, List<CertifiedHeader> v1) {
    public static final CertificateBundle EMPTY = new CertificateBundle(List.of(), List.of(), List.of());

    private static final int VOTES_AT_ONCE = 256;

    /** One certificate, as positions among the bundle's votes. */
    public record Quorum(BatchId batch, List<Integer> positions) {}

    public CertificateBundle {
        for (Quorum quorum : quorums) {
            for (int position : quorum.positions()) {
                if (position < 0 || position >= votes.size()) {
                    throw new IllegalArgumentException("a certificate names votes that are not there");
                }
            }
        }
    }

    public static CertificateBundle of(Collection<BatchCertificate> certificates, List<Votes> clock) {
        List<Votes> votes = new ArrayList<>();
        IdentityHashMap<Votes, Integer> positions = new IdentityHashMap<>();
        List<Quorum> quorums = new ArrayList<>();
        List<CertifiedHeader> v1 = new ArrayList<>();
        IdentityHashMap<List<Votes>, List<Integer>> placed = new IdentityHashMap<>();
        for (BatchCertificate certificate : certificates) {
            if (certificate.v1().isPresent()) {
                v1.add(certificate.v1().get());
            } else {
                quorums.add(new Quorum(
                        certificate.batch(),
                        placed.computeIfAbsent(certificate.votes(), voters -> place(voters, votes, positions))));
            }
        }
        place(clock, votes, positions);
        return new CertificateBundle(votes, quorums, v1);
    }

    /** They prove nothing until {@link #verify} has passed. */
    public List<BatchCertificate> certificates(Cluster cluster) {
        List<BatchCertificate> certificates = new ArrayList<>();
        quorums.forEach(quorum -> certificates.add(BatchCertificate.of(cluster, quorum.batch(), voters(quorum))));
        v1.forEach(certified -> certificates.add(BatchCertificate.of(cluster, certified)));
        return certificates;
    }

    /** About how many signatures it takes to verify. */
    public int signatures() {
        return votes.size() + quorums.size() + v1.size() * Roster.MAX_VALIDATORS;
    }

    public boolean verify(Cluster cluster, Digest auction, int shard) {
return verify(cluster, auction, shard, _ -> false);
}

/** The same, without checking again the signatures of the lists that are {@code alreadyVerified}. */
public boolean verify(Cluster cluster, Digest auction, int shard, Predicate<Votes> alreadyVerified) {
        for (Quorum quorum : quorums) {
            List<Votes> voters = voters(quorum);
byte[] batch = Wire.encode(quorum.batch());
            if (!Voice.isQuorum(cluster, voters)
                    || !voters.stream().allMatch(voter -> voter.batches().has(batch))) {
                return false;
            }
        }
        List<Votes> unverified = votes.stream().filter(alreadyVerified.negate()).toList();
return allPass(cluster, unverified, VOTES_AT_ONCE, (list, checks) -> list.check(auction, shard, checks))
                && allPass(
                        cluster,
                        v1,
                        VOTES_AT_ONCE / Roster.MAX_VALIDATORS,
                        (header, checks) -> header.checkBatch(auction, shard, checks));
    }

    /** A forgery makes a batch of checks ten times as slow, so it stops at the first batch that has one. */
    private static <T> boolean allPass(
            Cluster cluster, List<T> signed, int atOnce, BiFunction<T, Checks, BooleanSupplier> check) {
        return signed.stream().gather(Gatherers.windowFixed(atOnce)).allMatch(some -> {
            Checks checks = new Checks(cluster);
            return Checks.all(some.stream().map(one -> check.apply(one, checks)).toList())
                    .getAsBoolean();
        });
    }

    private List<Votes> voters(Quorum quorum) {
        return quorum.positions().stream().map(votes::get).toList();
    }

    private static List<Integer> place(List<Votes> more, List<Votes> votes, IdentityHashMap<Votes, Integer> positions) {
        List<Integer> placed = new ArrayList<>(more.size());
        for (Votes list : more) {
            Integer position = positions.putIfAbsent(list, votes.size());
            placed.add(position == null ? votes.size() : position);
            if (position == null) {
                votes.add(list);
            }
        }
        return placed;
    }
}
