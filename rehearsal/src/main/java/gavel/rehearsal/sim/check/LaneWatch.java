package gavel.rehearsal.sim.check;

import static gavel.rehearsal.sim.check.Invariant.CUT_VOTES_FOLLOW_THE_CUT;
import static gavel.rehearsal.sim.check.Invariant.ONE_CERTIFICATE_PER_PLACE;
import static gavel.rehearsal.sim.check.Invariant.REVEALED_WAS_CERTIFIED_IN_TIME;

import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import gavel.protocol.lane.Tip;
import gavel.protocol.quorum.Voice;
import gavel.protocol.quorum.Vote;
import gavel.rehearsal.sim.cast.Sale;
import gavel.rehearsal.sim.world.Agenda;
import gavel.rehearsal.sim.world.Disk;
import gavel.rehearsal.sim.world.Machine;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Every batch and every vote of one auction. It counts votes as they are sent, so it sees more than any owner does. */
final class LaneWatch {
    private record Place(int shard, LaneId lane, int number) {}

    /** One batch, and who has heard of it and voted for it. */
    private static final class Watched {
        final Batch batch;
        final Map<Machine, Long> heardAtNs = new HashMap<>();
        final Map<Integer, Vote> votes = new LinkedHashMap<>();
        final BitSet timelyVoters = new BitSet();

        Watched(Batch batch) {
            this.batch = batch;
        }
    }

    private final Cluster cluster;
    private final Sale sale;
    private final Set<Integer> liars;
    private final Agenda agenda;
    private final Map<Digest, Watched> batches = new HashMap<>();
    private final Map<Place, Digest> certifiable = new HashMap<>();

    /** By shard, the headers that say no more than its logged cut does. */
    private final Map<Integer, Set<Digest>> afterTips = new HashMap<>();

    /** By disk, since a validator that loses its disk may rightly forget a seal that nobody heard of. */
    private final Map<Disk, Long> reportedAtNs = new HashMap<>();

    LaneWatch(Cluster cluster, Sale sale, Set<Integer> liars, Agenda agenda) {
        this.cluster = cluster;
        this.sale = sale;
        this.liars = liars;
        this.agenda = agenda;
    }

    void sent(Machine from, LaneMessage message) {
        switch (message) {
            case LaneMessage.Voted voted when !liars.contains(from.peer().validator()) -> count(from, voted);
            case LaneMessage.VotedOnCut voted when !liars.contains(from.peer().validator()) -> judge(from, voted);
            case LaneMessage.Sealed _ -> reportedAtNs.putIfAbsent(from.disk(), agenda.nowNs());
            default -> batchesIn(message).forEach(this::learn);
        }
    }

    void heard(Machine to, LaneMessage message) {
        for (Batch batch : batchesIn(message)) {
            Watched watched = batches.get(batch.header().digest());
            if (watched != null) {
                watched.heardAtNs.putIfAbsent(to, agenda.nowNs());
            }
        }
    }

    /** The batches under a logged cut, each with its stamp there. */
    List<StampedBatch> under(Cut cut) {
        List<StampedBatch> found = new ArrayList<>();
        for (Tip tip : cut.tips()) {
            Digest digest = tip.digest();
            long stampNs = tip.stampNs();
            for (int number = tip.number(); number >= 1; number--) {
                Watched watched = batches.get(digest);
                String name = "batch " + number + " of lane " + tip.lane() + " in the cut of " + sale;
                REVEALED_WAS_CERTIFIED_IN_TIME.require(watched != null, () -> name + " was never proposed");
                Batch batch = Objects.requireNonNull(watched).batch;
                REVEALED_WAS_CERTIFIED_IN_TIME.require(
                        watched.timelyVoters.cardinality() + liars.size() >= cluster.quorum(),
                        () -> name + " had timely honest votes only from " + watched.timelyVoters);
                REVEALED_WAS_CERTIFIED_IN_TIME.require(
                        stampNs < sale.listing().closeNs(), () -> name + " is stamped after the close");
                found.add(new StampedBatch(batch.header(), stampNs, batch.entries()));
                Optional<CertifiedHeader> previous = batch.previous();
                digest = previous.map(below -> below.header().digest()).orElse(Digest.ZERO);
                stampNs = previous.map(below -> below.certificate().stampNs(cluster))
                        .orElse(0L);
            }
        }
        return found;
    }

    /** Call it after {@link #under}, which shows that the cut's batches exist. */
    void logged(int shard, Cut cut) {
        afterTips.put(
                shard,
                cut.tips().stream()
                        .map(tip -> emptyHeaderAfter(shard, tip).digest())
                        .collect(Collectors.toSet()));
    }

    private BatchHeader emptyHeaderAfter(int shard, Tip tip) {
        BatchHeader last =
                Objects.requireNonNull(batches.get(tip.digest())).batch.header();
        return new BatchHeader(
                sale.id(),
                shard,
                tip.lane(),
                tip.number() + 1,
                last.end(),
                0,
                Entries.NONE.tree().root(),
                new BatchHeader.Link(tip.digest(), last.root(), tip.stampNs()));
    }

    private void judge(Machine voter, LaneMessage.VotedOnCut voted) {
        Set<Digest> allowed = afterTips.get(voter.peer().shard());
        CUT_VOTES_FOLLOW_THE_CUT.require(
                allowed != null && allowed.contains(voted.header()),
                () -> voter + " voted on the cut of " + sale
                        + (allowed == null
                                ? " before it was logged"
                                : " for a batch or stamp that it does not end on"));
    }

    private static List<Batch> batchesIn(LaneMessage message) {
        return switch (message) {
            case LaneMessage.Propose propose -> List.of(propose.batch());
            case LaneMessage.Batches reply -> reply.batches();
            default -> List.of();
        };
    }

    private void learn(Batch batch) {
        Digest digest = batch.header().digest();
        if (!batches.containsKey(digest) && batch.matchesHeader(cluster)) {
            batches.put(digest, new Watched(batch));
        }
    }

    private void count(Machine voter, LaneMessage.Voted voted) {
        Watched watched = batches.get(voted.batch());
        ONE_CERTIFICATE_PER_PLACE.require(watched != null, () -> voter + " voted for a batch that nobody proposed");
        long heardAtNs = Objects.requireNonNull(watched).heardAtNs.getOrDefault(voter, agenda.nowNs());
        if (voter.earliestWallNsSince(heardAtNs) < sale.listing().closeNs()
                && heardAtNs <= reportedAtNs.getOrDefault(voter.disk(), Long.MAX_VALUE)) {
            watched.timelyVoters.set(voter.peer().validator());
        }
        watched.votes.put(voter.peer().validator(), voted.vote());
        BatchHeader header = watched.batch.header();
        Place place = new Place(header.shard(), header.lane(), header.number());
        // Liars would vote for anything, in whatever boots suit, so their votes are taken as given.
        if (!voted.batch().equals(certifiable.get(place))
                && Voice.choose(watched.votes.values(), cluster.quorum() - liars.size())
                        .isPresent()) {
            Digest rival = certifiable.put(place, voted.batch());
            ONE_CERTIFICATE_PER_PLACE.require(
                    rival == null,
                    () -> "batch %d of lane %s in %s has two quorums: %s and %s, with liars %s"
                            .formatted(
                                    header.number(),
                                    header.lane(),
                                    sale,
                                    Objects.requireNonNull(batches.get(rival))
                                            .votes
                                            .keySet(),
                                    watched.votes.keySet(),
                                    liars));
        }
    }
}
