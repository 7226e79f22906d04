package gavel.sim.check;

import static gavel.sim.check.Invariant.LATE_ACKS_FOLLOW_THE_CUT;
import static gavel.sim.check.Invariant.RANKS_FOLLOW_TIME;
import static gavel.sim.check.Invariant.RECEIPTS_ARE_REVEALED;
import static gavel.sim.check.Invariant.STAMPS_FOLLOW_HONEST_CLOCKS;

import gavel.core.message.BiddingMessage;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.protocol.Cluster;
import gavel.protocol.close.Cut;
import gavel.protocol.close.CutProof;
import gavel.protocol.close.Report;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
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
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's acks, reports and cuts in one auction. It holds every receipt that could be made against every cut that
 * could be, with the liars signing both, so a fault shows though no client collects the one and no log takes the other.
 */
final class AckWatch {
    /** How far a report or a cut reaches in each lane, and with which stamps. */
    private record Reach(Map<LaneId, Map<Integer, Long>> stampsNs) {
        boolean has(Claim claim) {
            Long stampNs = stampsNs.getOrDefault(claim.lane(), Map.of()).get(claim.number());
            return stampNs != null && stampNs <= claim.stampNs();
        }
    }

    private record Reported(Vote vote, Reach reach, Machine author, Disk disk) {}

    /** A batch that was made after some receipt with this stamp could be had, and who has voted no later. */
    private record Later(long afterNs, BitSet earlyVoters) {}

    /** The latest stamp of some receipts, as it was at each moment. */
    private static final class LatestStamp {
        private final NavigableMap<Long, Long> stampNsFrom = new TreeMap<>(Map.of(Long.MIN_VALUE, Long.MIN_VALUE));

        void raise(long nowNs, long stampNs) {
            stampNsFrom.put(nowNs, Math.max(stampNsFrom.lastEntry().getValue(), stampNs));
        }

        long before(long timeNs) {
            return stampNsFrom.lowerEntry(timeNs).getValue();
        }
    }

    private final Cluster cluster;
    private final Sale sale;
    private final int shard;
    private final boolean hasLiars;
    private final int honestNeeded;
    private final LaneWatch lanes;
    private final Agenda agenda;
    private final Map<Claim, Set<Signer>> acks = new HashMap<>();

    /** What every cut must have: each possible receipt, and at any stamp each batch that some process could hold firm. */
    private final Set<Claim> owed = new LinkedHashSet<>();

    private final Map<List<Object>, Reported> reports = new LinkedHashMap<>();
    private final Set<List<Object>> heardReports = new HashSet<>();
    private final Map<Digest, Cut> proposed = new HashMap<>();
    private final Map<Digest, BitSet> attesters = new HashMap<>();
    private final List<Reach> attested = new ArrayList<>();
    private final Map<BatchId, Later> later = new HashMap<>();
    private final LatestStamp receipted = new LatestStamp();

    /** By validator, and then by the boot that signed. */
    private final Map<Integer, NavigableMap<Integer, LatestStamp>> receiptedBySigner = new HashMap<>();

    private final Map<Disk, List<Claim>> ackedWithReport = new HashMap<>();
    private @Nullable Reach logged;

    AckWatch(Cluster cluster, Sale sale, int shard, Set<Integer> liars, LaneWatch lanes, Agenda agenda) {
        this.agenda = agenda;
        this.cluster = cluster;
        this.sale = sale;
        this.shard = shard;
        this.hasLiars = !liars.isEmpty();
        this.honestNeeded = cluster.quorum() - liars.size();
        this.lanes = lanes;
    }

    void sent(Machine from, BiddingMessage message, boolean honest) {
        switch (message) {
            case CloseMessage.ProposeCut(var auction, var cut, var _) ->
                proposed.put(CutProof.statement(auction, cut), cut);
            case LaneMessage.Tick tick when honest -> onTick(from, tick);
            case CloseMessage.Sealed sealed when honest && logged == null -> onReport(from, sealed.report());
            case CloseMessage.AttestCut attest when honest -> onAttested(from, attest.statement());
            default -> {}
        }
    }

    void heard(Machine to, BiddingMessage message) {
        if (message instanceof CloseMessage.Sealed(var _, var report)
                && report.vote().validator() != to.peer().validator()
                && logged == null
                && heardReports.add(keyOf(report))) {
            owed.forEach(this::requireInEveryQuorum);
        }
    }

    void onCertifiable(BatchHeader header) {
        header.records().forEach(record -> owe(new Claim(header.lane(), record.number(), Long.MAX_VALUE)));
    }

    void logged(Cut cut) {
        logged = reach(cut);
        onCut(logged);
    }

    private void onTick(Machine from, LaneMessage.Tick tick) {
        // The owner's own vote leaves with the batch, so the batch dates from when that was decided.
        long afterNs = receipted.before(from.decidedAtNs());
        tick.batch().ifPresent(batch -> later.put(batch.id(), new Later(afterNs, new BitSet())));
        tick.votes().forEach(votes -> requireClockKept(from, votes));
        if (!hasLiars) {
            tick.votes().forEach(this::requireAfterReceipts);
        }
        tick.acks()
                .ifPresent(all -> all.acks()
                        .forEach(ack ->
                                onAck(from, ack.claim(), all.vote(from.peer().validator(), ack))));
    }

    private void onAck(Machine from, Claim claim, Vote vote) {
        String what = from + "'s ack of " + claim + " in " + sale;
        long closeNs = sale.listing().closeNs();
        boolean withReport = claim.stampNs() == closeNs - 1 && !lanes.hadReported(from);
        if (!withReport && (lanes.hadReported(from) || from.decidedWallNs() >= closeNs)) {
            Reach cut = logged;
            LATE_ACKS_FOLLOW_THE_CUT.require(
                    cut != null
                            && cut.has(claim)
                            && !cut.has(new Claim(claim.lane(), claim.number(), claim.stampNs() - 1)),
                    () -> what + " came after its close, and "
                            + (cut == null ? "no cut is logged" : "is not the cut's"));
            return;
        }
        if (withReport) {
            ackedWithReport.computeIfAbsent(from.disk(), _ -> new ArrayList<>()).add(claim);
        }
        lanes.requireTrueStamp(shard, claim, what);
        if (logged == null && !withReport) {
            boolean isAim = lanes.certifiable(shard, claim.lane(), claim.number())
                            .orElseThrow()
                            .aimFor(claim.stampNs())
                    == claim.stampNs();
            // A certificate's stamp is acked by the vote clock, and can equal an aim by chance.
            STAMPS_FOLLOW_HONEST_CLOCKS.require(
                    !isAim || claim.stampNs() <= from.latestWallNs() || lanes.isTimeOfAVote(shard, claim),
                    () -> what + " is ahead of its clock");
            lanes.requireTrueTime(from, claim.stampNs());
        }
        Set<Signer> votes = acks.computeIfAbsent(claim, _ -> new LinkedHashSet<>());
        if (!owed.contains(claim) && votes.add(new Signer(vote.validator(), vote.boots()))) {
            Voice.choose(votes, honestNeeded).ifPresent(signers -> {
                // After a receipt from the reports, too few can vote for any later batch to have a rank.
                if (!withReport) {
                    receipted.raise(agenda.nowNs(), claim.stampNs());
                    signers.forEach(signer -> receiptedBy(signer.validator())
                            .computeIfAbsent(signer.boots().of(signer.validator()), _ -> new LatestStamp())
                            .raise(agenda.nowNs(), claim.stampNs()));
                }
                owe(claim);
            });
        }
    }

    private NavigableMap<Integer, LatestStamp> receiptedBy(int validator) {
        return receiptedBySigner.computeIfAbsent(validator, _ -> new TreeMap<>());
    }

    /**
     * Ranks follow time because a receipt's signers all vote after its stamp from then on, whatever becomes of their
     * disks and clocks. So does any process that starts later, since it hears from one of them. An earlier boot that runs on
     * beside the signer knows nothing of that receipt, and its votes for later batches count in no certificate.
     */
    private void requireClockKept(Machine voter, Votes votes) {
        int boot = votes.boots().of(votes.validator());
        // A superseded process signs as boot 0, whichever it was.
        long stampNs =
                receiptedBy(votes.validator()).headMap(boot == 0 ? Integer.MAX_VALUE : boot, true).values().stream()
                        .mapToLong(signed -> signed.before(voter.decidedAtNs()))
                        .reduce(receipted.before(voter.startedAtNs()), Math::max);
        RANKS_FOLLOW_TIME.require(
                votes.timeNs() > Math.min(stampNs, sale.listing().closeNs() - 2),
                () -> voter + " voted " + (stampNs - votes.timeNs())
                        + " ns before a receipt that it signed or inherited");
    }

    /** The stamp is the (2q - n)th latest of q times, so n - q + 1 early votes could make it as early. */
    private void requireAfterReceipts(Votes votes) {
        for (BatchId batch : votes.batches().ids()) {
            Later known = later.get(batch);
            if (known != null
                    && votes.timeNs() <= known.afterNs()
                    && known.afterNs() < sale.listing().closeNs() - 1) {
                known.earlyVoters().set(votes.validator());
                RANKS_FOLLOW_TIME.require(
                        known.earlyVoters().cardinality() <= cluster.size() - cluster.quorum(),
                        () -> "%s voted for batch %d of lane %s at times no later than a receipt that came before it"
                                .formatted(known.earlyVoters(), batch.number(), batch.lane()));
            }
        }
    }

    private void onReport(Machine from, Report report) {
        for (Claim claim : Objects.requireNonNullElse(ackedWithReport.remove(from.disk()), List.<Claim>of())) {
            LATE_ACKS_FOLLOW_THE_CUT.require(
                    reach(report.claims()).has(claim),
                    () -> from + " acked " + claim + " and left it out of its report");
        }
        Reported known = reports.get(keyOf(report));
        if (known == null || known.disk() != from.disk()) {
            reports.put(keyOf(report), new Reported(report.vote(), reach(report.claims()), from, from.disk()));
            owed.forEach(this::requireInEveryQuorum);
        }
    }

    private static List<Object> keyOf(Report report) {
        return List.of(report.vote().validator(), report.vote().boots(), report.claims());
    }

    /** One that nobody has heard, and whose disk is lost, can be in no cut unless it still arrives. */
    private boolean exists(List<Object> key, Reported report) {
        return heardReports.contains(key) || report.disk() == report.author().disk();
    }

    private void onAttested(Machine from, Digest statement) {
        BitSet signers = attesters.computeIfAbsent(statement, _ -> new BitSet());
        if (!signers.get(from.peer().validator())) {
            signers.set(from.peer().validator());
            if (signers.cardinality() == honestNeeded && logged == null) {
                onCut(reach(Objects.requireNonNull(proposed.get(statement))));
            }
        }
    }

    private void onCut(Reach cut) {
        attested.add(cut);
        owed.forEach(this::requireInEveryCut);
    }

    private void owe(Claim claim) {
        if (owed.add(claim)) {
            // Once the log has a cut, reports can make no other. That cut is among those checked below.
            if (logged == null) {
                requireInEveryQuorum(claim);
            }
            requireInEveryCut(claim);
        }
    }

    private void requireInEveryQuorum(Claim claim) {
        List<Vote> without = reports.entrySet().stream()
                .filter(report -> exists(report.getKey(), report.getValue()))
                .map(Map.Entry::getValue)
                .filter(report -> !report.reach().has(claim))
                .map(Reported::vote)
                .toList();
        RECEIPTS_ARE_REVEALED.require(
                Voice.choose(without, honestNeeded).isEmpty(),
                () -> describe(claim) + ", and the reports of "
                        + without.stream().map(Vote::validator).distinct().toList() + " could make a cut without it");
    }

    private void requireInEveryCut(Claim claim) {
        RECEIPTS_ARE_REVEALED.require(
                attested.stream().allMatch(cut -> cut.has(claim)),
                () -> describe(claim) + ", and a cut without it could be logged");
    }

    private String describe(Claim claim) {
        return "batch %d of lane %s in shard %d of %s could %s"
                .formatted(
                        claim.number(),
                        claim.lane(),
                        shard,
                        sale,
                        claim.stampNs() == Long.MAX_VALUE ? "be firm" : "have a receipt at " + claim.stampNs());
    }

    private Reach reach(Cut cut) {
        Map<LaneId, Map<Integer, Long>> stampsNs = new HashMap<>();
        for (StampedBatch batch : lanes.under(cut)) {
            stampsNs.computeIfAbsent(batch.header().lane(), _ -> new HashMap<>())
                    .put(batch.header().number(), batch.stampNs());
        }
        return new Reach(stampsNs);
    }
}
