package gavel.core.receipt;

import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Held;
import gavel.core.lane.Lane;
import gavel.core.lane.LeafIndex;
import gavel.core.lane.Replica;
import gavel.core.lane.ShardLimits;
import gavel.core.message.LaneMessage;
import gavel.protocol.lane.Acks;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Vote;
import gavel.wire.MerkleTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The clients that wait for a receipt, by batch, in any lane. Everyone's acks come to everyone, and are verified only
 * for a batch that is waited on. For an older batch they are asked for again, so none is stored. How long to wait is
 * up to the {@link Pace}.
 */
public final class Receipts {
    /** Why a wait has ended with no receipt. */
    public enum Miss {
        /** Another's lane is slow with a batch that is not firm, so the entry should go into this process's own. */
        OVERDUE,
        /** The entry may yet count, but no receipt is to be expected here soon. */
        STALLED,
        /** The cut leaves this batch out. */
        EXCLUDED
    }

    /** @param hasEntry whether it brought the entry, and so has another way to a receipt */
    private record Waiter(int index, ClientRequest.Seat seat, boolean hasEntry, Consumer<Miss> onMiss) {
        boolean leavesAt(Miss miss) {
            return hasEntry || miss != Miss.OVERDUE;
        }
    }

    private record Issued(CertifiedHeader certificate, MerkleTree tree) {}

    private static final class Wait {
        final Held batch;
        final long sinceNs;
        final List<Waiter> waiters = new ArrayList<>();
        final BitSet awaited = new BitSet(0);
        final Map<Long, Ballot> ballots = new HashMap<>();
        final Map<Integer, Integer> ballotsOpened = new HashMap<>();

        /** By validator, since the acks were last asked for. Each may cost the check of a signature. */
        final Map<Integer, Integer> acksTaken = new HashMap<>();

        /** Set for a batch of this boot's own lane. */
        @Nullable
        Own own;

        /** Set while only questions about an old batch wait for it. */
        OldQuestions.@Nullable Place old;

        long arrivedNs;
        long askAtNs;
        long tendAtNs;
        int asks;

        Wait(Held batch, long nowNs) {
            this.batch = batch;
            this.sinceNs = nowNs;
            this.tendAtNs = nowNs;
        }

        List<Waiter> dismiss(Predicate<Waiter> leaves) {
            List<Waiter> leaving = waiters.stream().filter(leaves).toList();
            if (!leaving.isEmpty()) {
                waiters.removeIf(leaves);
                awaited.clear();
                waiters.forEach(waiter -> awaited.set(waiter.index()));
            }
            return leaving;
        }
    }

    private record Own(MerkleTree tree, Runnable onReceipt, Pace.Flight flight) {}

    private static final int MOST_BATCHES = 8192;

    /** For a whole batch, beyond which each entry still has one place. */
    private static final int WAITERS_PER_ENTRY = 8;

    /** An honest validator acks the aim, a record or two, a stalled lane's tip twice, the last instant, and the final stamp. */
    private static final int STAMPS_PER_VALIDATOR = 7;

    private static final int ACKS_PER_VALIDATOR = 4 * STAMPS_PER_VALIDATOR;
    private static final int ISSUED_REMEMBERED = 1024;

    private final Self self;
    private final Replica replica;
    private final Pace pace;
    private final long closeNs;
    private final Consumer<Held> beforeAsking;
    private final Map<LaneMessage.Height, Wait> waits = new LinkedHashMap<>();
    private final SequencedMap<BatchId, Issued> issued = new LinkedHashMap<>();
    private int issuedEntries;
    private final Map<Integer, Integer> waitsByOwner = new HashMap<>();
    private final AckCounter counter;
    private final OldQuestions oldQuestions = new OldQuestions();
    private final RecentAcks recent = new RecentAcks();
    private final Deque<Wait> ownWaits = new ArrayDeque<>();
    private OptionalLong endedNs = OptionalLong.empty();

    public Receipts(Self self, Replica replica, Pace pace, long closeNs, Consumer<Held> beforeAsking) {
        this.self = self;
        this.replica = replica;
        this.pace = pace;
        this.closeNs = closeNs;
        this.beforeAsking = beforeAsking;
        this.counter = new AckCounter(self.host());
    }

    /** Starts the wait for a batch that this process has just proposed. */
    public void expect(Held batch, MerkleTree tree, Runnable onReceipt) {
        Wait wait = open(batch, self.host().monotonicNs());
        wait.own = new Own(tree, onReceipt, pace.onProposed(batch, wait.sinceNs));
        wait.askAtNs = wait.sinceNs + 3 * pace.usualNs();
        ownWaits.addLast(wait);
    }

    /** Gives the seat its receipt, or else calls {@code onMiss}. */
    public void await(LeafIndex.Location entry, ClientRequest.Seat seat, Consumer<Miss> onMiss) {
        await(entry, new Waiter(entry.index(), seat, true, onMiss));
    }

    /** The same for a question about a slot. It waits for a batch that is not firm, too. */
    void lookUp(LeafIndex.Location entry, ClientRequest.Seat seat) {
        await(entry, new Waiter(entry.index(), seat, false, _ -> seat.pending()));
    }

    private void await(LeafIndex.Location entry, Waiter waiter) {
        ClientRequest.Seat seat = waiter.seat();
        Held batch = entry.batch();
        Issued known = issued.get(batch.id());
        if (known != null) {
            acknowledge(seat, known, entry.index());
            return;
        }
        Wait wait = waits.get(placeOf(batch));
        boolean isNew = wait == null;
        boolean isOld = self.host().monotonicNs() - entry.arrivedNs() >= Timer.RECEIPT_WAIT.ns();
        if (wait == null) {
            OldQuestions.Place place = isOld ? oldQuestions.enter(seat.request().connection()) : null;
            if (isOld ? place != null : waits.size() - oldQuestions.count() < MOST_BATCHES) {
                wait = open(batch, entry.arrivedNs());
                wait.old = place;
            }
        } else if (!isOld) {
            leaveOldQuestions(wait);
        }
        if (wait == null
                || (wait.awaited.get(entry.index()) && wait.waiters.size() >= WAITERS_PER_ENTRY * batch.weight())) {
            waiter.onMiss().accept(Miss.STALLED);
        } else if (!wait.batch.id().equals(batch.id())) {
            waiter.onMiss().accept(Miss.OVERDUE);
        } else {
            wait.waiters.add(waiter);
            wait.awaited.set(entry.index());
            if (isNew) {
                countHeard(wait);
            }
        }
    }

    public void onAcks(int sender, Acks acks) {
        recent.add(sender, acks, self.host().monotonicNs());
        for (int i = 0; i < acks.count(); i++) {
            if (waitsByOwner.containsKey(acks.owner(i))) {
                Acks.Ack ack = acks.ack(i);
                Wait wait = waits.get(
                        new LaneMessage.Height(ack.claim().lane(), ack.claim().number()));
                if (wait != null) {
                    count(wait, ack.claim().stampNs(), acks.vote(sender, ack));
                }
            }
        }
    }

    /** Bidding is over here. What has left this process may still get its receipts, unless it was cancelled. */
    public void end(boolean cancelled) {
        long nowNs = self.host().monotonicNs();
        endedNs = OptionalLong.of(cancelled ? nowNs - Timer.CUT_WAIT.ns() : endedNs.orElse(nowNs));
    }

    boolean hasEnded() {
        return endedNs.isPresent();
    }

    /** How much longer a request with entries may be held. They may go from one wait to another, and all of those count. */
    long leftNs(ClientRequest request, long nowNs) {
        long heldNs = request.entriesHeldNs(nowNs);
        return endedNs.isEmpty()
                ? Timer.RECEIPT_WAIT.ns() - heldNs
                : Timer.CUT_WAIT.ns() - Math.min(heldNs, nowNs - endedNs.getAsLong());
    }

    /** The cut is in the log, so acks can be had again. */
    public void cut() {
        for (Wait wait : waits.values()) {
            wait.asks = 0;
            wait.askAtNs = self.host().monotonicNs() + pace.usualNs() / 2;
        }
    }

    private Wait open(Held batch, long arrivedNs) {
        Wait wait = new Wait(batch, self.host().monotonicNs());
        wait.arrivedNs = arrivedNs;
        wait.askAtNs = arrivedNs + pace.usualNs() * 3 / 2;
        waits.put(placeOf(batch), wait);
        waitsByOwner.merge(batch.lane().owner(), 1, Integer::sum);
        if (pace.startLooking(wait.sinceNs)) {
            self.repeat(Timer.RECEIPT_LOOK.duration(), this::look);
        }
        return wait;
    }

    private void close(Wait wait) {
        if (waits.remove(placeOf(wait.batch), wait)) {
            leaveOldQuestions(wait);
            if (wait.own != null) {
                ownWaits.remove(wait);
                pace.onWaitEnded(wait.own.flight());
            }
            waitsByOwner.computeIfPresent(wait.batch.lane().owner(), (_, count) -> count > 1 ? count - 1 : null);
        }
    }

    private static void leaveOldQuestions(Wait wait) {
        if (wait.old != null) {
            wait.old.leave();
            wait.old = null;
        }
    }

    private void countHeard(Wait wait) {
        recent.find(wait.batch.id(), wait.arrivedNs, (stampNs, vote) -> {
            if (isOpen(wait)) {
                count(wait, stampNs, vote);
            }
        });
    }

    private void count(Wait wait, long stampNs, Vote vote) {
        if (wait.acksTaken.merge(vote.validator(), 1, Integer::sum) > ACKS_PER_VALIDATOR) {
            return;
        }
        Ballot ballot = wait.ballots.get(stampNs);
        if (ballot == null) {
            if (wait.ballotsOpened.merge(vote.validator(), 1, Integer::sum) > STAMPS_PER_VALIDATOR) {
                return;
            }
            ballot = new Ballot(
                    self.cluster(), self.shard(), header(wait, stampNs).digest());
            wait.ballots.put(stampNs, ballot);
        }
        // A quorum has acked, but not one stamp. The usual wait is no guide here, since an outage leaves it long.
        long soonNs = self.host().monotonicNs() + Timer.FIRST_GUESS.ns() / 2;
        if (wait.asks == 0
                && wait.ballots.size() > 1
                && wait.acksTaken.size() >= self.cluster().quorum()
                && wait.askAtNs - soonNs > 0) {
            wait.askAtNs = soonNs;
        }
        if (ballot.offer(vote.validator(), vote)) {
            counter.add(ballot, wait.own != null, acks -> {
                if (isOpen(wait)) {
                    issue(wait, new CertifiedHeader(header(wait, stampNs), acks));
                }
            });
        }
    }

    private void remember(BatchId batch, Issued receipts) {
        if (issued.put(batch, receipts) == null) {
            issuedEntries += receipts.tree().count();
        }
        long mostEntries = ShardLimits.entriesInKeptTrees(self.heapSpace().cacheBytes());
        while (issued.size() > ISSUED_REMEMBERED || (issued.size() > 1 && issuedEntries > mostEntries)) {
            issuedEntries -= issued.pollFirstEntry().getValue().tree().count();
        }
    }

    private void issue(Wait wait, CertifiedHeader certificate) {
        Own own = wait.own;
        Issued receipts =
                new Issued(certificate, own == null ? wait.batch.entries().tree() : own.tree());
        close(wait);
        remember(wait.batch.id(), receipts);
        wait.waiters.forEach(waiter -> acknowledge(waiter.seat(), receipts, waiter.index()));
        self.host().mark(own == null ? Mark.RECEIPTS_FOR_ANOTHER_LANE : Mark.RECEIPTS_FOR_ITS_OWN_LANE);
        if (replica.isCut()) {
            self.host().mark(Mark.RECEIPTS_FROM_THE_CUT);
        }
        if (own != null) {
            pace.onReceipts(own.flight());
            own.onReceipt().run();
            // An earlier batch that is overtaken is not waiting on a slow cluster. Its acks may be split between
            // stamps.
            long soonNs = self.host().monotonicNs() + pace.usualNs() / 2;
            ownWaits.stream()
                    .takeWhile(earlier -> earlier.batch.number() < wait.batch.number())
                    .filter(earlier -> earlier.askAtNs - soonNs > 0 && earlier.asks == 0)
                    .forEach(earlier -> earlier.askAtNs = soonNs);
        }
    }

    private boolean look() {
        long nowNs = self.host().monotonicNs();
        pace.beginLook(nowNs);
        boolean cutOff = pace.isCutOff();
        long patienceNs = pace.patienceNs();
        // Peers whose clocks differ may ack different stamps and fall silent. They are asked before that looks like a
        // cut-off.
        boolean quiet = pace.isQuiet();
        long silenceNs = (self.strain().isHeldUp() ? Timer.STALL : Timer.FIRST_GUESS).ns();
        List<LaneMessage.Height> unacked = new ArrayList<>();
        for (Wait wait : List.copyOf(waits.values())) {
            if (wait.ballots.values().stream().anyMatch(counter::isCounting)) {
                continue;
            }
            // An owner that has stopped will neither send its batch to those that lack it, nor record its stamp.
            boolean orphaned = !self.liveness().heardWithin(wait.batch.lane().owner(), silenceNs);
            Optional<Miss> miss = miss(wait, nowNs, orphaned ? 0 : patienceNs, cutOff);
            List<Waiter> leaving = miss.map(why -> wait.dismiss(waiter -> waiter.leavesAt(why)))
                    .orElse(List.of());
            List<Waiter> spent = nowNs - wait.tendAtNs >= 0 ? tend(wait, nowNs) : List.of();
            boolean lasts = miss.isEmpty() || !wait.waiters.isEmpty() || (wait.own != null && endedNs.isEmpty());
            if (!lasts) {
                close(wait);
            } else if ((nowNs - wait.askAtNs >= 0 || (quiet && wait.asks == 0))
                    && isWorthAsking(wait, nowNs - patienceNs)
                    && (wait.old == null || wait.old.takeTurn())) {
                wait.askAtNs = nowNs + (pace.usualNs() << Math.min(wait.asks++, 3));
                wait.acksTaken.clear();
                unacked.add(placeOf(wait.batch));
                if (wait.own == null) {
                    beforeAsking.accept(wait.batch);
                }
            }
            leaving.forEach(waiter -> waiter.onMiss().accept(miss.orElseThrow()));
            spent.forEach(waiter -> waiter.onMiss().accept(Miss.STALLED));
        }
        if (!unacked.isEmpty()) {
            self.broadcast(new LaneMessage.AskAcks(replica.auction(), unacked));
        }
        return pace.endLook(nowNs, endedNs.isEmpty(), !waits.isEmpty());
    }

    /** Returns those whose time is up. The longer a batch waits the more clients do, so the less often it goes through them. */
    private List<Waiter> tend(Wait wait, long nowNs) {
        wait.tendAtNs = nowNs + Math.clamp((nowNs - wait.sinceNs - Timer.STRAIN.ns()) / 4, 0, Timer.PAUSE.ns());
        List<Waiter> spent = wait.dismiss(waiter -> leftNs(waiter.seat().request(), nowNs) <= 0);
        wait.waiters.forEach(waiter -> waiter.seat().request().waitsForAcks(nowNs));
        return spent;
    }

    private Optional<Miss> miss(Wait wait, long nowNs, long patienceNs, boolean cutOff) {
        Lane lane = replica.lane(wait.batch.lane());
        if (replica.isCut()
                && lane.held() >= Math.min(lane.goal(), wait.batch.number())
                && !lane.isFirm(wait.batch.id())) {
            return Optional.of(Miss.EXCLUDED);
        }
        if (endedNs.isPresent()) {
            long sinceNs = replica.isCut() ? Math.max(endedNs.getAsLong(), wait.sinceNs) : endedNs.getAsLong();
            return nowNs - sinceNs >= Timer.CUT_WAIT.ns() ? Optional.of(Miss.STALLED) : Optional.empty();
        }
        // A lane that is merely slow keeps its clients: sent away, they would wait on the same batch elsewhere.
        if (cutOff || nowNs - wait.sinceNs >= Timer.RECEIPT_WAIT.ns()) {
            return Optional.of(Miss.STALLED);
        }
        // Near the close there is no time for both a wait and a batch, and only a certified batch is sure to be in.
        // But a copy would wait for the same slow voter, and give it more to do.
        boolean isLate = !isCertified(wait.batch)
                && !self.strain().isHeldUp()
                && closeNs - self.host().wallNs() < patienceNs;
        return wait.own == null && !lane.isFirm(wait.batch.id()) && (isLate || nowNs - wait.arrivedNs >= patienceNs)
                ? Optional.of(Miss.OVERDUE)
                : Optional.empty();
    }

    /** Every peer signs again what is asked for, so another's batch is not while this process's own lane is as slow. */
    private boolean isWorthAsking(Wait wait, long overdueNs) {
        return (endedNs.isEmpty() ? wait.own != null || overdueNs - wait.arrivedNs >= 0 : replica.isCut())
                && isCertified(wait.batch);
    }

    private boolean isCertified(Held batch) {
        return replica.lane(batch.lane()).isCertified(batch.id());
    }

    private boolean isOpen(Wait wait) {
        return wait.equals(waits.get(placeOf(wait.batch)));
    }

    private static void acknowledge(ClientRequest.Seat seat, Issued receipts, int index) {
        seat.acknowledge(new Receipt(receipts.certificate(), receipts.tree().path(index)));
    }

    private static ReceiptHeader header(Wait wait, long stampNs) {
        return ReceiptHeader.acknowledging(wait.batch.header(), wait.batch.id().digest(), stampNs);
    }

    private static LaneMessage.Height placeOf(Held batch) {
        return new LaneMessage.Height(batch.lane(), batch.number());
    }
}
