package gavel.core.log;

import gavel.protocol.Cluster;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Counts the log's votes, which may come before the proposal or the view that they belong to. Each sender gets room
 * for a few, and a ballot opens only for a statement that 2q - n senders share, so liars alone can crowd out nothing.
 */
final class Ballots {
    private static final int VOTES_PER_SENDER = 6;
    private static final int MAX_OPEN = 16;

    private final Cluster cluster;
    private final Map<Integer, SequencedMap<Digest, Vote>> recent = new TreeMap<>();
    private final SequencedMap<Digest, Ballot> open = new LinkedHashMap<>();

    Ballots(Cluster cluster) {
        this.cluster = cluster;
    }

    Optional<Certificate> add(int sender, Digest statement, Vote vote) {
        Ballot ballot = open.get(statement);
        if (ballot != null) {
            return ballot.add(sender, vote);
        }
        keep(recent.computeIfAbsent(sender, _ -> new LinkedHashMap<>()), statement, vote, VOTES_PER_SENDER);
        if (recent.values().stream()
                        .filter(votes -> votes.containsKey(statement))
                        .count()
                < cluster.overlap()) {
            return Optional.empty();
        }
        Ballot opened = new Ballot(cluster, 0, statement);
        keep(open, statement, opened, MAX_OPEN);
        recent.forEach((voter, votes) -> {
            Vote early = votes.remove(statement);
            if (early != null) {
                opened.add(voter, early);
            }
        });
        return opened.certificate();
    }

    private static <T> void keep(SequencedMap<Digest, T> latest, Digest statement, T value, int limit) {
        latest.putLast(statement, value);
        if (latest.size() > limit) {
            latest.pollFirstEntry();
        }
    }
}
