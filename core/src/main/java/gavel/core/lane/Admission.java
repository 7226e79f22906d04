package gavel.core.lane;

import gavel.core.Mark;
import gavel.core.Self;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Bidders;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The entry validator. A client's entry that is already in some lane only waits for that batch's receipts. Any other
 * goes past the listing, the cryptography, the funds and the room into this process's own lane.
 */
final class Admission {
    /** Heartbeats take about so long, so peers' clocks seem that far behind. */
    private static final long SEEMS_BEHIND_NS = Duration.ofMillis(50).toNanos();

    private final Self self;
    private final Supplier<Auction> auction;
    private final Replica replica;
    private final Proposer proposer;
    private final Receipts receipts;
    private final Lookups lookups;
    private final Allotment allotment;
    private final BooleanSupplier open;
    private final Ticker ticker;
    private final Suspects suspects;
    private final EntryQueue queue;
    private final RivalChanges rivals;

    Admission(
            Self self,
            Supplier<Auction> auction,
            Replica replica,
            Proposer proposer,
            Receipts receipts,
            Lookups lookups,
            Allotment allotment,
            BookBarrier barrier,
            BooleanSupplier open,
            Ticker ticker) {
        this.self = self;
        this.auction = auction;
        this.replica = replica;
        this.proposer = proposer;
        this.receipts = receipts;
        this.lookups = lookups;
        this.allotment = allotment;
        this.open = open;
        this.ticker = ticker;
        this.suspects = new Suspects(self.host());
        this.queue = new EntryQueue(self, replica.auction(), suspects, this::advance);
        this.rivals = new RivalChanges(self, barrier, sound -> {
            queue.putBack(sound);
            advance();
        });
    }

    EntryQueue queue() {
        return queue;
    }

    void submit(Entries entries, Sender sender, Request request) {
        Bidders bidders = auction.get().bidders();
        Optional<Reason> obstacle = obstacle();
        Optional<Reason> obstacleToBids = obstacle.or(
                () -> Optional.of(Reason.BUSY).filter(_ -> proposer.roomLeft() <= Proposer.keptForChanges(self)));
        long nowNs = self.host().monotonicNs();
        for (int i = 0; i < entries.count(); i++) {
            int account = bidders.number(entries.key(i));
            Entries entry = entries.count() == 1 ? entries : entries.only(i);
            Suspects.Source source = new Suspects.Source(
                    sender.connection(), account, entry.replaces(0).isPresent());
            EntryQueue.Arrival arrival =
                    new EntryQueue.Arrival(entry, entry.leaf(0), source, request.seat(i), nowNs, false);
            if (!awaitElsewhere(arrival)) {
                objection(bidders, account, entry.lot(0))
                        .filter(reason -> reason.isFinal() || open.getAsBoolean())
                        .or(() -> source.changes() ? obstacle : obstacleToBids)
                        .ifPresentOrElse(reason -> turnAway(arrival, reason), () -> queue.add(arrival));
            }
        }
        advance();
    }

    /** Refuses what waits if it cannot go on, and otherwise sees that it does. */
    void advance() {
        if (!queue.isEmpty()) {
            obstacle()
                    .ifPresent(reason -> queue.drain(arrival -> {
                        if (!awaitElsewhere(arrival)) {
                            turnAway(arrival, reason);
                        }
                    }));
            queue.checkBetweenTicks();
        }
        if (!queue.isEmpty()) {
            ticker.wake();
        }
    }

    /** Makes this tick's batch, if there is anything to put in one. */
    Optional<Batch> propose(long wallNs) {
        List<EntryQueue.Sound> members = new ArrayList<>();
        Map<Digest, Integer> places = new HashMap<>();
        List<EntryQueue.Sound> waiting = new ArrayList<>();
        int capacity = proposer.capacity();
        int free = proposer.roomLeft();
        while (members.size() < capacity) {
            Optional<EntryQueue.Sound> next = queue.poll();
            if (next.isEmpty()) {
                break;
            }
            EntryQueue.Arrival arrival = next.get().arrival();
            if (places.containsKey(arrival.leaf())) {
                waiting.add(next.get());
            } else if (!awaitElsewhere(arrival)
                    && !rivals.setAside(
                            next.get(), wallNs, auction.get().listing().closeNs())
                    && admit(next.get(), members.size(), free)) {
                places.put(arrival.leaf(), members.size());
                members.add(next.get());
                waiting.add(next.get());
            }
        }
        if (!members.isEmpty() && members.size() == capacity) {
            self.host().mark(Mark.FILLED_A_BATCH);
        }
        Entries entries = Entries.concat(
                members.stream().map(member -> member.arrival().entry()).toList());
        Optional<Proposer.Proposal> proposal = proposer.next(entries, wallNs);
        proposal.filter(_ -> !members.isEmpty()).ifPresent(it -> {
            receipts.expect(it.held(), it.tree(), () -> allotment.acknowledged(members, it.held()));
            for (EntryQueue.Sound one : waiting) {
                int index = Objects.requireNonNull(places.get(one.arrival().leaf()));
                await(new LeafIndex.Location(it.held(), index, self.host().monotonicNs()), one.arrival());
            }
        });
        return proposal.map(Proposer.Proposal::batch);
    }

    /** What can be held against an entry before any arithmetic is spent on it. */
    private Optional<Reason> objection(Bidders bidders, int account, int lot) {
        if (lot >= auction.get().listing().lots().size()) {
            return Optional.of(Reason.UNKNOWN_LOT);
        }
        if (account < 0) {
            return Optional.of(Reason.UNKNOWN_ACCOUNT);
        }
        return bidders.shard(account) == self.shard() ? Optional.empty() : Optional.of(Reason.WRONG_SHARD);
    }

    /** Why this process's lane takes nothing for now. */
    private Optional<Reason> obstacle() {
        if (!open.getAsBoolean()) {
            return Optional.of(whyOver());
        }
        if (receipts.isCutOff()) {
            return Optional.of(Reason.NO_QUORUM);
        }
        return receipts.isStalled() || self.store().isStalled() || proposer.roomLeft() <= 0
                ? Optional.of(Reason.BUSY)
                : Optional.empty();
    }

    private Reason whyOver() {
        if (auction.get().stage() == Stage.CANCELLED) {
            return Reason.CANCELLED;
        }
        long shardsTimeNs = self.host().wallNs() + self.liveness().medianClockAheadNs() + SEEMS_BEHIND_NS;
        // If only this clock has reached the close, the client has no time to wait here.
        return replica.isCut() || shardsTimeNs >= auction.get().listing().closeNs() ? Reason.CLOSED : Reason.NOT_READY;
    }

    /** Only the cut can say that an entry is too late, since another lane may have a copy. */
    private void turnAway(EntryQueue.Arrival arrival, Reason reason) {
        if (reason == Reason.CLOSED) {
            lookups.askOfTheCut(arrival.entry().slot(replica.auction(), self.shard(), 0), arrival.seat());
        } else {
            arrival.seat().refuse(reason);
        }
    }

    private boolean admit(EntryQueue.Sound sound, int index, int free) {
        EntryQueue.Arrival arrival = sound.arrival();
        Optional<Reason> refusal = allotment.admit(sound, index, free - index);
        if (refusal.isEmpty()) {
            suspects.useful(arrival.source());
        } else if (refusal.get() != Reason.INSUFFICIENT_FUNDS) {
            suspects.wasted(arrival.source());
        }
        refusal.ifPresent(arrival.seat()::refuse);
        return refusal.isEmpty();
    }

    /** Waits for the receipt of a batch that has these very bytes. An entry does that once, unless it is sure to come. */
    private boolean awaitElsewhere(EntryQueue.Arrival arrival) {
        Optional<LeafIndex.Location> copy = replica.leaves()
                .find(arrival.leaf(), arrival.entry())
                .filter(found -> !arrival.hasWaited() || !open.getAsBoolean() || replica.isDependable(found.batch()));
        copy.ifPresent(found -> await(found, arrival));
        return copy.isPresent();
    }

    private void await(LeafIndex.Location place, EntryQueue.Arrival arrival) {
        receipts.await(place, arrival.seat(), miss -> {
            switch (miss) {
                case OVERDUE -> proposeCopy(arrival);
                case STALLED -> arrival.seat().pending();
                case EXCLUDED -> turnAway(arrival, Reason.CLOSED);
            }
        });
    }

    private void proposeCopy(EntryQueue.Arrival first) {
        Optional<Reason> objection = objection(
                auction.get().bidders(), first.source().account(), first.entry().lot(0));
        if (first.hasWaited() || objection.isPresent() || obstacle().isPresent()) {
            first.seat().pending();
            return;
        }
        self.host().mark(Mark.PROPOSED_A_COPY);
        queue.add(new EntryQueue.Arrival(
                first.entry(),
                first.leaf(),
                first.source(),
                first.seat(),
                self.host().monotonicNs(),
                true));
        ticker.wake();
    }
}
