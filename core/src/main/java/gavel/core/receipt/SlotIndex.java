package gavel.core.receipt;

import java.util.function.IntFunction;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Numbers one auction's well-signed slots, and knows a certified batch that has each. */
public final class SlotIndex {
    record Location(LaneId lane, int batch, int index) {}

    /** A position in {@link #batches}, plus one, over the entry's index; negated while that batch is not firm, or else 0. */
    private static final int LOCATION = 0;

    private final SlotTable slots;
    private final List<BatchHeader> batches = new ArrayList<>();

    /** @param salt secret from bidders */
    public SlotIndex(long salt, PagedRows.Overflow overflow) {
        this.slots = new SlotTable(LOCATION + 1, salt, overflow);
    }

    /** The slot's number, which it gets now if it has none. */
    public int add(Digest slot) {
        return slots.add(slot);
    }

    /** The slot's number, or {@link SlotTable#ABSENT}. */
    public int find(Digest slot) {
        return slots.find(slot);
    }

    public void prefetch(int from, int to, IntFunction<Digest> coming) { slots.prefetch(from, to, coming); }

public Digest slot(int number) {
        return slots.slot(number);
    }

    /** Notes that the slot is in a batch that is certain to be in the cut. */
    public void place(Digest slot, BatchHeader header, int index) {
        place(slot, header, index, 1);
    }

    /** The same for a certified batch that is not firm. */
    public void placeAhead(Digest slot, BatchHeader header, int index) {
        place(slot, header, index, -1);
    }

    Optional<Location> locate(Digest slot) {
        return locate(slot, 1);
    }

    Optional<Location> locateAhead(Digest slot) {
        return locate(slot, -1);
    }

    private void place(Digest slot, BatchHeader header, int index, int sign) {
        int number = slots.add(slot);
        if (slots.get(number, LOCATION) <= 0) {
            if (batches.isEmpty() || !isSameBatch(batches.getLast(), header)) {
                batches.add(header);
            }
            slots.set(number, LOCATION, sign * ((long) batches.size() << Integer.SIZE | index));
        }
    }

    private Optional<Location> locate(Digest slot, int sign) {
        int number = slots.find(slot);
        long location = number == SlotTable.ABSENT ? 0 : sign * slots.get(number, LOCATION);
        if (location <= 0) {
            return Optional.empty();
        }
        BatchHeader header = batches.get((int) (location >>> Integer.SIZE) - 1);
        return Optional.of(new Location(header.lane(), header.number(), (int) location));
    }

    private static boolean isSameBatch(BatchHeader one, BatchHeader other) {
        return one.number() == other.number() && one.lane().equals(other.lane());
    }
}
