package gavel.core.lane;

import gavel.core.Host;
import gavel.core.Self;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.lane.Receipt;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Rebuilds receipts for slots in any lane, from the batches in memory and the certificates on disk. */
final class ReceiptFinder {
    /** Batches being looked up at once. Past this a client is told to ask again. */
    private static final int MAX_JOBS = 1024;

    record Question(Digest slot, Request.Seat seat) {}

    private record Place(Lane lane, int batch) {}

    private record Asked(int index, Request.Seat seat) {}

    private record Found(CertifiedHeader next, MerkleTree tree) {}

    private final Self self;
    private final Replica replica;
    private final Book book;
    private int jobs;

    ReceiptFinder(Self self, Replica replica, Book book) {
        this.self = self;
        this.replica = replica;
        this.book = book;
    }

    /** Answers each question with a receipt or as pending, or by {@code unknown} if its slot is in no firm batch. */
    void answer(List<Question> questions, Consumer<Request.Seat> unknown) {
        Map<Place, List<Asked>> byBatch = new LinkedHashMap<>();
        for (Question question : questions) {
            book.locate(question.slot())
                    .ifPresentOrElse(
                            at -> byBatch.computeIfAbsent(
                                            new Place(replica.lane(at.lane()), at.batch()), _ -> new ArrayList<>())
                                    .add(new Asked(at.index(), question.seat())),
                            () -> unknown.accept(question.seat()));
        }
        byBatch.forEach(this::answer);
    }

    private void answer(Place place, List<Asked> asked) {
        if (jobs == MAX_JOBS || place.batch() > place.lane().held()) {
            asked.forEach(one -> one.seat().pending());
            return;
        }
        jobs++;
        Entries entries = place.lane().batch(place.batch()).entries();
        Supplier<Optional<CertifiedHeader>> next = certificate(place.lane(), place.batch() + 1);
        self.host().work(Host.Priority.NORMAL, () -> next.get().map(it -> new Found(it, entries.tree())), found -> {
            jobs--;
            for (Asked one : asked) {
                found.map(it -> new Receipt(it.next(), it.tree().path(one.index())))
                        .ifPresentOrElse(one.seat()::acknowledge, one.seat()::pending);
            }
        });
    }

    /** A certificate is the lane's best, or is stored inside the batch after its own. */
    private Supplier<Optional<CertifiedHeader>> certificate(Lane lane, int number) {
        if (number >= lane.held()) {
            Optional<CertifiedHeader> best =
                    lane.best().filter(it -> it.header().number() == number);
            return () -> best;
        }
        Digest carrier = lane.batch(number + 1).digest();
        LaneStore disk = replica.disk();
        return () -> disk.batch(lane.id(), number + 1, carrier).flatMap(Batch::previous);
    }
}
