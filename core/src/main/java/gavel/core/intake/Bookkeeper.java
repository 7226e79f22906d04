package gavel.core.intake;

import gavel.core.book.BookLock;
import gavel.core.book.DepositCounter;
import gavel.core.book.Walker;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.lane.Held;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.SlotIndex;
import gavel.core.room.Allotment;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Enters checked batches' well-signed entries in the {@link SlotIndex} and the {@link DepositCounter}. Those of this
 * validator's earlier lanes also take its room again.
 */
public final class Bookkeeper {
    /** The core waits for no more than this, which is about a twentieth of a millisecond. */
    private static final int ENTRIES_UNDER_ONE_LOCK = 64;

    private record Filing(List<CheckedBatch> batches, Runnable then) {}

    private final Self self;
    private final BookLock lock;
    private final SlotIndex slots;
    private final DepositCounter counter;
    private final Allotment allotment;
    private final Walker walker;
    private final Set<LaneMessage.Height> heldAhead = new HashSet<>();

    /** A worker has the first. A second one would only wait for the lock. */
    private final Queue<Filing> waiting = new ArrayDeque<>();

    public Bookkeeper(
            Self self, BookLock lock, SlotIndex slots, DepositCounter counter, Allotment allotment, Walker walker) {
        this.self = self;
        this.lock = lock;
        this.slots = slots;
        this.counter = counter;
        this.allotment = allotment;
        this.walker = walker;
    }

    /** Files firm batches, and runs {@code then} once they are in the book. A few entries are not worth a job. */
    public void file(List<CheckedBatch> batches, Runnable then) {
        Filing filing = new Filing(batches, then);
        if (batches.stream().mapToInt(it -> it.batch().header().count()).sum()
                < self.host().threshold(Threshold.SLICE)) {
            lock.takeForTheCore();
            batches.forEach(batch -> enter(batch, 0, batch.batch().header().count()));
            finish(filing);
            return;
        }
        waiting.add(filing);
        if (waiting.size() == 1) {
            startNext();
        }
    }

    /** Holds the deposits of a batch that is not firm. */
    public void hold(CheckedBatch checked) {
        lock.takeForTheCore();
        heldAhead.add(place(checked.batch().header()));
        checked.wellSigned().stream().forEach(i -> {
            counter.hold(checked.slot(i), checked.batch().entries(), i);
            slots.placeAhead(checked.slot(i), checked.batch().header(), i);
        });
    }

    /** Frees what such a batch withdraws or replaces, once it is certain to be in the cut. */
    public void count(CheckedBatch checked) {
        lock.takeForTheCore();
        checked.wellSigned().stream()
                .forEach(i -> counter.count(checked.slot(i), checked.batch().entries(), i));
        walker.wake();
    }

    /** Whether the book has the entries, if any, of a certified batch that has not been filed. */
    public boolean holdsAhead(Held batch) {
        return batch.header().count() == 0 || heldAhead.contains(place(batch.header()));
    }

    /** The job is urgent because the kernel would stop a lesser one while it has the lock. */
    private void startNext() {
        Filing next = waiting.element();
        self.host().work(Host.Priority.URGENT, () -> enterOnWorker(next), filing -> {
            waiting.remove();
            if (!waiting.isEmpty()) {
                startNext();
            }
            finish(filing);
        });
    }

    private Filing enterOnWorker(Filing filing) {
        for (CheckedBatch batch : filing.batches()) {
            int count = batch.batch().header().count();
            for (int done = 0; done < count; done += ENTRIES_UNDER_ONE_LOCK) {
                int from = done;
                lock.onWorker(() -> enter(batch, from, Math.min(count, from + ENTRIES_UNDER_ONE_LOCK)));
            }
        }
        return filing;
    }

    private void enter(CheckedBatch checked, int from, int to) {
        Entries entries = checked.batch().entries();
        counter.prefetch(checked, from, to);
        for (int i = from; i < to; i++) {
            if (checked.wellSigned().get(i)) {
                Digest slot = checked.slot(i);
                counter.count(slot, entries, i);
                slots.place(slot, checked.batch().header(), i);
            }
        }
    }

    private void finish(Filing filing) {
        for (CheckedBatch checked : filing.batches()) {
            heldAhead.remove(place(checked.batch().header()));
            LaneId lane = checked.batch().header().lane();
            if (lane.owner() == self.validator() && lane.boot() < self.boots().of(self.validator())) {
                checked.wellSigned().stream()
                        .forEach(i -> allotment.chargeAgain(checked.batch().entries(), i, checked.slot(i)));
            }
        }
        walker.wake();
        filing.then().run();
    }

    private static LaneMessage.Height place(BatchHeader header) {
        return new LaneMessage.Height(header.lane(), header.number());
    }
}
