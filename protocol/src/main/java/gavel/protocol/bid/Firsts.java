package gavel.protocol.bid;

import static gavel.protocol.bid.IntRows.NONE;

import gavel.wire.Digest;
import java.util.function.IntFunction;

/** Finds the first of a job's entries that had some name. The names stay with the caller. */
final class Firsts {
    private static final int HASH = 0;
    private static final int ENTRY = 1;

    private final int places;
    private final IntFunction<Digest> names;
    private final long salt;
    private final IntRows cells;

    Firsts(int entries, IntFunction<Digest> names, long salt, PagedRows.Overflow overflow) {
        this.places = 2 * entries;
        this.names = names;
        this.salt = salt;
        this.cells = new IntRows(places, ENTRY + 1, overflow);
    }

    /** That is this entry itself, unless an earlier call had the same name. */
    int of(int entry, Digest name) {
        int hash = SlotTable.hash(name, salt) >>> 2;
        int place = hash % places;
        for (; cells.get(place, ENTRY) != NONE; place = (place + 1) % places) {
            if (cells.get(place, HASH) == hash
                    && names.apply(cells.get(place, ENTRY)).equals(name)) {
                return cells.get(place, ENTRY);
            }
        }
        cells.set(place, HASH, hash);
        cells.set(place, ENTRY, entry);
        return entry;
    }
}
