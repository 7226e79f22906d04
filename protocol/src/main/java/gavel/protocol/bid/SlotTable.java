package gavel.protocol.bid;

import gavel.protocol.bid.PagedRows.Overflow;
import gavel.wire.Digest;
import java.util.Arrays;

/**
 * Numbers slots from 0 as they are first seen, with a few longs of the caller's beside each. It holds millions with no
 * object for each, and grows in small steps so that no single insertion stalls its thread.
 */
public final class SlotTable {
    public static final int ABSENT = -1;

    private static final int PART_BITS = 8;
    private static final int SLOT_WORDS = 4;

    private final long salt;
    private final PagedRows rows;

    /** Open addressing. A cell is the hash's low 32 bits over the slot's number plus one, or 0 if it is free. */
    private final long[][] parts = new long[1 << PART_BITS][4];

    private final int[] partSizes = new int[1 << PART_BITS];
    private int size;

    /** @param salt secret from bidders, who could otherwise grind slots that collide */
    public SlotTable(int columns, long salt) {
        this(columns, salt, Overflow.NONE);
    }

    public SlotTable(int columns, long salt, Overflow overflow) {

        this.salt = salt;
        this.rows = new PagedRows(SLOT_WORDS + columns, overflow);
    }

    public int size() {
        return size;
    }

    /** The slot's number, or {@link #ABSENT}. */
    public int find(Digest slot) {
        long hash = hash(slot, salt);
        long[] part = parts[partOf(hash)];
        return (int) part[probe(part, (int) hash, slot)] - 1;
    }

    /** The slot's number. It equals the earlier {@link #size()} if the slot is new, and then its columns are 0. */
    public int add(Digest slot) {
        return add(slot, size);
    }

    /** The same for a caller that does the numbering. A new slot gets {@code number}, which must be unused. */
    public int add(Digest slot, int number) {
        long hash = hash(slot, salt);
        int which = partOf(hash);
        long[] part = parts[which];
        int at = probe(part, (int) hash, slot);
        if (part[at] != 0) {
            return (int) part[at] - 1;
        }
        size++;
        rows.growTo(number);
        rows.set(number, 0, slot.w0());
        rows.set(number, 1, slot.w1());
        rows.set(number, 2, slot.w2());
        rows.set(number, 3, slot.w3());
        part[at] = hash << Integer.SIZE | (number + 1);
        parts[which] = withRoom(part, ++partSizes[which]);
        return number;
    }

    public Digest slot(int number) {
        return new Digest(rows.get(number, 0), rows.get(number, 1), rows.get(number, 2), rows.get(number, 3));
    }

    public long get(int number, int column) {
        return rows.get(number, SLOT_WORDS + column);
    }

    public void set(int number, int column, long value) {
        rows.set(number, SLOT_WORDS + column, value);
    }

    private int probe(long[] part, int hash, Digest slot) {
        for (int at = hash & (part.length - 1); ; at = (at + 1) & (part.length - 1)) {
            long cell = part[at];
            if (cell == 0
                    || ((int) (cell >>> Integer.SIZE) == hash
                            && slot((int) cell - 1).equals(slot))) {
                return at;
            }
        }
    }

    /**
     * These cells, which have their hash in the upper half, or twice as many if over seven eighths are used. A search
     * reads neighbouring cells and nothing else, so a full table costs little time, and a process has several for each entry.
     */
    public static long[] withRoom(long[] part, int used) {
        if (8L * used <= 7L * part.length) {
            return part;
        }
        long[] larger = new long[2 * part.length];
        Arrays.stream(part).filter(cell -> cell != 0).forEach(cell -> {
            int at = (int) (cell >>> Integer.SIZE) & (larger.length - 1);
            while (larger[at] != 0) {
                at = (at + 1) & (larger.length - 1);
            }
            larger[at] = cell;
        });
        return larger;
    }

    /** Every word counts, since a sender chooses all the bytes of some keys. */
    public static long hash(Digest slot, long salt) {
        return mix(mix(mix(mix(salt ^ slot.w0()) ^ slot.w1()) ^ slot.w2()) ^ slot.w3());
    }

    /** SplitMix64's finisher. */
    private static long mix(long word) {
        long once = (word ^ (word >>> 30)) * 0xBF58476D1CE4E5B9L;
        long twice = (once ^ (once >>> 27)) * 0x94D049BB133111EBL;
        return twice ^ (twice >>> 31);
    }

    private static int partOf(long hash) {
        return (int) (hash >>> (Long.SIZE - PART_BITS));
    }
}
