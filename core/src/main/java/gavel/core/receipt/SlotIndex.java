package gavel.core.receipt;

import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.LaneId;
import gavel.protocol.table.EntryTable;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Knows a certified batch for each of one auction's well-signed slots: from the table, and before that from what it is told. */
public final class SlotIndex {
    record Location(LaneId lane, int batch, int index) {
        Location(BatchHeader header, int index) {
            this(header.lane(), header.number(), index);
        }
    }

    private final EntryTable table;

    // Only until their slots are filed.
    private final Map<Digest, Location> certain = new HashMap<>();
    private final Map<Digest, Location> ahead = new HashMap<>();

    public SlotIndex(EntryTable table) {
        this.table = table;
    }

    /** Notes that the slot is in a batch that is certain to be in the cut. */
    public void place(Digest slot, BatchHeader header, int index) {
        note(certain, slot, header, index);
    }

    /** The same for a certified batch that is not firm. */
    public void placeAhead(Digest slot, BatchHeader header, int index) {
        note(ahead, slot, header, index);
    }

    /** The table has the slot now, with a good signature. */
    public void forget(Digest slot) {
        certain.remove(slot);
        ahead.remove(slot);
    }

    Optional<Location> locate(Digest slot) {
        int row = table.findWellSigned(slot);
        return row == EntryTable.NONE
                ? Optional.ofNullable(certain.get(slot))
                : Optional.of(new Location(table.header(row), table.index(row)));
    }

    Optional<Location> locateAhead(Digest slot) {
        return Optional.ofNullable(ahead.get(slot));
    }

    private void note(Map<Digest, Location> places, Digest slot, BatchHeader header, int index) {
        if (table.findWellSigned(slot) == EntryTable.NONE) {
            places.put(slot, new Location(header, index));
        }
    }
}
