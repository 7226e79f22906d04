package gavel.protocol.bid;

import static gavel.protocol.bid.IntRows.NONE;

import gavel.wire.Digest;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Finds the first of a job's entries that had some name. It keeps the names, since the entries are far from the cache. */
final class Firsts {
    // A name is a digest's first two words, in four columns.
    private static final int ENTRY = 4;

    private final int places;
    private final long salt;
    private final IntRows cells;

    Firsts(int entries, long salt, PagedRows.Overflow overflow) {
        this.places = 2 * entries;
        this.salt = salt;
        this.cells = new IntRows(places, ENTRY + 1, overflow);
    }

    /** Of the entries from this one on, which have these names. An entry is its own first, unless an earlier one had its name. */
    int[] of(int entry, int count, IntFunction<Digest> names) {
        int[] homes = new int[count];
        Arrays.setAll(homes, at -> (SlotTable.hash(names.apply(at), salt) >>> 2) % places);
        int[] firsts = cells.column(homes, ENTRY);
        Arrays.setAll(firsts, at -> of(entry + at, names.apply(at), homes[at]));
        return firsts;
    }

    private int of(int entry, Digest name, int home) {
        int place = home;
        for (; cells.get(place, ENTRY) != NONE; place = (place + 1) % places) {
            if (cells.getLong(place, 0) == name.w0() && cells.getLong(place, 2) == name.w1()) {
                return cells.get(place, ENTRY);
            }
        }
        cells.setLong(place, 0, name.w0());
        cells.setLong(place, 2, name.w1());
        cells.set(place, ENTRY, entry);
        return entry;
    }
}
