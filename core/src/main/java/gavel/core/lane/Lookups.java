package gavel.core.lane;

import gavel.core.Self;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Reason;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Clients' questions about slots. One that can wait is held until the cut has settled it, so that a client whose entry
 * validator failed at the close need ask only once.
 */
final class Lookups {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    /** How long an entry that can go in no batch any more waits for word of a copy in the cut. */
    private static final Duration FOR_THE_CUT = Duration.ofSeconds(8);

    /** Past these a question is answered at once. Strangers share the first, so they cannot take a trader's place. */
    static final int HELD_FOR_STRANGERS = 16_384;

    static final int HELD_FOR_A_CONNECTION = 2_048;
    static final int HELD_IN_ALL = 1 << 20;

    /** An entry takes ten times a slot's memory. */
    private static final int ENTRIES_HELD_IN_ALL = 1 << 16;

    private static final long STRANGERS = -1;

    private record Question(Digest slot, Request.Seat seat, long dueNs, Consumer<Request.Seat> ifAbsent) {}

    private final Self self;
    private final Replica replica;
    private final Book book;
    private final Receipts receipts;
    private final FirmLanes firm;
    private final Map<Long, Integer> heldFor = new HashMap<>();
    private final Queue<Question> held = new PriorityQueue<>((a, b) -> Long.signum(a.dueNs() - b.dueNs()));
    private boolean looking;

    Lookups(Self self, Replica replica, Book book, Receipts receipts, FirmLanes firm) {
        this.self = self;
        this.replica = replica;
        this.book = book;
        this.receipts = receipts;
        this.firm = firm;
    }

    void ask(List<Digest> slots, Duration wait, Sender sender, Consumer<Answers> reply) {
        Optional<Consumer<Answers>> holding =
                wait.isPositive() ? hold(slots.size(), HELD_IN_ALL, sender, reply) : Optional.empty();
        Request request = new Request(slots.size(), sender.connection(), holding.orElse(reply));
        for (int i = 0; i < slots.size(); i++) {
            ask(slots.get(i), request.seat(i), holding.isPresent() ? wait : Duration.ZERO, Request.Seat::pending);
        }
    }

    /** Takes room for a request whose entries may wait for the cut, if there is any. Its reply gives the room back. */
    Optional<Consumer<Answers>> holdEntries(int count, Sender sender, Consumer<Answers> reply) {
        return firm.complete() ? Optional.of(reply) : hold(count, ENTRIES_HELD_IN_ALL, sender, reply);
    }

    /** The auction leaves memory, so no cut will come. */
    void stop() {
        while (!held.isEmpty()) {
            held.remove().seat().pending();
        }
    }

    private Optional<Consumer<Answers>> hold(int count, int mostInAll, Sender sender, Consumer<Answers> reply) {
        long holder = sender.known() ? sender.connection() : STRANGERS;
        if (held.size() + count > mostInAll
                || heldFor.getOrDefault(holder, 0) + count
                        > (sender.known() ? HELD_FOR_A_CONNECTION : HELD_FOR_STRANGERS)) {
            return Optional.empty();
        }
        heldFor.merge(holder, count, Integer::sum);
        return Optional.of(answers -> {
            heldFor.computeIfPresent(holder, (_, before) -> before > count ? before - count : null);
            reply.accept(answers);
        });
    }

    /** Answers for an entry that can go in no batch any more: with the receipt of a copy in the cut, or as late. */
    void askOfTheCut(Digest slot, Request.Seat seat) {
        ask(slot, seat, FOR_THE_CUT, absent -> absent.refuse(Reason.CLOSED));
    }

    private void ask(Digest slot, Request.Seat seat, Duration wait, Consumer<Request.Seat> ifAbsent) {
        Question question = new Question(slot, seat, self.host().monotonicNs() + wait.toNanos(), ifAbsent);
        if (!wait.isPositive() || book.locate(slot).isPresent() || firm.complete()) {
            answer(question, wait.isPositive());
            return;
        }
        held.add(question);
        if (!looking) {
            looking = true;
            self.repeat(BETWEEN_LOOKS, this::look);
        }
    }

    private boolean look() {
        boolean complete = firm.complete();
        while (!held.isEmpty()
                && (complete || self.host().monotonicNs() - held.element().dueNs() >= 0)) {
            answer(held.remove(), complete);
        }
        looking = !held.isEmpty();
        return looking;
    }

    /** @param complete whether a slot that is not found is not in the cut */
    private void answer(Question question, boolean complete) {
        Request.Seat seat = question.seat();
        locate(question.slot())
                .ifPresentOrElse(
                        place -> receipts.await(place, seat, _ -> seat.pending()),
                        complete ? () -> question.ifAbsent().accept(seat) : seat::pending);
    }

    private Optional<LeafIndex.Location> locate(Digest slot) {
        long longAgoNs = self.host().monotonicNs() - FOR_THE_CUT.toNanos();
        // Until the cut, a stalled lane's last batches have receipts though they are not firm.
        return book.locate(slot)
                .or(() -> book.locateAhead(slot).filter(_ -> !replica.isCut()))
                .flatMap(at -> replica.lane(at.lane())
                        .certified(at.batch())
                        .map(batch -> new LeafIndex.Location(batch, at.index(), longAgoNs)));
    }
}
