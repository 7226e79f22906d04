package gavel.core.intake;

import gavel.core.host.Busy;
import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.Held;
import gavel.core.lane.LaneWindow;
import gavel.core.lane.LeafIndex;
import gavel.core.lane.Proposer;
import gavel.core.lane.Replica;
import gavel.core.lane.Ticker;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.ClientRequest;
import gavel.core.receipt.Lookups;
import gavel.core.receipt.Pace;
import gavel.core.receipt.Receipts;
import gavel.core.receipt.Sender;
import gavel.core.receipt.SlotIndex;
import gavel.core.repair.Inheritance;
import gavel.core.room.Allotment;
import gavel.core.room.Source;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The entry validator. A client's entry that is already in some lane only waits for that batch's receipts. Any other
 * goes past the listing, the cryptography, the funds and the room into this process's own lane.
 */
public final class Admission {

    /** Why this process's lane takes nothing for now. Only {@code busy} has a cause. */
    private record Obstacle(Reason reason, @Nullable Busy cause) {
        static Optional<Obstacle> of(Reason reason) {
            return Optional.of(new Obstacle(reason, null));
        }

        /** Whether it is an outage of this lane, which may end at any moment. */
        boolean passes() {
            return reason == Reason.NO_QUORUM
                    || reason == Reason.NOT_READY
                    || cause == Busy.LANE_STALLED
                    || cause == Busy.DISK_STALLED;
        }

        static Optional<Obstacle> busy(Busy cause) {
            return Optional.of(new Obstacle(Reason.BUSY, cause));
        }
    }

    private final Self self;
    private final Supplier<Auction> auction;
    private final Replica replica;
    private final Proposer proposer;
    private final Pace pace;
    private final Receipts receipts;
    private final Lookups lookups;
    private final Supplier<SlotIndex> slots;

    private final Allotment allotment;
    private final Inheritance inheritance;
    /** Just after a start, every account would seem to have its whole allowance, funds and room. */
    private final BooleanSupplier knowsAccounts;

    private final BooleanSupplier open;
    private final Ticker ticker;
    private final EntryQueue queue;
    private final Abreast abreast;
    private final KeptPlaces kept;
    private final TradersDates dates;

    /** The requests of the last moment, in case they must be told that they are still in the queue. */
    private final Queue<ClientRequest> recent = new ArrayDeque<>();

    private long unswampedNs;

    public Admission(
            Self self,
            Supplier<Auction> auction,
            Replica replica,
            Proposer proposer,
            Pace pace,
            Receipts receipts,
            Lookups lookups,
            Supplier<SlotIndex> slots,
            Allotment allotment,
            Abreast abreast,
            Inheritance inheritance,
            BooleanSupplier knowsAccounts,
            BooleanSupplier open,
            Ticker ticker) {
        this.self = self;
        this.auction = auction;
        this.replica = replica;
        this.proposer = proposer;
        this.pace = pace;
        this.receipts = receipts;
        this.lookups = lookups;
        this.slots = slots;

        this.allotment = allotment;
        this.inheritance = inheritance;
        this.knowsAccounts = knowsAccounts;
        this.open = open;
        this.ticker = ticker;
        this.abreast = abreast;
        this.kept = new KeptPlaces(self.host());
        this.dates = new TradersDates(self.host());
        this.queue = new EntryQueue(self, replica.auction(), new Suspects(self.host()), abreast, this::advance);
    }

    /** How many entries wait for a batch. */
    public int waiting() {
        return queue.size();
    }

    /** Starts the check of the latest entries, so that this tick's batch can have them. */
    public void checkForTick() {
        queue.checkForTick();
    }

    public void submit(Entries entries, Sender sender, ClientRequest request) {
        recent.add(request);
        releaseThoseKept();
        take(entries, sender, request, false);
    }

    /** Takes entries that a peer's lane was too slow for. That peer answers their clients. */
    public void takeOver(int peer, Entries entries) {
        // No client's connection has a negative number.
        take(entries, new Sender(-peer, true), new ClientRequest(entries.count(), -peer, _ -> {}), true);
    }

    private void take(Entries entries, Sender sender, ClientRequest request, boolean hadTheirTurn) {
        boolean swamped = queue.isSwamped() && self.host().monotonicNs() - unswampedNs > Timer.RECEIPT_WAIT.ns();
        Optional<Obstacle> obstacle = obstacle();
        boolean canJudge = knowsAccounts.getAsBoolean();
        long arrivedNs = self.host().monotonicNs() - sender.waitedNs();
        boolean believesDate = sender.known() && queue.waitedNs() > Timer.QUEUE_LEAD.ns() / 2;
        for (int i = 0; i < entries.count(); i++) {
            Entries entry = entries.count() == 1 ? entries : entries.only(i);
            Digest slot = entry.slot(replica.auction(), self.shard(), 0);

            Source source = sourceOf(sender.connection(), entry);
            Arrival arrival = new Arrival(entry, entry.leaf(0), slot, source, request.seat(i), arrivedNs, false);
            if (!awaitElsewhere(arrival)) {
                objection(arrival)
                        .filter(reason -> reason.isFinal() || open.getAsBoolean())
                        .flatMap(Obstacle::of)
                        .or(() -> obstacle)
                        .or(() -> canJudge || entry.isWithdrawal(0) || entry.isCommit(0)
                                ? Optional.empty()
                                : Obstacle.of(Reason.NOT_READY))
                        .or(() -> swamped && !entry.isWithdrawal(0)
                                ? Obstacle.busy(Busy.UNSHARED_HEADS)
                                : Optional.empty())
                        .or(() -> allotment
                                .earlyObjection(source, entry, slot)
                                // It would tell a forger that the account bids.
                                .filter(_ -> !auction.get().listing().isConfidential())
                                .flatMap(Obstacle::of))
                        .ifPresentOrElse(
                                why -> turnAway(arrival, why, arrival.seat().asksToBeKept()), () -> {
                                    if (hadTheirTurn) {
                                        queue.addAside(arrival);
                                    } else {
                                        queue.add(arrival, believesDate ? dates.placeNs(arrival) : arrivedNs);
                                    }
                                });
            }
        }
        advance();
    }

    private Source sourceOf(long connection, Entries entry) {
        return new Source(connection, auction.get().bidders().number(entry.key(0)));
    }

    /** While the opening is, bids wait, and if that lasts, new ones are sent elsewhere. */
    public void setSwamped(boolean swamped) {
        unswampedNs = queue.isSwamped() ? unswampedNs : self.host().monotonicNs();
        queue.setSwamped(swamped);
    }

    /** Refuses what waits if it cannot go on, and otherwise sees that it does. */
    public void advance() {
        releaseThoseKept();
        if (!queue.isEmpty()) {
            // A quorum that is lost may be back in a moment, and then those that wait still have their places.
            obstacle()
                    .filter(why -> why.reason() != Reason.NO_QUORUM
                            || proposer.window().isStuck())
                    .ifPresent(why -> queue.drain(arrival -> {
                        if (!awaitElsewhere(arrival)) {
                            turnAway(arrival, why, true);
                        }
                    }));
            queue.checkBetweenTicks();
        }
        if (!queue.isEmpty()) {
            ticker.wake();
        }
        self.strain().reportQueue(queue.waitedNs());
        noticeThoseQueued();
    }

    private void releaseThoseKept() {
        if (!kept.isEmpty() && !open.getAsBoolean()) {
            kept.release((_, _) -> {});
        } else if (!kept.isEmpty() && obstacle().isEmpty() && knowsAccounts.getAsBoolean()) {
            kept.release((arrival, arrivedNs) -> {
                if (replica.leaves().find(arrival.leaf()).isEmpty()) {
                    queue.add(arrival, arrivedNs);
                }
            });
        }
    }

    private void noticeThoseQueued() {
        if (queue.isEmpty()) {
            recent.clear();
        }
        long nowNs = self.host().monotonicNs();
        while (!recent.isEmpty() && recent.element().noticeIfQueued(nowNs)) {
            recent.remove();
        }
    }

    /** Makes this tick's batch, if there is anything to put in one. */
    public Optional<Batch> propose(long wallNs) {
        List<Arrival> members = new ArrayList<>();
        Map<Digest, Integer> places = new HashMap<>();
        List<Arrival> waiting = new ArrayList<>();
        long nowNs = self.host().monotonicNs();
        LaneWindow window = proposer.window();
        boolean isHalted = window.isFull(pace.keptUpNs()) || proposer.capacity() == 0;
        int capacity = !isHalted
                        && (queue.hasAFullBatch()
                                || window.takesASmallBatch(
                                        auction.get().listing().closeNs()))
                ? proposer.capacity()
                : 0;
        while (members.size() < capacity) {
            Optional<Arrival> next = queue.poll();
            if (next.isEmpty()) {
                break;
            }
            Arrival arrival = next.get();
            if (!arrival.hasWaited()) {
                arrival.seat().request().leftTheQueue(nowNs);
            }
            if (places.containsKey(arrival.leaf())) {
                waiting.add(arrival);
            } else if (!awaitElsewhere(arrival) && admit(arrival, members.size())) {

                places.put(arrival.leaf(), members.size());
                members.add(arrival);
                waiting.add(arrival);
            }
        }
        if (!members.isEmpty() && members.size() == capacity) {
            self.host().mark(Mark.FILLED_A_BATCH);
        }
        Optional<Proposer.Proposal> proposal = proposer.next(Arrival.entries(members), wallNs);
        proposal.filter(_ -> !members.isEmpty()).ifPresent(it -> {
            self.host().meter().proposed(members.size());
            receipts.expect(it.held(), it.tree(), () -> acknowledged(members, it.held()));
            for (Arrival one : waiting) {
                int index = Objects.requireNonNull(places.get(one.leaf()));
                await(new LeafIndex.Location(it.held(), index, self.host().monotonicNs()), one);
            }
        });
        passOnWhatIsLeftBehind();
        abreast.tell(queue.waitedNs(), isHalted || queue.isSwamped() || !knowsAccounts.getAsBoolean());
        return proposal.map(Proposer.Proposal::batch);
    }

    private void passOnWhatIsLeftBehind() {
        if (queue.waitedNs() <= Timer.QUEUE_LEAD.ns()) {
            return;
        }
        abreast.helper().ifPresent(helper -> {
            List<Arrival> passed = queue.removeBy(abreast.earliestNs());
            passed.removeIf(arrival -> awaitElsewhere(arrival) || refuseForItsAccount(arrival));
            if (!passed.isEmpty()) {
                self.host().mark(Mark.PASSED_ENTRIES_ON);
                self.send(helper, new LaneMessage.Passed(replica.auction(), Arrival.entries(passed)));
                long untilNs = self.host().monotonicNs() + Timer.BATCH_WAIT.ns();
                self.repeat(Timer.LOOKUP_LOOK.duration(), () -> lookFor(passed, untilNs));
            }
        });
    }

    /** A helper's refusal would not reach the client, whose whole request would wait in vain. */
    private boolean refuseForItsAccount(Arrival arrival) {
        Optional<Reason> refusal = allotment.objection(arrival.source().account(), arrival.entry(), arrival.slot());
        refusal.ifPresent(arrival.seat()::refuse);
        return refusal.isPresent();
    }

    /** Says whether to look again. The helper may yet propose them, so none of them can be refused. */
    private boolean lookFor(List<Arrival> passed, long untilNs) {
        passed.removeIf(this::awaitElsewhere);
        if (open.getAsBoolean() && untilNs - self.host().monotonicNs() > 0) {
            return !passed.isEmpty();
        }
        passed.forEach(arrival -> arrival.seat().pending());
        return false;
    }

    /** Empty if the auction takes entries under this key. */
    static Optional<Reason> objectionToKey(Bidders bidders, VerifyingKey key) {
        return switch (bidders.status(key)) {
            case ADMITTED -> Optional.empty();
            case UNKNOWN -> Optional.of(Reason.UNKNOWN_ACCOUNT);
            case REVOKED -> Optional.of(Reason.KEY_REVOKED);
            case SUSPENDED -> Optional.of(Reason.ACCOUNT_SUSPENDED);
        };
    }

    /** What can be held against an entry before any arithmetic is spent on it. */
    private Optional<Reason> objection(Arrival arrival) {
        Entries entry = arrival.entry();
        if (entry.lot(0) >= auction.get().listing().lots().size()) {
            return Optional.of(Reason.UNKNOWN_LOT);
        }
        // A set's member is taken, since its refusal would cost the trader the rest of the set.
        if (auction.get().isWithdrawn(entry.lot(0)) && !entry.isMember(0) && !entry.isCommit(0)) {
            return Optional.of(Reason.LOT_WITHDRAWN);
        }
        if (auction.get().hasLines() && !entry.isAdmissible(auction.get().rules())) {
            return Optional.of(Reason.OUTDATED_ENTRY);
        }
        Bidders bidders = auction.get().bidders();
        return objectionToKey(bidders, entry.key(0))
                .or(() -> Optional.of(Reason.WRONG_SHARD)
                        .filter(_ -> bidders.shard(bidders.number(entry.key(0))) != self.shard()));
    }

    /** These entries have their receipts, so a lookup of their slots can find them before the batch is firm. */
    private void acknowledged(List<Arrival> members, Held batch) {
        for (int i = 0; i < members.size(); i++) {
            slots.get().place(members.get(i).slot(), batch.header(), i);
        }
    }

    private Optional<Obstacle> obstacle() {
        if (!open.getAsBoolean()) {
            return Obstacle.of(whyOver());
        }
        if (!auction.get().hasLines()) {
            // Nobody votes there, so what this process has inherited is all that can ever count.
            return Obstacle.of(inheritance.findsEveryEntry() ? Reason.OLD_AUCTION : Reason.NOT_READY);
        }
        if (pace.isCutOff()) {
            return Obstacle.of(Reason.NO_QUORUM);
        }
        if (self.store().isStalled()) {
            return Obstacle.busy(Busy.DISK_STALLED);
        }
        if (proposer.window().isStuck()) {
            return Obstacle.busy(Busy.LANE_STALLED);
        }
        return proposer.roomLeft() <= 0 ? Obstacle.of(Reason.NO_ROOM) : Optional.empty();
    }

    private Reason whyOver() {
        if (auction.get().stage() == Stage.CANCELLED) {
            return Reason.CANCELLED;
        }
        long shardsTimeNs = self.host().wallNs() + self.liveness().medianClockAheadNs() + Timer.CLOCK_SEEMS_BEHIND.ns();
        // If only this clock has reached the close, the client has no time to wait here.
        return replica.isCut() || shardsTimeNs >= auction.get().listing().closeNs() ? Reason.CLOSED : Reason.NOT_READY;
    }

    private void turnAway(Arrival arrival, Obstacle obstacle, boolean keepsItsPlace) {
        if (obstacle.cause() != null) {
            self.host().meter().busy(obstacle.cause(), 1);
        }
        boolean isKept = keepsItsPlace && obstacle.passes() && open.getAsBoolean() && kept.keep(arrival);
        if (isKept && obstacle.reason() != Reason.NO_QUORUM) {
            // Unlike no_quorum, that would tell the client that the entry was not taken.
            arrival.seat().pending();
        } else {
            turnAway(arrival, obstacle.reason());
        }
    }

    /** Only the cut can say that an entry is too late, since another lane may have a copy. */
    private void turnAway(Arrival arrival, Reason reason) {
        if (reason == Reason.CLOSED) {
            lookups.askOfTheCut(arrival.slot(), arrival.seat());
        } else {
            arrival.seat().refuse(reason);
        }
    }

    private boolean admit(Arrival arrival, int index) {
        Optional<Reason> refusal = allotment.admit(arrival.source(), arrival.entry(), arrival.slot(), index);
        refusal.ifPresent(arrival.seat()::refuse);
        return refusal.isEmpty();
    }

    /** Waits for the receipt of a batch that has these very bytes. An entry does that once, unless it is sure to come. */
    private boolean awaitElsewhere(Arrival arrival) {
        Optional<LeafIndex.Location> copy = replica.leaves()
                .find(arrival.leaf())
                .filter(found -> !arrival.hasWaited() || !open.getAsBoolean() || replica.isDependable(found.batch()));
        copy.ifPresent(found -> await(found, arrival));
        return copy.isPresent();
    }

    private void await(LeafIndex.Location place, Arrival arrival) {
        receipts.await(place, arrival.seat(), miss -> {
            switch (miss) {
                case OVERDUE -> proposeCopy(arrival);
                case STALLED -> arrival.seat().pending();
                case EXCLUDED -> turnAway(arrival, Reason.CLOSED);
            }
        });
    }

    private void proposeCopy(Arrival first) {
        if (first.hasWaited() || objection(first).isPresent() || obstacle().isPresent()) {
            first.seat().pending();
            return;
        }
        self.host().mark(Mark.PROPOSED_A_COPY);
        queue.addAside(new Arrival(
                first.entry(),
                first.leaf(),
                first.slot(),
                // The ledger may have learnt of its key only while it waited.
                sourceOf(first.source().connection(), first.entry()),
                first.seat(),
                self.host().monotonicNs(),
                true));
        ticker.wake();
    }
}
