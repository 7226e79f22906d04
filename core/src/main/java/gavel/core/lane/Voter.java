package gavel.core.lane;

import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Stamped;
import gavel.protocol.lane.Stamps;
import gavel.protocol.lane.Votes;
import gavel.protocol.quorum.Vote;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Decides this process's votes and acks. It does not look at the signatures or proofs of bids.
 *
 * <ul>
 *   <li>A <i>vote</i> says that a batch is stored here, with all below it down to one that is certified. There is one for
 *       each place in a lane, and only once every record in the header is backed by a certificate. Entries also
 *       wait while too many of their owner's lack shares, or liars could leave more for the close than it can open in time.
 *   <li>An <i>ack</i> says that this process's report will hold the batch, at a stamp that its later votes come after.
 *       The stamp is the first of the header's aims that a certificate meets, once the clock has passed it. Voters whose
 *       certificates meet different aims agree a tick later, by the owner's record. If the lane stops without one, they
 *       agree on the earliest certificate of its tip, which whoever asks for the acks hands round.
 * </ul>
 *
 * <p>After the seal there are no votes. The last batches in its report are acked with it, at the last instant before the
 * close. After the cut a batch's final stamp is acked, which needs no disk.
 */
public final class Voter {
    /** One tick's votes and acks, signed. They may leave only once the replica is saved and synced. */
    public record Decision(List<Votes> votes, Optional<Acks> acks) {
        public static final Decision NOTHING = new Decision(List.of(), Optional.empty());
    }

    /** How far this boot has come in one lane. */
    private static final class Progress {
        /** The records in the headers that it has voted for above the tip. */
        final Stamps<Stamp> records = new Stamps<>();

        /** The aims that it has acked, of batches whose records have yet to come. */
        final List<Stamp> aimAcks = new ArrayList<>();

        int voted;
        int aimsAcked;
        int recordsAcked;
        boolean votesAgain;

        Progress(int height) {
            this.aimsAcked = height;
            this.recordsAcked = height;
        }
    }

    private interface Answer {
        void ack(int asker, Lane lane, Held batch);
    }

    private static final int ASKS_WAITING_PER_PEER = 512;

    /** In one tick. Each answer is signed and goes to everyone, so liars must not be able to fill a tick with them. */
    private static final int ASKS_SERVED_PER_PEER = 16;

    private final Self self;
    private final Replica replica;
    private final long closeNs;
    private final boolean takesEntries;
    private final Predicate<Held> isStalled;
    private final Consumer<Duration> wakeAfter;
    private final Map<LaneId, Progress> progress = new HashMap<>();
    private final Map<Integer, Deque<LaneMessage.Height>> asked = new TreeMap<>();
    private final List<LaneMessage.Height> unbacked = new ArrayList<>();
    private final Set<LaneId> ackedAfterCut = new HashSet<>();

    /** This tick's votes, and their time. */
    private final List<BatchId> batches = new ArrayList<>();

    private long timeNs;

    /** This tick's acks, with their statements. */
    private final Map<Claim, Digest> acks = new LinkedHashMap<>();

    /**
     * @param takesEntries false in an auction without lines, where it only acks what was certified before the upgrade
     * @param wakeAfter asks for another tick, when only time stands between this process and an ack
     */
    public Voter(
            Self self,
            Replica replica,
            long closeNs,
            boolean takesEntries,
            Predicate<Held> isStalled,
            Consumer<Duration> wakeAfter) {
        this.self = self;
        this.replica = replica;
        this.closeNs = closeNs;
        this.takesEntries = takesEntries;
        this.isStalled = isStalled;
        this.wakeAfter = wakeAfter;
        replica.lanes().forEach(lane -> progress.put(lane.id(), new Progress(lane.height())));
    }

    /** The owner lacks votes, or has some whose boots do not agree. */
    public void voteAgain(Lane lane) {
        of(lane).votesAgain = true;
    }

    /** A peer's own lane goes first, since bidders wait for that, and what no longer fits is the last that it asked. */
    public void ackAgain(int peer, List<LaneMessage.Height> wanted) {
        Deque<LaneMessage.Height> queue = asked.computeIfAbsent(peer, _ -> new ArrayDeque<>());
        wanted.stream().filter(height -> height.lane().owner() != peer).forEach(queue::addLast);
        wanted.reversed().stream()
                .filter(height -> height.lane().owner() == peer)
                .forEach(queue::addFirst);
        while (queue.size() > ASKS_WAITING_PER_PEER) {
            queue.removeLast();
        }
    }

    /** The batches whose certificates the last decision lacked, and so could not vote further. */
    public List<LaneMessage.Height> unbacked() {
        return List.copyOf(unbacked);
    }

    /** The same for the next decision, if it were made now. */
    public List<LaneMessage.Height> unbackedAhead() {
        List<LaneMessage.Height> lacking = new ArrayList<>();
        for (Lane lane : replica.lanes()) {
            for (int number = Math.max(of(lane).voted, lane.height()) + 1;
                    lane.candidate(number).isPresent();
                    number++) {
                lane.candidate(number).orElseThrow().header().records().stream()
                        .filter(record -> !lane.backs(record))
                        .limit(1)
                        .forEach(record -> lacking.add(new LaneMessage.Height(lane.id(), record.number())));
            }
        }
        return lacking;
    }

    /** Only while bidding is open here, as it was at {@code wallNs}. Says whether there is anything to {@link #sign}. */
    public boolean decide(long wallNs) {
        long floorNs = replica.votes().floorNs();
        unbacked.clear();
        for (Lane lane : replica.lanes()) {
            if (takesEntries) {
                vote(lane, floorNs);
            }
            ackNew(lane, wallNs, floorNs);
        }
        serveAsked((asker, lane, batch) -> {
            ackAim(lane, batch, aim(lane, batch), wallNs, floorNs);
            ackRecord(lane, batch, floorNs);
            if (asker != lane.id().owner() && isStalled.test(batch)) {
                ackAt(lane, batch, lane.tip(), floorNs);
            }
        });
        // Past every stamp that was acked here, so that a skewed clock cannot put a later bid first.
        long afterNs = Math.max(floorNs, replica.ackedNs());
        timeNs = Math.min(Math.max(wallNs - 1, afterNs), closeNs - 2) + 1;
        return !batches.isEmpty() || !acks.isEmpty();
    }

    /** Call it in the same event as the first report is made, which has every tip at that instant or earlier. */
    public Decision decideWithReport() {
        for (Lane lane : replica.lanes()) {
            for (int number = lastAcked(lane, lane.firmHeight()) + 1; number <= lane.height(); number++) {
                lane.certified(number)
                        .filter(batch -> batch.header().count() > 0)
                        .ifPresent(batch -> addAck(batch, new Claim(lane.id(), batch.number(), closeNs - 1)));
            }
        }
        timeNs = closeNs - 1;
        return sign();
    }

    /** Acks what the close left without a record, as soon as its lane is held, and whatever is asked for. */
    public Decision decideAfterCut() {
        for (Lane lane : replica.lanes()) {
            if (lane.held() >= lane.goal() && ackedAfterCut.add(lane.id())) {
                for (int number = lastAcked(lane, lane.firmBeforeCut()) + 1; number <= lane.goal(); number++) {
                    ackFinal(lane, lane.certified(number).orElseThrow());
                }
            }
        }
        serveAsked((_, lane, batch) -> ackFinal(lane, batch));
        timeNs = closeNs - 1;
        return sign();
    }

    /** The quorum that voted for the firm batches' records acked them too. */
    private int lastAcked(Lane lane, int firm) {
        return Math.max(Math.min(of(lane).recordsAcked, firm), lane.goal() - Lane.WINDOW);
    }

    private void vote(Lane lane, long floorNs) {
        Progress known = of(lane);
        int height = lane.height();
        known.records.removeIf(lane.recorded()::reaches);
        Optional<Held> below = lane.certified(height);
        for (int number = height + 1; number <= height + Lane.WINDOW; number++) {
            Optional<Held> next = lane.candidate(number);
            if (next.isEmpty()
                    || !follows(lane, next.get(), below)
                    || replica.spares().hasRivalOf(next.get().id())) {
                break;
            }
            if (number > known.voted) {
                List<Stamp> records = next.get().header().records();
                if (!areBacked(lane, records, floorNs) || waitsForShares(next.get())) {
                    break;
                }
                records.forEach(known.records::add);
                known.voted = number;
                known.votesAgain = false;
                batches.add(next.get().id());
            }
            below = next;
        }
        if (known.votesAgain) {
            known.votesAgain = false;
            below.filter(top -> top.number() > height).ifPresent(top -> batches.add(top.id()));
        }
    }

    /**
     * A process that has been away need not fetch the tip first. It then cannot check where the count goes on, but any
     * quorum has an honest validator that voted for the tip, and so can.
     *
     * @param below empty if the lane has no tip, or that is not held
     */
    private static boolean follows(Lane lane, Held batch, Optional<Held> below) {
        BatchHeader header = batch.header();
        Optional<BatchId> parent = below.map(Held::id).or(() -> lane.tip().map(BatchCertificate::batch));
        return header.parent().equals(parent.map(BatchId::digest).orElse(Digest.ZERO))
                && below.map(it -> header.first() == it.header().end())
                        .orElse(parent.isPresent() || header.first() == 0);
    }

    /** An empty batch never does, since its records let the opening begin on those below. */
    private boolean waitsForShares(Held batch) {
        return batch.header().count() > 0 && replica.unsharedLeft(batch.lane().owner()) < 0;
    }

    private boolean areBacked(Lane lane, List<Stamp> records, long floorNs) {
        for (Stamp record : records) {
            if (!isBacked(lane, record, floorNs)) {
                return false;
            }
        }
        return true;
    }

    /** A record can be neither earlier than a true stamp, nor later than an honest clock. */
    private boolean isBacked(Lane lane, Stamp record, long floorNs) {
        if (lane.backs(record) && record.stampNs() <= floorNs) {
            return true;
        }
        unbacked.add(new LaneMessage.Height(lane.id(), record.number()));
        return false;
    }

    private void ackNew(Lane lane, long wallNs, long floorNs) {
        Progress known = of(lane);
        int lowest = lane.height() - Lane.WINDOW;
        int recorded = Math.max(known.records.height(), lane.recorded().height());
        for (known.recordsAcked = Math.max(known.recordsAcked, lowest); known.recordsAcked < recorded; ) {
            lane.certified(++known.recordsAcked).ifPresent(batch -> followRecord(lane, batch, wallNs, floorNs));
        }
        known.aimAcks.removeIf(aim -> aim.number() <= known.recordsAcked);
        known.aimsAcked = Math.max(known.aimsAcked, Math.max(recorded, lowest));
        while (known.aimsAcked < lane.height()) {
            Optional<Held> batch = lane.certified(known.aimsAcked + 1);
            long aimNs = batch.map(it -> aim(lane, it)).orElse(BatchHeader.NO_AIM);
            if (aimNs >= wallNs && aimNs < wallNs + Timer.AIM_WAIT.ns()) {
                wakeAfter.accept(Duration.ofNanos(aimNs - wallNs + 1));
                break;
            }
            if (batch.isPresent() && ackAim(lane, batch.get(), aimNs, wallNs, floorNs)) {
                known.aimAcks.add(new Stamp(batch.get().number(), aimNs));
            }
            known.aimsAcked++;
        }
    }

    /** A record shows every voter one certificate, so they can all ack the same aim, or else the record itself. */
    private void followRecord(Lane lane, Held batch, long wallNs, long floorNs) {
        record(lane, batch).ifPresent(record -> {
            Stamp aim = new Stamp(batch.number(), batch.header().aimFor(record.stampNs()));
            if (of(lane).aimAcks.contains(aim) || ackAim(lane, batch, aim.stampNs(), wallNs, floorNs)) {
                // The tally files the batch at its record, so the cut should keep that even if the header misses it.
                claim(lane, batch, new Claim(lane.id(), batch.number(), record.stampNs()));
            } else {
                ackRecord(lane, batch, floorNs);
            }
        });
    }

    /** The first aim that the batch's record meets or, until there is one, its earliest certificate here. */
    private long aim(Lane lane, Held batch) {
        return record(lane, batch)
                .map(Stamp::stampNs)
                .or(() -> lane.certificates().of(batch.number()).map(BatchCertificate::stampNs))
                .map(batch.header()::aimFor)
                .orElse(BatchHeader.NO_AIM);
    }

    /** No clock is ever moved to an aim, since a liar chooses it. */
    private boolean ackAim(Lane lane, Held batch, long aimNs, long wallNs, long floorNs) {
        if (aimNs != BatchHeader.NO_AIM
                && aimNs < wallNs
                && aimNs <= floorNs + Timer.AIM_PAST_FLOOR.ns()
                && ack(lane, batch, aimNs)) {
            self.host().mark(Mark.ACKED_AN_AIM);
            return true;
        }
        return false;
    }

    /** A certified record comes first. A liar can show another header to some voters only, to split their acks. */
    private Optional<Stamp> record(Lane lane, Held batch) {
        return lane.recorded().of(batch.number()).or(() -> of(lane).records.of(batch.number()));
    }

    private void ackRecord(Lane lane, Held batch, long floorNs) {
        ackAt(lane, batch, record(lane, batch), floorNs);
    }

    private void ackAt(Lane lane, Held batch, Optional<? extends Stamped> stamp, long floorNs) {
        stamp.map(Stamped::stampNs)
                .filter(stampNs -> stampNs <= floorNs)
                .ifPresent(stampNs -> ack(lane, batch, stampNs));
    }

    private boolean ack(Lane lane, Held batch, long stampNs) {
        Claim claim = new Claim(lane.id(), batch.number(), stampNs);
        if (!claim(lane, batch, claim)) {
            return false;
        }
        replica.acked(stampNs);
        addAck(batch, claim);
        return true;
    }

    /** Says whether this process's report will now hold the batch at that stamp. */
    private boolean claim(Lane lane, Held batch, Claim claim) {
        if (batch.header().count() == 0
                || !lane.backs(claim)
                || (!lane.covers(claim) && replica.claimsOn(lane.id().owner()) >= ShardLimits.CLAIMS_PER_OWNER)) {
            return false;
        }
        replica.claim(claim);
        return true;
    }

    private void ackFinal(Lane lane, Held batch) {
        if (batch.header().count() > 0) {
            lane.finalStampNs(batch.number())
                    .ifPresent(stampNs -> addAck(batch, new Claim(lane.id(), batch.number(), stampNs)));
        }
    }

    private void addAck(Held batch, Claim claim) {
        if (acks.size() < Acks.MAX_ACKS) {
            acks.computeIfAbsent(
                    claim,
                    _ -> ReceiptHeader.acknowledging(batch.header(), batch.id().digest(), claim.stampNs())
                            .digest());
        }
    }

    private void serveAsked(Answer answer) {
        asked.forEach((asker, queue) -> {
            for (int served = 0; served < ASKS_SERVED_PER_PEER && !queue.isEmpty(); served++) {
                LaneMessage.Height wanted = queue.remove();
                replica.find(wanted.lane())
                        .ifPresent(lane ->
                                lane.certified(wanted.number()).ifPresent(batch -> answer.ack(asker, lane, batch)));
            }
            if (!queue.isEmpty()) {
                wakeAfter.accept(Duration.ZERO);
            }
        });
    }

    /** Call it in the same event as the decision, or it could claim to know of a boot that the decision did not. */
    public Decision sign() {
        if (batches.isEmpty() && acks.isEmpty()) {
            return Decision.NOTHING;
        }
        List<Votes.Batches> lists = batches.stream()
                .gather(Gatherers.windowFixed(Votes.MAX_BATCHES))
                .map(Votes.Batches::new)
                .toList();
        List<Digest> statements = new ArrayList<>();
        lists.forEach(list -> statements.add(list.statement(replica.auction())));
        statements.addAll(acks.values());
        Iterator<Vote> signed = self.votes(statements, timeNs).sequencedValues().iterator();
        List<Votes> votes =
                lists.stream().map(list -> new Votes(list, signed.next())).toList();
        List<Acks.Ack> made = acks.keySet().stream()
                .map(claim -> new Acks.Ack(claim, signed.next().signature()))
                .toList();
        batches.clear();
        acks.clear();
        return new Decision(
                votes, made.isEmpty() ? Optional.empty() : Optional.of(new Acks(timeNs, self.boots(), made)));
    }

    private Progress of(Lane lane) {
        return progress.computeIfAbsent(lane.id(), _ -> new Progress(0));
    }
}
