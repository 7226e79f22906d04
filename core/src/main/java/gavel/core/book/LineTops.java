package gavel.core.book;

import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Numbers the {@link Book}'s lines, and packs what it knows of each into four longs. */
final class LineTops {
    /** In place of a deposit. */
    static final long WITHDRAWN = -1;

    /** In place of a number. */
    static final int NONE = SlotTable.ABSENT;

    /** @param slot its number, as is {@code set}, which is {@link #NONE} for an entry in no set */
    record Top(long revision, int slot, int set, long deposit) {}

    // The slot's number is split over what a revision and a deposit leave. All numbers are stored plus one.
    private static final int REVISION = 0;
    private static final int DEPOSIT = 1;
    private static final int SET_AND_STAGED = 2;
    /** The previous line of its key, and the previous one of its bucket. */
    private static final int CHAINS = 3;

    /** A key's lines on one lot share a bucket with some others, which costs less than a row for each key and lot. */
    private static final int BUCKETS = 1 << 14;

    private static final int LOW_BITS = Long.numberOfLeadingZeros(Revision.MOST);
    private static final int HIGH_BITS = 6;

    private final SlotTable table;
    private final long salt;
    private final int[] lastOfBucket = new int[BUCKETS];
    private final PagedRows lastOfKey;

    LineTops(long salt, PagedRows.Overflow overflow) {
        this.table = new SlotTable(CHAINS + 1, salt, overflow);
        this.salt = salt;
        this.lastOfKey = new PagedRows(1, overflow);
    }

    void prefetch(int from, int to, IntFunction<Digest> lines) {
        table.prefetch(from, to, lines);
    }

    int key(int line) {
        return (int) table.slot(line).w2();
    }

    int lot(int line) {
        return (int) table.slot(line).w3();
    }

    int size() {
        return table.size();
    }

    /** The line's number, or {@link #NONE}. */
    int find(int key, int lot, Line line) {
        return table.find(line.of(key, lot));
    }

    /** The line's number, which it gets now if it has none. */
    int add(int key, int lot, Line line) {
        int known = size();
        int number = table.add(line.of(key, lot));
        if (number == known) {
            int bucket = bucket(key, lot);
            lastOfKey.growTo(key);
            table.set(number, CHAINS, lastOfKey.get(key, 0) << Integer.SIZE | lastOfBucket[bucket]);
            lastOfKey.set(key, 0, number + 1L);
            lastOfBucket[bucket] = number + 1;
        }
        return number;
    }

    IntStream ofKey(int key) {
        lastOfKey.growTo(key);
        return IntStream.iterate(
                (int) lastOfKey.get(key, 0) - 1,
                line -> line != NONE,
                line -> (int) (table.get(line, CHAINS) >>> Integer.SIZE) - 1);
    }

    /** The key's lines on the lot, among others. */
    IntStream near(int key, int lot) {
        return IntStream.iterate(
                lastOfBucket[bucket(key, lot)] - 1, line -> line != NONE, line -> (int) table.get(line, CHAINS) - 1);
    }

    Optional<Top> top(int line) {
        if (line == NONE) {
            return Optional.empty();
        }
        long revision = table.get(line, REVISION);
        long deposit = table.get(line, DEPOSIT);
        int slot = (low(deposit, HIGH_BITS) << LOW_BITS | low(revision, LOW_BITS)) - 1;
        return slot == NONE
                ? Optional.empty()
                : Optional.of(new Top(revision >>> LOW_BITS, slot, set(line), deposit >> HIGH_BITS));
    }

    void setTop(int line, Top top) {
        table.set(line, REVISION, top.revision() << LOW_BITS | low(top.slot() + 1L, LOW_BITS));
        table.set(line, DEPOSIT, top.deposit() << HIGH_BITS | (top.slot() + 1L) >> LOW_BITS);
        setNumbers(line, top.set(), staged(line));
    }

    /** The greatest member of {@link StagedSets} that would override the top, or {@link #NONE}. */
    int staged(int line) {
        return (int) table.get(line, SET_AND_STAGED) - 1;
    }

    void setStaged(int line, int member) {
        setNumbers(line, set(line), member);
    }

    private int bucket(int key, int lot) {
        return (int) SlotTable.hash(new Digest(key, lot, 0, 0), salt) & (BUCKETS - 1);
    }

    private int set(int line) {
        return (int) (table.get(line, SET_AND_STAGED) >>> Integer.SIZE) - 1;
    }

    private void setNumbers(int line, int set, int staged) {
        table.set(line, SET_AND_STAGED, (set + 1L) << Integer.SIZE | (staged + 1));
    }

    private static int low(long word, int bits) {
        return (int) word & ((1 << bits) - 1);
    }
}
