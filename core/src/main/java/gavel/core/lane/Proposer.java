package gavel.core.lane;

import gavel.core.host.Backoff;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Stamps;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The lane that this boot of this process owns. Each tick may add a batch, without waiting for the certificates of
 * those below. As they come it records their stamps in later headers. Nothing here is stored: a restart opens a new lane.
 */
public final class Proposer {
    /** A batch that is ready to be sent, and is already in the replica. */
    public record Proposal(Batch batch, Held held, MerkleTree tree) {}

    /** A batch with entries that has no record yet. */
    private record Unrecorded(int number, long proposedWallNs, long proposedNs) {}

    /** Room that entries leave, for the headers that record them and for what peers hold of earlier lanes. */
    private static final int SPARE_ROOM = 2048;

    private final Self self;
    private final Replica replica;
    private final LaneId id;
    private final Deque<Unrecorded> unrecorded = new ArrayDeque<>();
    private final Stamps<Stamp> recorded = new Stamps<>();
    private final Stamps<Stamp> due = new Stamps<>();
    private final Map<Integer, List<Stamp>> pendingByPeer = new TreeMap<>();
    private final LaneWindow window;

    /** From a proposal by this clock to its stamp, so it takes in how far this clock is off. */
    private final RunningMedian toStampNs = new RunningMedian();

    private final RunningMedian toCertificateNs = new RunningMedian();
    private @Nullable Held top;
    private final Backoff askingForVotes;

    public Proposer(Self self, Replica replica) {
        this.self = self;
        this.replica = replica;
        this.askingForVotes = new Backoff(self, Repeat.ASK_VOTES);
        this.id = new LaneId(self.validator(), self.boots().of(self.validator()));
        this.window = new LaneWindow(self.host(), replica, id);
    }

    public LaneId id() {
        return id;
    }

    /** How many more entries this validator's lanes can ever take. */
    public int roomLeft() {
        return replica.mayOpen(id) && replica.claimsOn(id.owner()) < ShardLimits.OWN_CLAIMS
                ? roomLeft(self, replica)
                : 0;
    }

    /** The same by the memory alone, with what is kept for withdrawals. */
    public static int roomLeft(Self self, Replica replica) {
        return replica.roomLeft(self.validator()) - Math.min(SPARE_ROOM, ShardLimits.entriesPerOwner(self) / 32);
    }

    /** How many entries the next batch may have, if the window takes one. */
    public int capacity() {
        return Math.clamp(roomLeft(), 0, self.host().threshold(Threshold.FULL_BATCH));
    }

    public LaneWindow window() {
        window.leave(inFlight());
        return window;
    }

    /**
     * Says true once the lowest batch without a certificate has been out for several of the lane's usual rounds, and ever more
     * seldom until the lane has caught up. When ticks are merely slow, more questions would only slow them further.
     */
    public boolean takeTurnToAskForVotes() {
        long patienceNs = 3 * Math.clamp(toCertificateNs.value(), Timer.VOTES_ROUND.ns(), 8 * Timer.VOTES_ROUND.ns());
        if (window().waitedNs() <= patienceNs) {
            askingForVotes.relax();
            return false;
        }
        return askingForVotes.isDue(patienceNs);
    }

    /**
     * A peer has acked on this certificate, and needs a record as early before it can let it go. Until that is certified
     * it is a claim here, so each peer may have only its part of those. One that is passed over keeps its own claim, and
     * asks again.
     */
    public void recordForPeer(int peer, BatchCertificate certificate) {
        List<Stamp> pending = pendingByPeer.computeIfAbsent(peer, _ -> new ArrayList<>());
        pending.removeIf(stamp -> replica.lane(id).recorded().reaches(stamp));
        if (pending.size()
                        < Math.ceilDiv(
                                ShardLimits.CLAIMS_PER_OWNER / 2, self.cluster().size())
                && certificate.batch().lane().equals(id)
                && top != null
                && certificate.number() <= top.number()) {
            // Nobody acks an empty batch. Recording one would take another, and so on for as long as a liar asked.
            int number = certificate.number();
            while (replica.lane(id)
                    .certified(number)
                    .filter(it -> it.header().count() == 0)
                    .isPresent()) {
                number--;
            }
            Stamp stamp = new Stamp(number, certificate.stampNs());
            if (record(stamp)) {
                pending.add(stamp);
            }
        }
    }

    /** The next batch, unless it would have neither entries nor records. */
    public Optional<Proposal> next(Entries entries, long wallNs) {
        if ((entries.count() == 0 && due.all().isEmpty()) || inFlight() >= Lane.WINDOW / 2) {
            return Optional.empty();
        }
        List<Stamp> records = due.all().stream().limit(BatchHeader.MAX_RECORDS).toList();
        due.removeIf(records::contains);
        MerkleTree tree = entries.tree();
        BatchHeader header = new BatchHeader(
                replica.auction(),
                self.shard(),
                id,
                top == null ? 1 : top.number() + 1,
                top == null ? 0 : top.header().end(),
                entries.count(),
                tree.root(),
                top == null ? Digest.ZERO : top.id().digest(),
                entries.count() == 0 ? BatchHeader.NO_AIM : aimNs(wallNs),
                records);
        Batch batch = Batch.sign(header, entries, self.identity());
        top = new Held(batch, batch.id());
        replica.keep(batch, top, tree);
        long nowNs = self.host().monotonicNs();
        window.onProposed();
        if (entries.count() > 0) {
            unrecorded.addLast(new Unrecorded(header.number(), wallNs, nowNs));
        }
        return Optional.of(new Proposal(batch, top, tree));
    }

    /** Halfway between the usual stamp and the tick after it, in which the voters will look at their clocks. */
    private long aimNs(long wallNs) {
        return toStampNs.isEmpty() ? BatchHeader.NO_AIM : wallNs + toStampNs.value() + toCertificateNs.value() / 4;
    }

    /** Notes the stamps that the next header will record. Call it in every tick, since the aims go by when it first sees them. */
    public void recordNewCertificates() {
        while (!unrecorded.isEmpty()) {
            Unrecorded batch = unrecorded.getFirst();
            Optional<BatchCertificate> certificate =
                    replica.lane(id).certificates().of(batch.number());
            if (certificate.isEmpty()
                    || certificate.get().number() > Objects.requireNonNull(top).number()) {
                return;
            }
            unrecorded.removeFirst();
            toStampNs.add(certificate.get().stampNs() - batch.proposedWallNs());
            toCertificateNs.add(self.host().monotonicNs() - batch.proposedNs());
            record(new Stamp(certificate.get().number(), certificate.get().stampNs()));
        }
    }

    /**
     * Says whether the record is news. The claim keeps the certificate here until the record is certified, for any voter
     * that lacks one as early.
     */
    private boolean record(Stamp stamp) {
        boolean isNews = !replica.lane(id).recorded().reaches(stamp) && recorded.add(stamp);
        if (isNews) {
            due.add(stamp);
            replica.claim(new Claim(id, stamp.number(), stamp.stampNs()));
        }
        recorded.removeIf(replica.lane(id).recorded()::reaches);
        return isNews;
    }

    private int inFlight() {
        return top == null ? 0 : top.number() - replica.lane(id).height();
    }
}
