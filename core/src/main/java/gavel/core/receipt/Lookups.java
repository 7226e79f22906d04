package gavel.core.receipt;

import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.lane.FirmLanes;
import gavel.core.lane.LeafIndex;
import gavel.core.lane.Replica;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Clients' questions about slots. One that can wait is held until the cut has settled it, so that a client whose entry
 * validator failed at the close need ask only once. Any other about a slot that is not found is held until the book has
 * caught up, since a receipt is given before the other processes have filed its batch.
 */
public final class Lookups {

    /** Past this, or its part of the {@link WaitingRoom}, a question is answered at once. */
    static final int HELD_IN_ALL = 1 << 20;

    /** An entry takes ten times a slot's memory. */
    private static final int ENTRIES_HELD_IN_ALL = 1 << 16;

    /** This room can be filled all through the bidding, when memory is shortest. */
    private static final int HELD_FOR_THE_BOOK = 1 << 16;

    private static final int LOOKS_BESIDE_RECEIPTS = Timer.REFUSAL_BESIDE_RECEIPTS.inStepsOf(Timer.LOOKUP_LOOK);

    private record Question(Digest slot, ClientRequest.Seat seat, long dueNs, Consumer<ClientRequest.Seat> ifAbsent) {}

    private final Self self;
    private final Replica replica;
    private final Supplier<SlotIndex> index;
    private final BookBarrier barrier;
    private final Receipts receipts;
    private final FirmLanes firm;
    private final WaitingRoom forTheCut = new WaitingRoom();
    private final WaitingRoom forTheBook = new WaitingRoom();
    private final Queue<Question> held = new PriorityQueue<>((a, b) -> Long.signum(a.dueNs() - b.dueNs()));

    /** How many of each request's entries are held. */
    private final Map<ClientRequest, Integer> lateEntries = new LinkedHashMap<>();

    private int looksSinceTheCut;
    private boolean looking;

    public Lookups(
            Self self,
            Replica replica,
            Supplier<SlotIndex> index,
            BookBarrier barrier,
            Receipts receipts,
            FirmLanes firm) {
        this.self = self;
        this.replica = replica;
        this.index = index;
        this.barrier = barrier;
        this.receipts = receipts;
        this.firm = firm;
    }

    public void ask(List<Digest> slots, Duration wait, Sender sender, Consumer<Answers> reply) {
        Optional<Consumer<Answers>> holding =
                wait.isPositive() ? hold(slots.size(), HELD_IN_ALL, sender, reply) : Optional.empty();
        if (holding.isPresent()) {
            askEach(slots, wait, sender, holding.get());
            return;
        }
        boolean mayBeBehind =
                !firm.complete() && slots.stream().map(this::locate).anyMatch(Optional::isEmpty);
        if (mayBeBehind && !wait.isPositive() && forTheBook.held() + slots.size() <= HELD_FOR_THE_BOOK) {
            holding = forTheBook.enter(slots.size(), sender, reply);
        }
        holding.ifPresentOrElse(
                later -> barrier.await(_ -> askEach(slots, Duration.ZERO, sender, later)),
                () -> askEach(slots, Duration.ZERO, sender, reply));
    }

    private void askEach(List<Digest> slots, Duration wait, Sender sender, Consumer<Answers> reply) {
        ClientRequest request = new ClientRequest(slots.size(), sender.connection(), reply);
        for (int i = 0; i < slots.size(); i++) {
            ask(slots.get(i), request.seat(i), wait, ClientRequest.Seat::pending);
        }
    }

    /** Takes room for a request whose entries may wait for the cut, if there is any. Its reply gives the room back. */
    public Optional<Consumer<Answers>> holdEntries(int count, Sender sender, Consumer<Answers> reply) {
        return firm.complete() ? Optional.of(reply) : hold(count, ENTRIES_HELD_IN_ALL, sender, reply);
    }

    /** The auction leaves memory, so no cut will come. */
    public void stop() {
        while (!held.isEmpty()) {
            held.remove().seat().pending();
        }
    }

    private Optional<Consumer<Answers>> hold(int count, int mostInAll, Sender sender, Consumer<Answers> reply) {
        return held.size() + count > mostInAll ? Optional.empty() : forTheCut.enter(count, sender, reply);
    }

    /** Answers for an entry that can go in no batch any more: with the receipt of a copy in the cut, or as late. */
    public void askOfTheCut(Digest slot, ClientRequest.Seat seat) {
        // Until the seal, which is at most a moment away, a request has less time.
        long leftNs = receipts.hasEnded()
                ? receipts.leftNs(seat.request(), self.host().monotonicNs())
                : Timer.CUT_WAIT.ns();
        if (ask(slot, seat, Duration.ofNanos(Math.max(1, leftNs)), absent -> absent.refuse(Reason.CLOSED))) {
            lateEntries.merge(seat.request(), 1, Integer::sum);
        }
    }

    /** Says whether the question is held. */
    private boolean ask(Digest slot, ClientRequest.Seat seat, Duration wait, Consumer<ClientRequest.Seat> ifAbsent) {
        Question question = new Question(slot, seat, self.host().monotonicNs() + wait.toNanos(), ifAbsent);
        // The index has this process's own batch from its receipt on, and the certificate may come later.
        boolean found = index.get().locate(slot).flatMap(this::certified).isPresent();
        if (!wait.isPositive() || found || firm.complete()) {
            answer(question, wait.isPositive());
            return false;
        }
        held.add(question);
        if (!looking) {
            looking = true;
            self.repeat(Timer.LOOKUP_LOOK.duration(), this::look);
        }
        return true;
    }

    private boolean look() {
        boolean complete = firm.complete();
        while (!held.isEmpty()
                && (complete || self.host().monotonicNs() - held.element().dueNs() >= 0)) {
            answer(held.remove(), complete);
        }
        looking = !held.isEmpty();
        if (!looking) {
            lateEntries.clear();
        } else if (replica.isCut() && ++looksSinceTheCut > LOOKS_BESIDE_RECEIPTS) {
            // After an overload the cut's batches take seconds to check, and a request's receipts must not wait for
            // that.
            lateEntries.entrySet().removeIf(late -> late.getKey().replyWithout(late.getValue()));
        }
        return looking;
    }

    /** @param complete whether a slot that is not found is not in the cut */
    private void answer(Question question, boolean complete) {
        ClientRequest.Seat seat = question.seat();
        locate(question.slot())
                .ifPresentOrElse(
                        place -> receipts.lookUp(place, seat),
                        complete ? () -> question.ifAbsent().accept(seat) : seat::pending);
    }

    private Optional<LeafIndex.Location> locate(Digest slot) {
        // Until the cut, a stalled lane's last batches have receipts though they are not firm.
        return index.get()
                .locate(slot)
                .or(() -> index.get().locateAhead(slot).filter(_ -> !replica.isCut()))
                .flatMap(this::certified);
    }

    private Optional<LeafIndex.Location> certified(SlotIndex.Location at) {
        long longAgoNs = self.host().monotonicNs() - Timer.CUT_WAIT.ns();
        return replica.lane(at.lane())
                .certified(at.batch())
                .map(batch -> new LeafIndex.Location(batch, at.index(), longAgoNs));
    }
}
