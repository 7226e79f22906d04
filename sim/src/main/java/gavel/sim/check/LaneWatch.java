package gavel.sim.check;

import static gavel.sim.check.Invariant.CERTIFIED_STAYS_STORED;
import static gavel.sim.check.Invariant.LANES_GROW_ONLY_BY_BIDS;
import static gavel.sim.check.Invariant.ONE_CERTIFICATE_PER_PLACE;
import static gavel.sim.check.Invariant.REVEALED_WAS_CERTIFIED_IN_TIME;
import static gavel.sim.check.Invariant.STAMPS_FOLLOW_HONEST_CLOCKS;

import gavel.core.lane.LaneStore;
import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamped;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.lane.Tip;
import gavel.protocol.lane.Votes;
import gavel.protocol.quorum.Voice;
import gavel.protocol.quorum.Vote;
import gavel.sim.cast.Sale;
import gavel.sim.world.Agenda;
import gavel.sim.world.Disk;
import gavel.sim.world.Machine;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Every batch and every vote of one auction. It counts votes as they are sent, so it sees more than any process does. */
final class LaneWatch {
    /** More than a process that has just started may take on a liar's word, several times over. */
    private static final long MOST_AHEAD_NS = Agenda.SECOND;

    private record Place(int shard, LaneId lane, int number) {}

    /** One batch, and who has heard of it and voted for it. */
    private static final class Watched {
        final Batch batch;
        final Digest digest;
        final Map<Integer, Long> firstHeardNs = new HashMap<>();
        final Set<Signer> votes = new LinkedHashSet<>();
        final BitSet timelyVoters = new BitSet();
        final Set<Long> voteTimesNs = new HashSet<>();

        Watched(Batch batch) {
            this.batch = batch;
            this.digest = batch.id().digest();
            firstHeardNs.put(batch.header().lane().owner(), Long.MIN_VALUE);
        }

        List<Integer> voters() {
            return votes.stream().map(Signer::validator).distinct().toList();
        }
    }

    private final Cluster cluster;
    private final Sale sale;
    private final Set<Integer> liars;

    private final Consumer<BatchHeader> onCertifiable;
    private final Map<Digest, Watched> batches = new HashMap<>();
    private final Map<Place, Digest> certifiable = new LinkedHashMap<>();
    private final Set<Machine> honestMachines = new HashSet<>();

    /** By disk, since a validator that loses its disk may rightly forget a seal that nobody heard of. */
    private final Map<Disk, Long> reportedAtNs = new HashMap<>();

    /** @param onCertifiable gets each header as it comes to have the votes for a certificate, with every liar's */
    LaneWatch(Cluster cluster, Sale sale, Set<Integer> liars, Consumer<BatchHeader> onCertifiable) {
        this.cluster = cluster;
        this.sale = sale;
        this.liars = liars;

        this.onCertifiable = onCertifiable;
    }

    void sent(Machine from, BiddingMessage message) {
        batchesIn(message).forEach(this::learn);
        if (liars.contains(from.peer().validator())) {
            return;
        }
        honestMachines.add(from);
        if (message instanceof CloseMessage.Sealed) {
            reportedAtNs.putIfAbsent(from.disk(), from.decidedAtNs());
        }
        if (message instanceof LaneMessage.Tick tick) {
            tick.batch().ifPresent(batch -> requireMostlyEntries(from, batch));
            for (Votes votes : tick.votes()) {
                requireTrueTime(from, votes.timeNs());
                votes.batches().ids().forEach(batch -> count(from, batch, votes.vote()));
            }
        }
    }

    void heard(Machine to, BiddingMessage message) {
        for (Batch batch : batchesIn(message)) {
            Watched watched = batches.get(batch.id().digest());
            if (watched != null) {
                watched.firstHeardNs.putIfAbsent(to.peer().validator(), to.decidedAtNs());
            }
        }
    }

    /** Whether what the machine is sending was decided after its report. */
    boolean hadReported(Machine machine) {
        return machine.decidedAtNs() > reportedAtNs.getOrDefault(machine.disk(), Long.MAX_VALUE);
    }

    /** The one batch in this place that can have a certificate. */
    Optional<BatchHeader> certifiable(int shard, LaneId lane, int number) {
        return Optional.ofNullable(certifiable.get(new Place(shard, lane, number)))
                .map(digest -> Objects.requireNonNull(batches.get(digest)).batch.header());
    }

    /** Requires that a certificate could give a batch that stamp, and an honest clock has been there. */
    void requireTrueStamp(int shard, Claim claim, String what) {
        Optional<Watched> watched = claimed(shard, claim);
        REVEALED_WAS_CERTIFIED_IN_TIME.require(watched.isPresent(), () -> what + " has no quorum of votes");
        requireTrueStamp(watched.orElseThrow(), claim.stampNs(), what);
    }

    /** Says whether an honest vote for the batch has exactly that time, as the stamp of a certificate may. */
    boolean isTimeOfAVote(int shard, Claim claim) {
        return claimed(shard, claim).orElseThrow().voteTimesNs.contains(claim.stampNs());
    }

    private Optional<Watched> claimed(int shard, Claim claim) {
        return Optional.ofNullable(certifiable.get(new Place(shard, claim.lane(), claim.number())))
                .map(batches::get);
    }

    /** Requires that at most n - q of the shard's sound disks lack a batch that can have a certificate. */
    void requireStored(int shard, List<Machine> sound) {
        certifiable.forEach((place, digest) -> {
            BatchId batch = new BatchId(place.lane(), place.number(), digest);
            List<Machine> lacking = sound.stream()
                    .filter(it -> place.shard() == shard && lacks(it, batch))
                    .toList();
            CERTIFIED_STAYS_STORED.require(
                    lacking.size() <= cluster.size() - cluster.quorum(),
                    () -> "batch %d of lane %s in %s is on none of %s"
                            .formatted(batch.number(), batch.lane(), sale, lacking));
        });
    }

    /** A spare is served like any other batch. */
    private boolean lacks(Machine machine, BatchId batch) {
        LaneStore disk = new LaneStore(machine.disk(), sale.id());
        return disk.batch(batch).isEmpty() && disk.spare(batch).isEmpty();
    }

    /** The batches under a cut, each with the earliest stamp that the cut or a header gives it or a higher one. */
    List<StampedBatch> under(Cut cut) {
        List<StampedBatch> found = new ArrayList<>();
        for (Tip tip : cut.tips()) {
            List<Stamped> given = new ArrayList<>();
            cut.points().stream()
                    .filter(point -> point.lane().equals(tip.lane()))
                    .forEach(given::add);
            Digest digest = tip.digest();
            for (int number = tip.number(); number >= 1; number--) {
                Watched watched = batches.get(digest);
                String name = "batch " + number + " of lane " + tip.lane() + " under a report or cut of " + sale;
                REVEALED_WAS_CERTIFIED_IN_TIME.require(watched != null, () -> name + " was never proposed");
                Batch batch = Objects.requireNonNull(watched).batch;
                REVEALED_WAS_CERTIFIED_IN_TIME.require(
                        watched.timelyVoters.cardinality() + liars.size() >= cluster.quorum(),
                        () -> name + " had timely votes only from these honest holders: " + watched.timelyVoters);
                int lowest = number;
                long stampNs = given.stream()
                        .filter(stamp -> stamp.number() >= lowest)
                        .mapToLong(Stamped::stampNs)
                        .min()
                        .orElseThrow();
                requireTrueStamp(watched, stampNs, name);
                found.add(new StampedBatch(batch.header(), stampNs, batch.entries()));
                given.addAll(batch.header().records());
                digest = batch.header().parent();
            }
        }
        return found;
    }

    private void requireTrueStamp(Watched watched, long stampNs, String what) {
        REVEALED_WAS_CERTIFIED_IN_TIME.require(
                stampNs < sale.listing().closeNs(), () -> what + " is stamped after the close");
        REVEALED_WAS_CERTIFIED_IN_TIME.require(
                watched.voteTimesNs.stream().anyMatch(timeNs -> timeNs <= stampNs),
                () -> what + " is stamped before any honest vote for it");
    }

    /** Requires that some honest clock has come near this time. */
    void requireTrueTime(Machine signer, long timeNs) {
        STAMPS_FOLLOW_HONEST_CLOCKS.require(
                timeNs <= signer.wallNs()
                        || honestMachines.stream().anyMatch(it -> timeNs <= it.latestWallNs() + MOST_AHEAD_NS),
                () -> signer + " signed a time that no honest clock has reached");
    }

    /** Each batch with entries can have a record for each vote time that could become its stamp. */
    private void requireMostlyEntries(Machine owner, Batch batch) {
        int empty = 0;
        for (Watched below = batches.get(batch.id().digest());
                below != null && below.batch.header().count() == 0;
                below = batches.get(below.batch.header().parent())) {
            empty++;
        }
        LANES_GROW_ONLY_BY_BIDS.require(
                empty <= (batch.header().number() - empty) * cluster.size(),
                () -> owner + " has ended lane " + batch.header().lane()
                        + " with more empty batches than records need");
    }

    private static List<Batch> batchesIn(BiddingMessage message) {
        return switch (message) {
            case LaneMessage.Tick tick -> tick.batch().stream().toList();
            case LaneMessage.Batches reply ->
                reply.batches().stream()
                        .filter(Batch.class::isInstance)
                        .map(Batch.class::cast)
                        .toList();
            default -> List.of();
        };
    }

    private void learn(Batch batch) {
        Digest digest = batch.id().digest();
        if (!batches.containsKey(digest)
                && batch.matchesHeader(cluster, batch.entries().tree().root())) {
            batches.put(digest, new Watched(batch));
        }
    }

    /**
     * A vote is also one for every batch below. It shows one to be stored only if the voter had been sent it when it
     * decided, so a vote made after a sync cannot pass for one made before.
     */
    private void count(Machine voter, BatchId voted, Vote vote) {
        // An owner that crashed between storing a batch and sending it votes for a batch that nobody has seen yet.
        if (!batches.containsKey(voted.digest()) && voted.lane().owner() == vote.validator()) {
            new LaneStore(voter.disk(), sale.id())
                    .batch(voted)
                    .map(Batch.class::cast)
                    .ifPresent(this::learn);
        }
        ONE_CERTIFICATE_PER_PLACE.require(
                batches.containsKey(voted.digest()), () -> voter + " voted for a batch that nobody proposed");
        boolean timely = voter.decidedWallNs() < sale.listing().closeNs() && !hadReported(voter);
        List<Watched> covered = new ArrayList<>();
        for (Watched next = batches.get(voted.digest());
                next != null;
                next = batches.get(next.batch.header().parent())) {
            next.voteTimesNs.add(vote.timeNs());
            if (timely && next.firstHeardNs.getOrDefault(vote.validator(), Long.MAX_VALUE) <= voter.decidedAtNs()) {
                next.timelyVoters.set(vote.validator());
            }
            if (next.votes.add(new Signer(vote.validator(), vote.boots()))) {
                covered.add(next);
            }
        }
        covered.reversed().forEach(this::requireNoRival);
    }

    private void requireNoRival(Watched watched) {
        Digest digest = watched.digest;
        BatchHeader header = watched.batch.header();
        Place place = new Place(header.shard(), header.lane(), header.number());
        // Liars would vote for anything, in whatever boots suit, so their votes are taken as given.
        if (!digest.equals(certifiable.get(place))
                && Voice.choose(watched.votes, cluster.quorum() - liars.size()).isPresent()) {
            Digest rival = certifiable.put(place, digest);
            ONE_CERTIFICATE_PER_PLACE.require(
                    rival == null,
                    () -> "batch %d of lane %s in %s has two quorums: %s and %s, with liars %s"
                            .formatted(
                                    header.number(),
                                    header.lane(),
                                    sale,
                                    Objects.requireNonNull(batches.get(rival)).voters(),
                                    watched.voters(),
                                    liars));
            onCertifiable.accept(header);
        }
    }
}
