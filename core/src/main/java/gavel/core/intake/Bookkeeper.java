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
import gavel.protocol.bid.Cells;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.table.EntryTable;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Files checked batches in the {@link EntryTable}, and counts their well-signed entries in the {@link DepositCounter}. Those of this
 * validator's earlier lanes also take its room again.
 */
public final class Bookkeeper {
    private record Filing(List<CheckedBatch> batches, Runnable then) {}

    private final Self self;
    private final BookLock lock;
    private final EntryTable table;
    private final SlotIndex slots;
    private final DepositCounter counter;
    private final Allotment allotment;
    private final Walker walker;
    private final Set<LaneMessage.Height> heldAhead = new HashSet<>();

    /** A worker has the first. A second one would only wait for the lock. */
    private final Queue<Filing> waiting = new ArrayDeque<>();

    public Bookkeeper(
            Self self,
            BookLock lock,
            EntryTable table,
            SlotIndex slots,
            DepositCounter counter,
            Allotment allotment,
            Walker walker) {
        this.self = self;
        this.lock = lock;
        this.table = table;
        this.slots = slots;
        this.counter = counter;
        this.allotment = allotment;
        this.walker = walker;
    }

    /** Files firm batches, and runs {@code then} once they are in the book. A few entries are not worth a job. */
    public void file(List<CheckedBatch> batches, Runnable then) {
        Filing filing = new Filing(batches, then);
        if (waiting.isEmpty()
                && batches.stream().mapToInt(it -> it.batch().header().count()).sum()
                        < self.host().threshold(Threshold.SLICE)) {
            lock.takeForTheCore();
            enter(batches, Runnable::run);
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
        if (table.isClosed()) {
            return;
        }
        lock.takeForTheCore();
        heldAhead.add(place(checked.batch().header()));
        checked.wellSigned().stream().forEach(i -> {
            counter.hold(checked.slot(i), checked.batch().entries(), i);
            slots.placeAhead(checked.slot(i), checked.batch().header(), i);
        });
    }

    /** Frees what such a batch withdraws or replaces, once it is certain to be in the cut. */
    public void count(CheckedBatch checked) {
        if (table.isClosed()) {
            return;
        }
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
        enter(filing.batches(), lock::onWorker);
        return filing;
    }

    /** A few at a time, so that the core never waits more than about a twentieth of a millisecond for the lock. */
    private void enter(List<CheckedBatch> batches, Consumer<Runnable> underTheLock) {
        for (CheckedBatch batch : batches) {
            int count = batch.batch().header().count();
            for (int done = 0; done < count; done += Cells.AT_ONCE) {
                int from = done;
                int to = Math.min(count, from + Cells.AT_ONCE);
                underTheLock.accept(() -> {
                    table.file(batch, from, to);
                    counter.count(batch, from, to);
                });
            }
        }
    }

    private void finish(Filing filing) {
        for (CheckedBatch checked : filing.batches()) {
            LaneId lane = checked.batch().header().lane();
            if (heldAhead.remove(place(checked.batch().header())) || lane.owner() == self.validator()) {
                checked.wellSigned().stream().forEach(i -> slots.forget(checked.slot(i)));
            }
            if (lane.owner() == self.validator() && !self.hasOpened(lane)) {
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
