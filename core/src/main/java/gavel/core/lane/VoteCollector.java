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
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns everyone's votes into certificates, and keeps the vote clock. Each validator's latest lists are remembered, and
 * no more, so a liar crowds out only its own. Everything given to it has been verified.
 */
public final class VoteCollector {
    private static final int LISTS_REMEMBERED = Lane.WINDOW / 2;

    /** Of those whose batches still lack a quorum. A slow voter's list comes seconds after those of the quick ones. */
    private static final int MOST_LISTS_REMEMBERED = 8 * LISTS_REMEMBERED;

    /** One batch's votes, by validator. */
    private static final class BatchVotes {
        final BatchId batch;
        final @Nullable Votes[] byValidator;
        int count;

        /** The time of the latest vote in its certificate. No later vote can make an earlier one. */
        long certifiedByNs = Long.MAX_VALUE;

        boolean changed;

        BatchVotes(BatchId batch, int validators) {
            this.batch = batch;
            this.byValidator = new Votes[validators + 1];
        }
    }

    /** A list, and where it counts. By the time that it is forgotten, looking its batches up would miss the cache. */
    private record Counted(Votes votes, List<BatchVotes> in) {
        boolean hasServed() {
            for (BatchVotes heard : in) {
                if (heard.certifiedByNs == Long.MAX_VALUE) {
                    return false;
                }
            }
            return true;
        }
    }

    private final Cluster cluster;
    private final List<Deque<Counted>> remembered = new ArrayList<>();
    private final Map<BatchId, BatchVotes> byBatch = new HashMap<>();
    private final List<BatchVotes> changed = new ArrayList<>();

    /** Each validator's list with the latest time. */
    private final Map<Integer, Votes> latest = new TreeMap<>();

    /** A tick's lists nearly all name the same batches, so those are decoded and looked up once. */
    private final List<BatchVotes> lastTallies = new ArrayList<>();

    private Votes.@Nullable Batches lastBatches;
    private Boots usualBoots;
    private long floorNs;

    VoteCollector(Cluster cluster) {
        this.cluster = cluster;
        this.usualBoots = Boots.none(cluster.size());
        for (int validator = 0; validator <= cluster.size(); validator++) {
            remembered.add(new ArrayDeque<>());
        }
    }

    /** Counts a list that came from its signer. */
    public void add(Votes received) {
        Votes votes = withSharedBoots(received);
        int validator = votes.validator();
        Deque<Counted> own = remembered.get(validator);
        while (own.size() >= MOST_LISTS_REMEMBERED
                || (own.size() >= LISTS_REMEMBERED && own.getFirst().hasServed())) {
            forget(own.removeFirst());
        }
        Counted counted = new Counted(votes, new ArrayList<>(Votes.MAX_BATCHES));
        own.addLast(counted);
        for (BatchVotes heard : talliesOf(votes.batches())) {
            Votes before = heard.byValidator[validator];
            // A repeated vote is later, and so of use only if its boots agree with more of the others.
            if (before == null || !before.boots().equals(votes.boots())) {
                heard.count += before == null ? 1 : 0;
                heard.byValidator[validator] = votes;
                counted.in().add(heard);
                if (!heard.changed && heard.count >= cluster.quorum() && votes.timeNs() <= heard.certifiedByNs) {
                    heard.changed = true;
                    changed.add(heard);
                }
            }
        }
        time(votes);
    }

    private List<BatchVotes> talliesOf(Votes.Batches batches) {
        if (!batches.equals(lastBatches)) {
            lastBatches = batches;
            lastTallies.clear();
            for (BatchId batch : batches.ids()) {
                lastTallies.add(byBatch.computeIfAbsent(batch, id -> new BatchVotes(id, cluster.size())));
            }
        }
        return lastTallies;
    }

    /** Whether this very list has been counted, and so verified. */
    boolean remembers(Votes votes) {
        if (votes.belongsTo(cluster)) {
            for (Counted counted : remembered.get(votes.validator())) {
                if (counted.votes().timeNs() == votes.timeNs()
                        && counted.votes().equals(votes)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Takes only the time of a list, which anyone may have passed on. */
    void time(Votes votes) {
        latest.merge(votes.validator(), votes, (old, _) -> old.timeNs() >= votes.timeNs() ? old : votes);
    }

    public boolean hasNews() {
        return !changed.isEmpty();
    }

    /** The earliest certificate of each batch that has had new votes since the last call. */
    List<BatchCertificate> takeCertificates() {
        List<BatchCertificate> certificates = new ArrayList<>();
        @Nullable Votes[] voters = {};
        Optional<List<Votes>> quorum = Optional.empty();
        for (BatchVotes heard : changed) {
            heard.changed = false;
            // Most batches of a tick have the same voters.
            if (!Arrays.equals(voters, heard.byValidator)) {
                voters = heard.byValidator;
                quorum = earliestQuorum(voters);
            }
            if (quorum.isPresent()) {
                heard.certifiedByNs = quorum.get().getLast().timeNs();
                certificates.add(BatchCertificate.of(cluster, heard.batch, quorum.get()));
            }
        }
        changed.clear();
        return certificates;
    }

    private Optional<List<Votes>> earliestQuorum(@Nullable Votes[] byValidator) {
        List<Votes> votes = new ArrayList<>(byValidator.length);
        for (Votes list : byValidator) {
            if (list != null) {
                votes.add(list);
            }
        }
        votes.sort(Comparator.comparingLong(Votes::timeNs));
        return Voice.choose(votes, cluster.quorum());
    }

    /** Moves the clock past the stamp of a certificate. */
    void passStamp(long stampNs) {
        floorNs = Math.max(floorNs, stampNs);
    }

    /**
     * A time that 2q - n validators have signed or passed, so an honest clock has reached it. No certificate from the
     * votes seen here is stamped later, and this process's own votes come after it.
     */
    public long floorNs() {
        long[] timesNs = latest.values().stream().mapToLong(Votes::timeNs).toArray();
        return Math.max(floorNs, Certificate.stampNs(cluster, timesNs));
    }

    /** The lists that show the floor to anyone. */
    List<Votes> floorProof() {
        List<Votes> lists = new ArrayList<>(latest.values());
        lists.sort((one, other) -> Long.compare(other.timeNs(), one.timeNs()));
        return lists.subList(0, Math.min(lists.size(), cluster.overlap()));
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
    private void forget(Counted counted) {
        Votes votes = counted.votes();
        for (BatchVotes heard : counted.in()) {
            if (heard.byValidator[votes.validator()] == votes) {
                heard.byValidator[votes.validator()] = null;
                if (--heard.count == 0) {
                    byBatch.remove(heard.batch);
                    lastBatches = null;
                }
            }
        }
    }
}
