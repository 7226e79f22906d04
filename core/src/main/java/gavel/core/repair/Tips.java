package gavel.core.repair;

import gavel.core.host.Backoff;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.lane.Lane;
import gavel.core.lane.Replica;
import gavel.core.lane.TickInbox;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamps;
import gavel.protocol.lane.Tip;
import gavel.protocol.opening.Endorsement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What the close needs of the lanes: how far each is certified here, and which stamps this process can stand behind. */
public final class Tips {
    /** Which points of a peer's report or cut this process has yet to find a certificate for. */
    public final class Backing {
        private final Cut points;
        private final Deque<Claim> unseen;
        private final Backoff asking = new Backoff(self, Repeat.ASK_BACKING);

        /** None for a peer's cut, which this process never has to show, or once a report has needed too many. */
        private Optional<KeptCertificates> evidence;

        /** How many of those certificates only this keeps in memory. */
        private int kept;

        private Backing(Cut points, Optional<KeptCertificates> evidence) {
            this.points = points;
            this.unseen = new ArrayDeque<>(points.claims());
            this.evidence = evidence;
        }

        public boolean isWhole() {
            while (!unseen.isEmpty() && find(unseen.getFirst())) {
                unseen.removeFirst();
            }
            return unseen.isEmpty();
        }

        /** Asks the peer for the certificates that are lacking, as many as go in a message and the lowest in each lane. */
        public void ask(int peer) {
            unseen.removeIf(this::find);
            Set<LaneId> lanes = new HashSet<>();
            List<LaneMessage.Height> lacking = new ArrayList<>();
            for (Claim claim : unseen) {
                if (lanes.add(claim.lane()) ? lanes.size() <= Cut.MAX_LANES : lacking.size() < inAMessage()) {
                    lacking.add(new LaneMessage.Height(claim.lane(), claim.number()));
                }
            }
            if (!lacking.isEmpty() && asking.isDue(Timer.AUCTION_ROUND.ns(), lacking)) {
                repair.askCertificates(peer, lacking);
            }
        }

        /**
         * For a peer's cut: what was found for its last one stays found. The lanes may have forgotten those certificates, and
         * one answer brings only so many, so to begin again with each proposal might never end.
         */
        public void continueFrom(Backing last) {
            // Sorted, since a liar could choose points whose hashes collide.
            Set<Claim> found = new TreeSet<>(Comparator.comparing(Claim::lane)
                    .thenComparingInt(Claim::number)
                    .thenComparingLong(Claim::stampNs));
            found.addAll(last.points.claims());
            last.unseen.forEach(found::remove);
            unseen.removeIf(found::contains);
        }

        /** For a peer's cut: what these reports reach needs no certificate, unless it is a tip. All their points are backed. */
        public void accept(List<Cut> reports) {
            Map<LaneId, Stamps<Claim>> backed = new TreeMap<>();
            reports.stream()
                    .flatMap(report -> report.claims().stream())
                    .forEach(claim -> backed.computeIfAbsent(claim.lane(), _ -> new Stamps<>())
                            .add(claim));
            Map<LaneId, Integer> heights = new TreeMap<>();
            points.tips().forEach(tip -> heights.put(tip.lane(), tip.number()));
            unseen.removeIf(point -> point.number() < heights.getOrDefault(point.lane(), 0)
                    && backed.containsKey(point.lane())
                    && backed.get(point.lane()).reaches(point));
        }

        /** Whether this process could show a peer every certificate that it has found. */
        public boolean keepsCertificates() {
            return evidence.isPresent();
        }

        private boolean find(Claim point) {
            if (!replica.backs(point)) {
                return false;
            }
            Lane lane = replica.lane(point.lane());
            evidence.ifPresent(all -> lane.certificates().of(point.number()).ifPresent(certificate -> {
                kept += all.add(certificate) && !lane.reliesOn(certificate) ? 1 : 0;
            }));
            if (kept > mostKept()) {
                evidence = Optional.empty();
            }
            return true;
        }
    }

    private final Self self;
    private final Replica replica;
    private final Repair repair;
    private final TickInbox inbox;
    private final long closeNs;

    public Tips(Self self, Replica replica, Repair repair, TickInbox inbox, long closeNs) {
        this.self = self;
        this.replica = replica;
        this.repair = repair;
        this.inbox = inbox;
        this.closeNs = closeNs;
    }

    /**
     * The tips and open claims, saved. A tip's stamp was promised to nobody, so any will do, except in a lane of
     * version 1, where a receipt rests on it.
     */
    public Cut report() {
        inbox.drain();
        replica.prune();
        replica.save();
        repair.server().reported(evidence(Lane::certificatesReliedOn));
        return Cut.of(tips(tip -> tip.v1().isPresent() ? tip.stampNs() : closeNs - 1), replica.claims());
    }

    /** This process's next cut. It ends on its tips, and covers these reports, which are wholly backed. */
    public Cut cutCovering(Collection<Backing> reports) {
        KeptCertificates evidence = evidence(lane -> lane.tip().stream().toList());
        reports.forEach(report -> report.evidence.ifPresent(evidence::addAll));
        repair.server().proposed(evidence);
        return Cut.of(
                tips(BatchCertificate::stampNs),
                reports.stream()
                        .flatMap(report -> report.points.claims().stream())
                        .toList());
    }

    /** Whether an honest validator is among those that have signed for each of these reports. */
    public boolean areEndorsed(int sender, List<CloseMessage.Backed> reports) {
        List<Endorsement.Endorsed> signed = reports.stream()
                .map(report -> new Endorsement.Endorsed(
                        CloseMessage.Backed.statement(self.cluster(), self.shard(), replica.auction(), report.points()),
                        report.endorsements()))
                .toList();
        if (signed.isEmpty()
                || Endorsement.sufficient(self.cluster(), signed, self.cluster().overlap())
                                .cardinality()
                        == signed.size()) {
            return true;
        }
        self.signatures().forged(sender, self.host().monotonicNs());
        return false;
    }

    public Backing backingOfReport(Cut points) {
        return new Backing(points, Optional.of(new KeptCertificates()));
    }

    public Backing backingOfCut(Cut points) {
        return new Backing(points, Optional.empty());
    }

    /** Whether a cut that is backed ends on certified batches, and has every stamp before the close. */
    public boolean endsOnCertifiedBatches(Cut cut) {
        return cut.points().stream().allMatch(point -> point.stampNs() < closeNs)
                && cut.tips().stream().allMatch(tip -> replica.lane(tip.lane()).isCertified(tip.batch()));
    }

    /** Counts the votes that have come. */
    public void prepareForCut() {
        replica.beginClosing();
        inbox.drain();
    }

    private int inAMessage() {
        return self.host().threshold(Threshold.CERTIFICATES_IN_A_MESSAGE);
    }

    /** For one report. It is 96, which no report needs unless liars have swollen it, and six liars' go to a peer in two seconds. */
    private int mostKept() {
        return 3 * inAMessage() / 8;
    }

    private KeptCertificates evidence(Function<Lane, List<BatchCertificate>> ofLane) {
        KeptCertificates evidence = new KeptCertificates();
        replica.lanes().forEach(lane -> ofLane.apply(lane).forEach(evidence::add));
        return evidence;
    }

    private List<Tip> tips(ToLongFunction<BatchCertificate> stampNs) {
        return replica.lanes().stream()
                .flatMap(lane -> lane.tip().stream())
                .map(tip ->
                        new Tip(tip.batch().lane(), tip.number(), tip.batch().digest(), stampNs.applyAsLong(tip)))
                .toList();
    }
}
