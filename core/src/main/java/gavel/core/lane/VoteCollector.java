package gavel.core.lane;

import gavel.protocol.Cluster;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Votes;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Voice;
import gavel.protocol.quorum.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns everyone's votes into certificates, and keeps the vote clock. Each validator's latest lists are remembered, and
 * no more, so a liar crowds out only its own. Everything given to it has been verified.
 */
final class VoteCollector {
    private static final int LISTS_REMEMBERED = Lane.WINDOW / 2;

    /** One batch's votes, by validator. */
    private static final class BatchVotes {
        final @Nullable Votes[] byValidator;
        int count;

        /** The time of the latest vote in its certificate. No later vote can make an earlier one. */
        long certifiedByNs = Long.MAX_VALUE;

        BatchVotes(int validators) {
            this.byValidator = new Votes[validators + 1];
        }
    }

    private final Cluster cluster;
    private final List<Deque<Votes>> remembered = new ArrayList<>();
    private final Map<BatchId, BatchVotes> byBatch = new HashMap<>();
    private final Set<BatchId> changed = new LinkedHashSet<>();

    /** Each validator's list with the latest time. */
    private final Map<Integer, Votes> latest = new TreeMap<>();

    private Boots usualBoots;
    private long floorNs;

    VoteCollector(Cluster cluster) {
        this.cluster = cluster;
        this.usualBoots = Boots.none(cluster.size());
        for (int validator = 0; validator <= cluster.size(); validator++) {
            remembered.add(new ArrayDeque<>());
        }
    }

    /** Whether a list could give a certificate, or an earlier one. A third come too late, and are not worth a check. */
    boolean wants(Votes votes) {
        for (BatchId batch : votes.batches().ids()) {
            BatchVotes heard = byBatch.get(batch);
            if (heard == null || votes.timeNs() <= heard.certifiedByNs) {
                return true;
            }
        }
        return false;
    }

    /** Counts a list that came from its signer. */
    void add(Votes received) {
        Votes votes = withSharedBoots(received);
        int validator = votes.validator();
        Deque<Votes> own = remembered.get(validator);
        if (own.size() == LISTS_REMEMBERED) {
            forget(own.removeFirst());
        }
        own.addLast(votes);
        for (BatchId batch : votes.batches().ids()) {
            BatchVotes heard = byBatch.computeIfAbsent(batch, _ -> new BatchVotes(cluster.size()));
            Votes before = heard.byValidator[validator];
            // A repeated vote is later, and so of use only if its boots agree with more of the others.
            if (before == null || !before.boots().equals(votes.boots())) {
                heard.count += before == null ? 1 : 0;
                heard.byValidator[validator] = votes;
                if (heard.count >= cluster.quorum() && votes.timeNs() <= heard.certifiedByNs) {
                    changed.add(batch);
                }
            }
        }
        time(votes);
    }

    /** Takes only the time of a list, which anyone may have passed on. */
    void time(Votes votes) {
        latest.merge(votes.validator(), votes, (old, _) -> old.timeNs() >= votes.timeNs() ? old : votes);
    }

    boolean hasNews() {
        return !changed.isEmpty();
    }

    /** The earliest certificate of each batch that has had new votes since the last call. */
    List<BatchCertificate> takeCertificates() {
        List<BatchCertificate> certificates = new ArrayList<>();
        for (BatchId batch : changed) {
            BatchVotes heard = byBatch.get(batch);
            List<Votes> votes = new ArrayList<>();
            for (int validator = 1; heard != null && validator <= cluster.size(); validator++) {
                if (heard.byValidator[validator] != null) {
                    votes.add(heard.byValidator[validator]);
                }
            }
            votes.sort(Comparator.comparingLong(Votes::timeNs));
            Optional<List<Votes>> quorum = Voice.choose(votes, cluster.quorum());
            if (heard != null && quorum.isPresent()) {
                heard.certifiedByNs = quorum.get().getLast().timeNs();
                certificates.add(BatchCertificate.of(cluster, batch, quorum.get()));
            }
        }
        changed.clear();
        return certificates;
    }

    /** Moves the clock past the stamp of a certificate. */
    void passStamp(long stampNs) {
        floorNs = Math.max(floorNs, stampNs);
    }

    /**
     * A time that 2q - n validators have signed or passed, so an honest clock has reached it. No certificate from the
     * votes seen here is stamped later, and this process's own votes come after it.
     */
    long floorNs() {
        long[] timesNs = latest.values().stream().mapToLong(Votes::timeNs).toArray();
        return Math.max(floorNs, Certificate.stampNs(cluster, timesNs));
    }

    /** The lists that show the floor to anyone. */
    List<Votes> floorProof() {
        return latest.values().stream()
                .sorted(Comparator.comparingLong(Votes::timeNs).reversed())
                .limit(cluster.overlap())
                .toList();
    }

    /** Nearly all lists have the same boots, and one copy of them is quick to compare. */
    private Votes withSharedBoots(Votes votes) {
        if (!votes.boots().equals(usualBoots)) {
            usualBoots = votes.boots();
        }
        return new Votes(
                votes.batches(),
                new Vote(
                        votes.validator(),
                        votes.timeNs(),
                        usualBoots,
                        votes.vote().signature()));
    }

    @SuppressWarnings("ReferenceEquality") // A list that was sent twice is forgotten twice.
    private void forget(Votes votes) {
        for (BatchId batch : votes.batches().ids()) {
            BatchVotes heard = byBatch.get(batch);
            if (heard != null && heard.byValidator[votes.validator()] == votes) {
                heard.byValidator[votes.validator()] = null;
                if (--heard.count == 0) {
                    byBatch.remove(batch);
                }
            }
        }
    }
}
