package gavel.protocol.legacy;

import gavel.protocol.bid.SlotTable;
import gavel.protocol.tally.Register;
import gavel.wire.Digest;

/**
 * For each bid that a key has changed, the change that stands so far. A whole shard may be changes, so it keeps only their
 * numbers, and reads the rest from the {@link Register}.
 */
final class LatestChanges {
    private final Register register;
    private final Changes changes;

    /** Open addressing, and at most half full. A cell is a change's number plus one, or 0 if it is free. */
    private final int[] cells;

    LatestChanges(Register register, int most) {
        this.register = register;
        this.changes = new Changes(register);
        this.cells = new int[2 * most + 1];
    }

    /** Of the changes by this one's key that name the same slot. It is {@link SlotTable#ABSENT} if none stands. */
    int beside(int change) {
        return cells[probe(change)] - 1;
    }

    /** The same of this key's changes that name this slot. */
    int naming(int key, Digest original) {
        return cells[probe(key, original)] - 1;
    }

    void put(int change) {
        cells[probe(change)] = change + 1;
    }

    private int probe(int change) {
        return probe(register.key(change), changes.original(change));
    }

    private int probe(int key, Digest original) {
        int at = Math.floorMod(SlotTable.hash(original, register.salt() + key), cells.length);
        while (cells[at] != 0
                && !(register.key(cells[at] - 1) == key
                        && changes.original(cells[at] - 1).equals(original))) {
            at = (at + 1) % cells.length;
        }
        return at;
    }
}
