package gavel.protocol.quorum;

import gavel.protocol.Cluster;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Collects the votes on one statement, and verifies them in one batch once they could make a certificate. */
public final class Ballot {
    private final Cluster cluster;
    private final int shard;
    private final Digest statement;
    private final Map<Integer, Vote> votes = new LinkedHashMap<>();
    private final BitSet verified = new BitSet();
    private @Nullable Certificate certificate;

    public Ballot(Cluster cluster, int shard, Digest statement) {
        this.cluster = cluster;
        this.shard = shard;
        this.statement = statement;
    }

    /**
     * Takes a vote in place of the sender's earlier one, and returns the certificate if there now is one.
     *
     * @param sender known from the connection, so that nobody can displace another's vote
     */
    public Optional<Certificate> add(int sender, Vote vote) {
        if (offer(sender, vote)) {
            count(List.of(this));
        }
        return certificate();
    }

    /** Takes a vote in the same way, and says whether there now are enough to {@link #count}. */
    public boolean offer(int sender, Vote vote) {
        if (certificate != null || vote.validator() != sender || !vote.belongsTo(cluster)) {
            return false;
        }
        votes.put(sender, vote);
        verified.clear(sender);
        return votes.size() >= cluster.quorum();
    }

    /** Makes what certificates these ballots of one cluster can. Together, they cost little more than one does. */
    public static void count(List<Ballot> ballots) {
        while (!ballots.isEmpty()) {
            Checks checks = new Checks(ballots.getFirst().cluster);
            Map<Ballot, BooleanSupplier> verdicts = new LinkedHashMap<>();
            for (Ballot ballot : ballots) {
                Voice.choose(ballot.votes.values(), ballot.cluster.quorum())
                        .ifPresent(chosen -> verdicts.put(ballot, ballot.check(chosen, checks)));
            }
            verdicts.values().removeIf(BooleanSupplier::getAsBoolean);
            ballots = List.copyOf(verdicts.keySet());
        }
    }

    /** The same votes, for another thread to count. */
    public Ballot copy() {
        Ballot copy = new Ballot(cluster, shard, statement);
        copy.votes.putAll(votes);
        copy.verified.or(verified);
        return copy;
    }

    public Optional<Certificate> certificate() {
        return Optional.ofNullable(certificate);
    }

    public Digest statement() {
        return statement;
    }

    /** Asking for the verdict drops the forgeries among these votes or, if there is none, makes the certificate. */
    private BooleanSupplier check(List<Vote> chosen, Checks checks) {
        Map<Integer, BooleanSupplier> verdicts = new LinkedHashMap<>();
        for (Vote vote : chosen) {
            if (!verified.get(vote.validator())) {
                verdicts.put(vote.validator(), checks.vote(shard, statement, vote));
            }
        }
        return () -> {
            int before = votes.size();
            verdicts.forEach((validator, verdict) -> {
                if (verdict.getAsBoolean()) {
                    verified.set(validator);
                } else {
                    votes.remove(validator);
                }
            });
            certificate = votes.size() == before ? Certificate.of(chosen) : null;
            return certificate != null;
        };
    }
}
