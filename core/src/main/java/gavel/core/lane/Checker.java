package gavel.core.lane;

import gavel.core.Host;
import gavel.core.Self;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Checks the signatures in each batch that has become firm, behind the votes and across lanes to fill its jobs. */
final class Checker implements FirmLanes {
    private static final int ENTRIES_PER_JOB = 1024;

    private static final class Progress {
        final List<CheckedBatch> checked = new ArrayList<>();
        final Map<Integer, CheckedBatch> outOfOrder = new TreeMap<>();
        int started;
    }

    private final Self self;
    private final Replica replica;
    private final BooleanSupplier awaited;
    private final Consumer<CheckedBatch> onChecked;
    private final Runnable onChange;
    private final Map<LaneId, Progress> progress = new TreeMap<>();
    private int jobs;

    /** @param awaited whether bidding has ended, so that results wait on this work */
    Checker(Self self, Replica replica, BooleanSupplier awaited, Consumer<CheckedBatch> onChecked, Runnable onChange) {
        this.self = self;
        this.replica = replica;
        this.awaited = awaited;
        this.onChecked = onChecked;
        this.onChange = onChange;
    }

    /** Starts jobs for whatever is firm and unchecked. */
    void advance() {
        while (jobs < self.host().workers()) {
            List<StampedBatch> batches = take();
            if (batches.isEmpty()) {
                return;
            }
            jobs++;
            Host.Priority priority = awaited.getAsBoolean() ? Host.Priority.NORMAL : Host.Priority.BACKGROUND;
            self.host().work(priority, () -> CheckedBatch.check(batches), this::finish);
        }
    }

    /** Gives each lane's last batch the cut's stamp, which is earlier than its receipts' if the owner made two. */
    void restamp() {
        for (Lane lane : replica.lanes()) {
            List<CheckedBatch> checked = of(lane.id()).checked;
            if (!checked.isEmpty()) {
                checked.set(checked.size() - 1, stamped(checked.getLast()));
            }
        }
    }

    @Override
    public List<LaneId> lanes() {
        return replica.lanes().stream().map(Lane::id).toList();
    }

    @Override
    public List<CheckedBatch> firm(LaneId lane) {
        Progress known = progress.get(lane);
        return known == null ? List.of() : Collections.unmodifiableList(known.checked);
    }

    @Override
    public boolean complete(LaneId lane) {
        return replica.isCut()
                && firm(lane).size() == replica.find(lane).map(Lane::goal).orElse(0);
    }

    @Override
    public boolean complete() {
        return replica.isCut() && replica.lanes().stream().allMatch(lane -> complete(lane.id()));
    }

    private List<StampedBatch> take() {
        List<StampedBatch> batches = new ArrayList<>();
        int entries = 0;
        for (Lane lane : replica.lanes()) {
            Progress known = of(lane.id());
            while (entries < ENTRIES_PER_JOB) {
                Optional<StampedBatch> next = lane.firm(known.started + 1);
                if (next.isEmpty()) {
                    break;
                }
                known.started++;
                batches.add(next.get());
                entries += next.get().entries().count();
            }
        }
        return batches;
    }

    private void finish(List<CheckedBatch> batches) {
        jobs--;
        int entries = 0;
        for (CheckedBatch batch : batches) {
            Progress known = of(batch.batch().header().lane());
            known.outOfOrder.put(batch.batch().header().number(), batch);
            entries += batch.batch().entries().count();
            for (CheckedBatch next; (next = known.outOfOrder.remove(known.checked.size() + 1)) != null; ) {
                known.checked.add(stamped(next));
                onChecked.accept(next);
            }
        }
        // After a small job, what has arrived since is smaller still: it waits for the next tick to be worth a job.
        if (entries >= ENTRIES_PER_JOB || awaited.getAsBoolean()) {
            advance();
        }
        onChange.run();
    }

    private CheckedBatch stamped(CheckedBatch checked) {
        Lane lane = replica.lane(checked.batch().header().lane());
        int number = checked.batch().header().number();
        if (number > lane.goal()) {
            throw new IllegalStateException("the cut leaves out a batch that has a receipt");
        }
        // A higher tip may have come since, and replaced the certificate that gave this batch its stamp.
        StampedBatch current = lane.firm(number).orElse(checked.batch());
        return new CheckedBatch(current, checked.slots(), checked.wellSigned());
    }

    private Progress of(LaneId lane) {
        return progress.computeIfAbsent(lane, _ -> new Progress());
    }
}
