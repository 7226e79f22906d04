package gavel.protocol.table;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Cells;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.table.FiledBatches.Filed;
import gavel.wire.Digest;
import java.util.stream.IntStream;

/**
 * One auction's entries in one shard. Each position of a filed batch has a <i>row</i>, and each key, line and set has a number
 * from 0 up. This is the only place where they are looked up, so the rules need nothing but arrays by those numbers.
 *
 * <p>A slot goes by its first row, and its later positions are <i>copies</i>. An entry can get its row {@linkplain #addAhead ahead}
 * of its batch, for a process's own book. Such a row is in no batch and in no key's chain until the slot is filed.
 *
 * <p>One thread at a time may add and search. What a filed row says never changes, and any thread that has been handed its batch may
 * read it meanwhile, with its key's and its set's.
 */
public final class EntryTable {
    /** In place of any number. */
    public static final int NONE = SlotTable.ABSENT;

    /** In place of a commit's lot. */
    public static final int NO_LOT = Character.MAX_VALUE + 1;

    // With its slot, these columns of a row are all that a page needs, and fill one cache line.
    private static final int DEPOSIT = 0;
    private static final int KEY_LOT_AND_FLAGS = 1;
    private static final int BATCH_AND_INDEX = 2;
    private static final int SET_AND_PLACE = 3;

    // Its details. A set has its members' revision, so each keeps its mark there. A tied change keeps its place among
    // the ties.
    private static final int REVISION = 0;
    private static final int LINE_AND_TWIN = 1;
    private static final int LABEL_AND_PREVIOUS = 2;
    private static final long LABEL = -1L << Integer.SIZE;

    // A tied change's columns.
    private static final int TIED_REVISION = 0;
    private static final int SEEN = 1;
    private static final int MARK = 2;

    private static final int FLAG_BITS = 12;
    private static final int DESCRIBED = 1;
    private static final int WITHDRAWAL = 1 << 1;
    private static final int SWEEP = 1 << 2;
    private static final int PLAIN = 1 << 3;
    private static final int MEMBER = 1 << 4;
    private static final int FILED = 1 << 5;
    private static final int WELL_SIGNED = 1 << 6;
    private static final int COPY = 1 << 7;
    private static final int TIED = 1 << 8;

    // A key's columns. Two more make its row a cache line.
    private static final int LAST_ROW = 0;
    private static final int TOTAL_DEPOSITS = 1;
    private static final int KEY_COLUMNS = 4;

    /** Above any account's funds, and far from overflow. */
    private static final long MOST_CENTS = Long.MAX_VALUE / 4;

    private static final int[] NO_ROWS = {};

    private final long salt;
    private final SlotTable rows;
    private final PagedRows details;
    private final PagedRows ties;
    private final SlotTable keys;
    private final SlotTable lines;
    private final SlotTable sets;
    private final FiledBatches batches = new FiledBatches();
    private final PagedRows.Overflow overflow;
    private int tieCount;
    private boolean isWhole;

    /** @param salt secret from bidders. It changes no outcome */
    public EntryTable(long salt, PagedRows.Overflow overflow) {
        this.salt = salt;
        this.overflow = overflow;
        this.rows = new SlotTable(SET_AND_PLACE + 1, salt, overflow);
        this.details = new PagedRows(LABEL_AND_PREVIOUS + 1, overflow);
        this.ties = new PagedRows(MARK + 1, overflow);
        this.keys = new SlotTable(KEY_COLUMNS, salt, overflow);
        this.lines = new SlotTable(0, salt, overflow);
        this.sets = new SlotTable(0, salt, overflow);
    }

    /** Files a batch that is certain to be in the cut, unless it is filed already. Batches may come in any order. */
    public void file(CheckedBatch checked) {
        BatchHeader header = checked.batch().header();
        if (!batches.has(header)) {
            for (int from = 0; from < header.count(); from += Cells.AT_ONCE) {
                file(checked, from, Math.min(header.count(), from + Cells.AT_ONCE));
            }
        }
    }

    /** Files the next few entries of such a batch. Each kind of search has a loop of its own, so that its waits for memory overlap. */
    public void file(CheckedBatch checked, int from, int to) {
        requireOpen();
        Filed batch = from == 0
                ? begin(checked.batch().header())
                : batches.get(checked.batch().header());
        Entries entries = checked.batch().entries();
        byte[] slots = checked.slots();
        Digest[] itsSlots = new Digest[to - from];
        Digest[] names = new Digest[to - from];
        for (int i = 0; i < names.length; i++) {
            itsSlots[i] = Digest.read(slots, (from + i) * Digest.SIZE);
            names[i] = SlotTable.words(entries.key(from + i));
        }
        int[] itsKeys = keys.addAll(names);
        for (int i = 0; i < names.length; i++) {
            names[i] = lineName(itsKeys[i], itsSlots[i], entries, from + i);
        }
        int[] itsLines = lines.addAll(names);
        int[] firsts = rows.addAll(itsSlots);
        for (int i = 0; i < names.length; i++) {
            int row = has(firsts[i], FILED) ? rows.addUnlisted(itsSlots[i]) : firsts[i];
            describe(row, itsKeys[i], itsLines[i], entries, from + i);
            place(row, firsts[i], batch, from + i, checked.wellSigned().get(from + i));
        }
    }

    /** The row of a well-signed entry's slot, which it gets now if it has none. */
    public int addAhead(Digest slot, Entries entries, int index) {
        requireOpen();
        int row = rows.add(slot);
        if (!has(row, DESCRIBED)) {
            int key = addKey(entries.key(index));
            describe(row, key, lines.add(lineName(key, slot, entries, index)), entries, index);
        }
        return row;
    }

    /** The key's number, which it gets now if it has none. */
    public int addKey(VerifyingKey key) {
        requireOpen();
        return keys.add(SlotTable.words(key));
    }

    /** It has the whole cut. Nothing is added any more, so any thread may search. */
    public void close() {
        isWhole = true;
    }

    public boolean isClosed() {
        return isWhole;
    }

    public long salt() {
        return salt;
    }

    /** The slot's first row, filed or not, or {@link #NONE}. */
    public int find(Digest slot) {
        return rows.find(slot);
    }

    /** The first row at which the slot was filed with a good signature, or {@link #NONE}. */
    public int findWellSigned(Digest slot) {
        int row = rows.find(slot);
        return row == NONE ? NONE : twin(row);
    }

    public int findKey(VerifyingKey key) {
        return keys.find(SlotTable.words(key));
    }

    public int findLine(int key, Digest slot, Entries entries, int index) {
        return lines.find(lineName(key, slot, entries, index));
    }

    public int findSet(int key, long revision, long tag) {
        return sets.find(new Digest(key, revision, tag, 0));
    }

    public int keyCount() {
        return keys.size();
    }

    public int setCount() {
        return sets.size();
    }

    /** The key's filed rows, the latest first. To begin is a search. */
    public IntStream rowsOfKey(int key) {
        return IntStream.iterate((int) keys.get(key, LAST_ROW) - 1, row -> row != NONE, row ->
                (int) details.get(row, LABEL_AND_PREVIOUS));
    }

    /** Of all the key's filed slots, whether or not they count. This too is a search. */
    public long totalDepositsCents(int key) {
        return keys.get(key, TOTAL_DEPOSITS);
    }

    /** The rows of a filed batch's entries, by index. Never change them. */
    public int[] rows(BatchHeader header) {
        return header.count() == 0 ? NO_ROWS : batches.get(header).rows();
    }

    /** Brings what a page needs of these rows into the cache. See {@link Cells#prefetch}. */
    public void prefetch(int[] some, int from, int to) {
        rows.prefetch(some, from, to);
    }

    /** The same for all that the rules read of them. Some may be {@link #NONE}. */
    public void prefetchWhole(int[] some) {
        rows.prefetch(some, 0, some.length);
        long sum = 0;
        for (int row : some) {
            sum += row == NONE ? 0 : details.get(row, REVISION);
        }
        rows.keep(sum);
    }

    public Digest slot(int row) {
        return rows.slot(row);
    }

    public int key(int row) {
        return (int) (rows.get(row, KEY_LOT_AND_FLAGS) >>> Integer.SIZE);
    }

    /** Or {@link #NO_LOT}. */
    public int lot(int row) {
        return (int) rows.get(row, KEY_LOT_AND_FLAGS) >>> FLAG_BITS;
    }

    /** Its number. A commit's means nothing. */
    public int line(int row) {
        return high(details.get(row, LINE_AND_TWIN));
    }

    /** The number of a member's or a commit's set, and otherwise {@link #NONE}. */
    public int set(int row) {
        return high(rows.get(row, SET_AND_PLACE));
    }

    /** A member's index, a commit's count of members, and otherwise 0. */
    public int placeInSet(int row) {
        return (int) rows.get(row, SET_AND_PLACE);
    }

    public long depositCents(int row) {
        return rows.get(row, DEPOSIT);
    }

    public long revision(int row) {
        // A set's row is more likely to be in the cache.
        int set = set(row);
        if (set != NONE) {
            return sets.slot(set).w1();
        }
        return isTied(row) ? tie(row, TIED_REVISION) : details.get(row, REVISION);
    }

    /** All of a member's or a tied change's, and the first half of another's, which is all that a rule reads. */
    public long mark(int row) {
        if (isTied(row)) {
            return tie(row, MARK);
        }
        return isMember(row) ? details.get(row, REVISION) : details.get(row, LABEL_AND_PREVIOUS) & LABEL;
    }

    /** A conditional change's is that of a line. */
    public Scope scope(int row) {
        return isTied(row) ? new Scope.Tied(tie(row, SEEN)) : isSweep(row) ? Scope.SWEEP : Scope.LINE;
    }

    public boolean isTied(int row) {
        return has(row, TIED);
    }

    public long tag(int row) {
        int set = set(row);
        return set == NONE ? Entries.NO_TAG : sets.slot(set).w2();
    }

    public boolean isWithdrawal(int row) {
        return has(row, WITHDRAWAL);
    }

    public boolean isSweep(int row) {
        return has(row, SWEEP);
    }

    public boolean isPlain(int row) {
        return has(row, PLAIN);
    }

    public boolean isMember(int row) {
        return has(row, MEMBER);
    }

    public boolean isCommit(int row) {
        return lot(row) == NO_LOT;
    }

    public boolean isFiled(int row) {
        return has(row, FILED);
    }

    /** Of the entry at this very position. */
    public boolean isWellSigned(int row) {
        return has(row, WELL_SIGNED);
    }

    /** The first row of a filed row's slot. */
    public int original(int row) {
        return has(row, COPY) ? twin(row) : row;
    }

    /** The serial number of a filed row's batch. Those with entries are numbered from 0 as they are filed. */
    public int batch(int row) {
        return high(rows.get(row, BATCH_AND_INDEX));
    }

    public BatchHeader header(int row) {
        return batches.get(batch(row)).header();
    }

    /** Its place in that batch. */
    public int index(int row) {
        return low(rows.get(row, BATCH_AND_INDEX));
    }

    public Precedence precedence(int row) {
        return new Precedence(revision(row), tag(row), isWithdrawal(row), slot(row));
    }

    /** See {@link Precedence#date}. */
    public Precedence date(int row) {
        return new Precedence(revision(row), tag(row), false, Digest.ZERO);
    }

    /** By their {@link Precedence}. */
    public boolean overrides(int row, int other) {
        long revision = revision(row);
        long otherRevision = revision(other);
        return revision != otherRevision
                ? revision > otherRevision
                : precedence(row).overrides(precedence(other));
    }

    public VerifyingKey keyWithNumber(int key) {
        Digest words = keys.slot(key);
        return new VerifyingKey(words.w0(), words.w1(), words.w2(), words.w3());
    }

    public Line lineWithNumber(int line) {
        return Line.startOf(lines.slot(line));
    }

    public int keyOfLine(int line) {
        return (int) lines.slot(line).w2();
    }

    public int lotOfLine(int line) {
        return (int) lines.slot(line).w3();
    }

    public int keyOfSet(int set) {
        return (int) sets.slot(set).w0();
    }

    private Filed begin(BatchHeader header) {
        overflow.count((long) header.count() * Integer.BYTES);
        return batches.add(header);
    }

    private void describe(int row, int key, int line, Entries entries, int index) {
        long revision = entries.revision(index);
        long tag = entries.tag(index);
        int lot = lot(entries, index);
        Scope scope = entries.scope(index);
        int flags = DESCRIBED
                | (entries.isWithdrawal(index) ? WITHDRAWAL : 0)
                | (scope.equals(Scope.SWEEP) ? SWEEP : 0)
                | (scope instanceof Scope.Tied ? TIED : 0)
                | (entries.isPlain(index) ? PLAIN : 0)
                | (tag != Entries.NO_TAG && lot != NO_LOT ? MEMBER : 0);
        int set = tag == Entries.NO_TAG ? NONE : sets.add(new Digest(key, revision, tag, 0));
        rows.set(row, DEPOSIT, entries.depositCents(index));
        rows.set(row, KEY_LOT_AND_FLAGS, (long) key << Integer.SIZE | (long) lot << FLAG_BITS | flags);
        rows.set(row, SET_AND_PLACE, set == NONE ? 0 : (set + 1L) << Integer.SIZE | entries.memberIndex(index));
        details.growTo(row);
        if (scope instanceof Scope.Tied(long seen)) {
            ties.growTo(tieCount);
            ties.set(tieCount, TIED_REVISION, revision);
            ties.set(tieCount, SEEN, seen);
            ties.set(tieCount, MARK, entries.mark(index));
            details.set(row, REVISION, tieCount++);
        } else {
            details.set(row, REVISION, set == NONE ? revision : entries.mark(index));
        }
        details.set(row, LINE_AND_TWIN, pair(line, NONE));
        details.set(row, LABEL_AND_PREVIOUS, entries.isOld() ? Entries.NO_MARK : entries.mark(index));
    }

    /** A copy's twin is its slot's first row, and that one's is the first with a good signature. */
    private void place(int row, int first, Filed batch, int index, boolean isWellSigned) {
        int key = key(row);
        int flags = FILED | (isWellSigned ? WELL_SIGNED : 0) | (row == first ? 0 : COPY);
        batch.rows()[index] = row;
        rows.set(row, KEY_LOT_AND_FLAGS, rows.get(row, KEY_LOT_AND_FLAGS) | flags);
        rows.set(row, BATCH_AND_INDEX, pair(batch.serial(), index));
        details.set(
                row,
                LABEL_AND_PREVIOUS,
                (details.get(row, LABEL_AND_PREVIOUS) & LABEL) | ((keys.get(key, LAST_ROW) - 1) & ~LABEL));
        keys.set(key, LAST_ROW, row + 1L);
        if (row == first) {
            keys.set(key, TOTAL_DEPOSITS, Math.min(MOST_CENTS, totalDepositsCents(key) + depositCents(row)));
        } else {
            details.set(row, LINE_AND_TWIN, pair(line(row), first));
        }
        if (isWellSigned && twin(first) == NONE) {
            details.set(first, LINE_AND_TWIN, pair(line(first), row));
        }
    }

    private long tie(int row, int column) {
        return ties.get((int) details.get(row, REVISION), column);
    }

    private int twin(int row) {
        return low(details.get(row, LINE_AND_TWIN));
    }

    private void requireOpen() {
        if (isWhole) {
            throw new IllegalStateException("the table has the whole cut already");
        }
    }

    private boolean has(int row, int flag) {
        return (rows.get(row, KEY_LOT_AND_FLAGS) & flag) != 0;
    }

    private static Digest lineName(int key, Digest slot, Entries entries, int index) {
        return entries.line(index, slot).of(key, lot(entries, index));
    }

    private static int lot(Entries entries, int index) {
        return entries.isCommit(index) ? NO_LOT : entries.lot(index);
    }

    /** Each is stored plus one, so a new row has {@link #NONE} in both. */
    private static long pair(int high, int low) {
        return (high + 1L) << Integer.SIZE | (low + 1);
    }

    private static int high(long pair) {
        return (int) (pair >>> Integer.SIZE) - 1;
    }

    private static int low(long pair) {
        return (int) pair - 1;
    }
}
