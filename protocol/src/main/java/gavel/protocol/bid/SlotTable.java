package gavel.protocol.bid;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.PagedRows.Overflow;
import gavel.wire.Digest;
import java.util.function.IntFunction;

/**
 * Numbers slots from 0 as they are first seen, with a few longs of the caller's beside each. It holds millions with no
 * object for each, and grows in small steps so that no single insertion stalls its thread.
 */
public final class SlotTable {
    public static final int ABSENT = Cells.ABSENT;

    private static final int SLOT_WORDS = 4;

    private final long salt;
    private final PagedRows rows;

    private final Cells cells;
    private int size;

    @SuppressWarnings("UnusedVariable") // As in Cells.
    private long prefetched;

    /** @param salt secret from bidders, who could otherwise grind slots that collide */
    public SlotTable(int columns, long salt) {
        this(columns, salt, Overflow.NONE);
    }

    public SlotTable(int columns, long salt, Overflow overflow) {

        this.salt = salt;
        this.rows = new PagedRows(SLOT_WORDS + columns, overflow);
        this.cells = new Cells(overflow);
    }

    public int size() {
        return size;
    }

    /** The slot's number, or {@link #ABSENT}. */
    public int find(Digest slot) {
        return find(slot, hash(slot, salt));
    }

    /** The slot's number. It equals the earlier {@link #size()} if the slot is new, and then its columns are 0. */
    public int add(Digest slot) {
        return add(slot, hash(slot, salt));
    }

    /** The same for up to {@link Cells#AT_ONCE} slots, which costs far less than one by one. */
    public int[] addAll(Digest[] slots) {
        int[] hashes = new int[slots.length];
        for (int i = 0; i < slots.length; i++) {
            hashes[i] = hash(slots[i], salt);
        }
        int[] numbers = likely(hashes);
        for (int i = 0; i < slots.length; i++) {
            if (numbers[i] == ABSENT || !has(numbers[i], slots[i])) {
                numbers[i] = add(slots[i], hashes[i]);
            }
        }
        return numbers;
    }

    /** Gives the slot a further number, which no search finds. */
    public int addUnlisted(Digest slot) {
        rows.growTo(size);
        rows.set(size, 0, slot.w0());
        rows.set(size, 1, slot.w1());
        rows.set(size, 2, slot.w2());
        rows.set(size, 3, slot.w3());
        return size++;
    }

    /** See {@link Cells#prefetch}. It also fetches the rows of those that it has. */
    public void prefetch(int from, int to, IntFunction<Digest> slots) {
        var _ = likely(hashes(from, to, slots, salt));
    }

    /** The rows with these numbers, of which some may be {@link #ABSENT}. One of four or eight words lies in one cache line. */
    public void prefetch(int[] numbers, int from, int to) {
        long sum = 0;
        for (int at = from; at < to; at++) {
            sum += numbers[at] == ABSENT ? 0 : rows.get(numbers[at], 0);
        }
        keep(sum);
    }

    /** Stops the compiler from dropping the reads that went into the sum. A write each time would take this object out of other threads' caches. */
    public void keep(long sum) {
        if (sum == salt) {
            prefetched = sum;
        }
    }

    /** For a table of keys. */
    public void prefetchKeys(Entries entries, int from, int to) {
        prefetch(from, to, i -> words(entries.key(i)));
    }

    public Digest slot(int number) {
        return rows.digest(number);
    }

    public long get(int number, int column) {
        return rows.get(number, SLOT_WORDS + column);
    }

    public void set(int number, int column, long value) {
        rows.set(number, SLOT_WORDS + column, value);
    }

    private int add(Digest slot, int hash) {
        int known = find(slot, hash);
        if (known != ABSENT) {
            return known;
        }
        cells.add(hash, size);
        return addUnlisted(slot);
    }

    /** The first number with each hash. It brings their cells and their rows into the cache. */
    private int[] likely(int[] hashes) {
        cells.prefetch(hashes);
        int[] numbers = new int[hashes.length];
        for (int i = 0; i < hashes.length; i++) {
            numbers[i] = cells.find(hashes[i], _ -> true);
        }
        prefetch(numbers, 0, numbers.length);
        return numbers;
    }

    private int find(Digest slot, int hash) {
        return cells.find(hash, number -> has(number, slot));
    }

    private boolean has(int number, Digest slot) {
        Digest its = slot(number);
        return ((its.w0() ^ slot.w0()) | (its.w1() ^ slot.w1()) | (its.w2() ^ slot.w2()) | (its.w3() ^ slot.w3())) == 0;
    }

    /** A key in the place of a slot. */
    public static Digest words(VerifyingKey key) {
        return new Digest(key.w0(), key.w1(), key.w2(), key.w3());
    }

    /** Of the slots with these indexes. */
    public static int[] hashes(int from, int to, IntFunction<Digest> slots, long salt) {
        int[] hashes = new int[to - from];
        for (int i = from; i < to; i++) {
            hashes[i - from] = hash(slots.apply(i), salt);
        }
        return hashes;
    }

    /** Every word counts, since a sender chooses all the bytes of some keys. */
    public static int hash(Digest slot, long salt) {
        return (int) mix(mix(mix(mix(salt ^ slot.w0()) ^ slot.w1()) ^ slot.w2()) ^ slot.w3());
    }

    /** SplitMix64's finisher. */
    private static long mix(long word) {
        long once = (word ^ (word >>> 30)) * 0xBF58476D1CE4E5B9L;
        long twice = (once ^ (once >>> 27)) * 0x94D049BB133111EBL;
        return twice ^ (twice >>> 31);
    }
}
