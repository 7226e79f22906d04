package gavel.core.admission;

import gavel.core.host.Self;
import gavel.core.lane.Held;
import gavel.core.message.LaneMessage;
import gavel.core.receipt.SlotIndex;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.StampedBatch;
import java.util.HashSet;
import java.util.Set;

/**
 * Enters checked batches' well-signed entries in the {@link SlotIndex} and the {@link DepositCounter}. Those of this
 * validator's earlier lanes also take its room again.
 */
public final class Bookkeeper {
    private final Self self;
    private final SlotIndex slots;
    private final DepositCounter counter;
    private final Allotment allotment;
    private final Set<LaneMessage.Height> heldAhead = new HashSet<>();

    public Bookkeeper(Self self, SlotIndex slots, DepositCounter counter, Allotment allotment) {
        this.self = self;
        this.slots = slots;
        this.counter = counter;
        this.allotment = allotment;
    }

    /** A firm batch. */
    public void file(CheckedBatch checked) {
        StampedBatch batch = checked.batch();
        LaneId lane = batch.header().lane();
        boolean fromEarlierBoot =
                lane.owner() == self.validator() && lane.boot() < self.boots().of(self.validator());
        heldAhead.remove(place(batch.header()));
        checked.wellSigned().stream().forEach(i -> {
            counter.count(checked.slot(i), batch.entries(), i);
            slots.place(checked.slot(i), batch.header(), i);
            if (fromEarlierBoot) {
                allotment.chargeAgain(batch.entries(), i);
            }
        });
    }

    /** Holds the deposits of a batch that is not firm. */
    public void hold(CheckedBatch checked) {
        heldAhead.add(place(checked.batch().header()));
        checked.wellSigned().stream().forEach(i -> {
            counter.hold(checked.slot(i), checked.batch().entries(), i);
            slots.placeAhead(checked.slot(i), checked.batch().header(), i);
        });
    }

    /** Frees what such a batch withdraws or replaces, once it is certain to be in the cut. */
    public void count(CheckedBatch checked) {
        checked.wellSigned().stream()
                .forEach(i -> counter.count(checked.slot(i), checked.batch().entries(), i));
    }

    /** Whether the book has the entries, if any, of a certified batch that has not been filed. */
    public boolean holdsAhead(Held batch) {
        return batch.header().count() == 0 || heldAhead.contains(place(batch.header()));
    }

    private static LaneMessage.Height place(BatchHeader header) {
        return new LaneMessage.Height(header.lane(), header.number());
    }
}
