package gavel.core.lane;

import gavel.core.message.LaneMessage;
import gavel.protocol.close.Cut;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Tip;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** What the close needs of the lanes: how far each is certified here, and which stamps this process can stand behind. */
public final class Tips {
    /** Which points of a peer's report or cut this process has yet to find a certificate for. */
    public final class Backing {
        private final Cut points;
        private final Deque<Claim> unseen;

        /** None for a peer's cut, which this process never has to show. */
        private Optional<Evidence> evidence;

        /** How many of those certificates only this keeps in memory. */
        private int kept;

        private Backing(Cut points, Optional<Evidence> evidence) {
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

        /** Asks the peer for the certificates that are lacking, from the lowest in each lane. */
        public void ask(int peer) {
            unseen.removeIf(this::find);
            Set<LaneId> lanes = new HashSet<>();
            List<LaneMessage.Height> lacking = unseen.stream()
                    .filter(claim -> lanes.add(claim.lane()))
                    .limit(Cut.MAX_LANES)
                    .map(claim -> new LaneMessage.Height(claim.lane(), claim.number()))
                    .toList();
            if (!lacking.isEmpty()) {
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

        private boolean find(Claim point) {
            if (!replica.backs(point)) {
                return false;
            }
            Lane lane = replica.lane(point.lane());
            evidence.ifPresent(all -> lane.certificates().of(point.number()).ifPresent(certificate -> {
                kept += all.add(certificate) && !lane.reliesOn(certificate) ? 1 : 0;
            }));
            return true;
        }

        private void startOver() {
            evidence = evidence.map(_ -> new Evidence());
            kept = 0;
            unseen.clear();
            unseen.addAll(points.claims());
        }
    }

    private final Replica replica;
    private final Repair repair;
    private final TickInbox inbox;
    private final SharedHeap heap;
    private final long closeNs;

    Tips(Replica replica, Repair repair, TickInbox inbox, SharedHeap heap, long closeNs) {
        this.replica = replica;
        this.repair = repair;
        this.inbox = inbox;
        this.heap = heap;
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
        Evidence evidence = evidence(lane -> lane.tip().stream().toList());
        reports.forEach(report -> evidence.addAll(report.evidence.orElseThrow()));
        repair.server().proposed(evidence);
        return Cut.of(
                tips(BatchCertificate::stampNs),
                reports.stream()
                        .flatMap(report -> report.points.claims().stream())
                        .toList());
    }

    /**
     * Forgets the certificates behind the dearest reports, until the rest fit the heap. A liar's report may look like any
     * other, so those are asked for again. That cannot keep smaller ones from a cut.
     */
    public void makeRoom(Collection<Backing> reports) {
        int excess =
                reports.stream().mapToInt(report -> report.kept).sum() - heap.spare() / Limits.ENTRIES_PER_CERTIFICATE;
        for (Backing report :
                reports.stream().sorted(Comparator.comparingInt(it -> -it.kept)).toList()) {
            if (excess > 0 && report.kept > Limits.INHERITED_CLAIMS_PER_OWNER) {
                excess -= report.kept;
                report.startOver();
            }
        }
    }

    public Backing backingOfReport(Cut points) {
        return new Backing(points, Optional.of(new Evidence()));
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

    private Evidence evidence(Function<Lane, List<BatchCertificate>> ofLane) {
        Evidence evidence = new Evidence();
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
