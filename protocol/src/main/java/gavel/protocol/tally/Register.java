package gavel.protocol.tally;

import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.bid.Cells;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.legacy.OldLayout;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One shard's slots, each with a number and all that its row needs, grouped by lot, by key and by line. Nothing here depends on
 * funds or on the order of filing, so it is done during bidding. A slot is the hash of its entry's header, so all its
 * copies have one lot, key and deposit. For one thread at a time.
 */
public final class Register {
    // A slot's columns.
    private static final int DEPOSIT = Copies.COLUMNS;
    private static final int REVISION = DEPOSIT + 1;
    private static final int PREVIOUS_AND_KEY = REVISION + 1;
    private static final int LINE_HIGH = PREVIOUS_AND_KEY + 1;
    private static final int LINE_LOW = LINE_HIGH + 1;
    private static final int MARK = LINE_LOW + 1;

    // A key's columns. Its slots are a chain back from the latest, by their numbers plus one.
    private static final int TOTAL_DEPOSITS = 0;
    private static final int LATEST = 1;

    /** Above any account's funds, and far from overflow. */
    private static final long MOST_CENTS = Long.MAX_VALUE / 4;

    /** A lot takes its numbers in blocks, so that its rows lie together in memory. */
    private static final int LARGEST_BLOCK = 32;

    /** Each lot may leave most of a block unused, so the blocks of many lots are smaller. */
    private static final int MOST_UNUSED = 1 << 16;

    private final long salt;
    private final int block;
    private final SlotTable slots;
    private final SlotTable keyNumbers;
    private final Copies copies;
    private final Sets sets;
    private final Scopes scopes;
    private final Lines lines;

    /** By lane and batch number. Only the rules of earlier releases read these, which may be on disk. */
    private final List<List<BatchBody>> entriesByLane = new ArrayList<>();

    private final BitSet withdrawals = new BitSet();
    private final BitSet retired = new BitSet();

    private final int[] rows;
    private final int[][] blocksByLot;
    private int[] lotsByBlock = {};
    private int blocks;

    /** @param salt secret from bidders. It changes no outcome. */
    public Register(int lots, long salt) {
        this(lots, salt, PagedRows.Overflow.NONE);
    }

    public Register(int lots, long salt, PagedRows.Overflow overflow) {
        this.salt = salt;
        this.block = Math.clamp(MOST_UNUSED / Math.max(1, lots), 1, LARGEST_BLOCK);
        // Commits are filed as one more lot, which has no pages.
        this.rows = new int[lots + 1];
        this.blocksByLot = new int[lots + 1][0];
        this.slots = new SlotTable(MARK + 1, salt, overflow);
        this.keyNumbers = new SlotTable(LATEST + 1, salt, overflow);
        this.copies = new Copies(slots);
        this.sets = new Sets(this, salt, overflow);
        this.scopes = new Scopes(this, overflow);
        this.lines = new Lines(this, overflow);
    }

    /** Files batches, in any order. One that is filed already is passed over, unless its stamp is now an earlier one. */
    public Register add(List<CheckedBatch> batches) {
        List<CheckedBatch> fresh = new ArrayList<>();
        for (CheckedBatch checked : batches) {
            if (checked.batch().header().count() > 0 && copies.see(checked.batch())) {
                fresh.add(checked);
            }
        }
        // The nearer a lot's numbers are to rank order, the less is left to sort after the close.
        fresh.sort(Comparator.<CheckedBatch>comparingLong(
                        checked -> checked.batch().stampNs())
                .thenComparing(checked -> checked.batch().header().lane()));
        fresh.forEach(this::file);
        sets.checkEarly();
        return this;
    }

    Copies copies() {
        return copies;
    }

    Sets sets() {
        return sets;
    }

    Scopes scopes() {
        return scopes;
    }

    Lines lines() {
        return lines;
    }

    /** Every slot's number is below this. */
    public int numbers() {
        return blocks * block;
    }

    /** How many slots the lot has. */
    int rows(int lot) {
        return rows[lot];
    }

    int lots() {
        return rows.length - 1;
    }

    /** Writes the lot's slots in the order of their filing. */
    void slotsOfLot(int lot, int[] into, int from) {
        for (int row = 0; row < rows[lot]; row++) {
            into[from + row] = numberOf(lot, row);
        }
    }

    /** Every slot, lot by lot. */
    public IntStream slots() {
        return IntStream.range(0, lots()).flatMap(this::slots);
    }

    /** In the order of their filing. The lot after the last has the commits. */
    IntStream slots(int lot) {
        return IntStream.range(0, rows[lot]).map(row -> numberOf(lot, row));
    }

    /** In the order of their filing. */
    public int[] slotsOfKey(int key) {
        int[] latestFirst = IntStream.iterate(
                        (int) keyNumbers.get(key, LATEST) - 1,
                        slot -> slot >= 0,
                        slot -> (int) (slots.get(slot, PREVIOUS_AND_KEY) >>> Integer.SIZE) - 1)
                .toArray();
        int[] filed = new int[latestFirst.length];
        Arrays.setAll(filed, i -> latestFirst[filed.length - 1 - i]);
        return filed;
    }

    /** The deposits of all the key's slots, whether or not they count. */
    public long totalDepositsCents(int key) {
        return keyNumbers.get(key, TOTAL_DEPOSITS);
    }

    /** Every key's number is below this. */
    public int keyCount() {
        return keyNumbers.size();
    }

    VerifyingKey keyWithNumber(int key) {
        Digest words = keyNumbers.slot(key);
        return new VerifyingKey(words.w0(), words.w1(), words.w2(), words.w3());
    }

    public long salt() {
        return salt;
    }

    /** The slot's number, or {@link SlotTable#ABSENT}. */
    public int find(Digest slot) {
        return slots.find(slot);
    }

    public Digest slot(int number) {
        return slots.slot(number);
    }

    int lot(int number) {
        return lotsByBlock[number / block];
    }

    public int key(int number) {
        return (int) slots.get(number, PREVIOUS_AND_KEY);
    }

    public long depositCents(int number) {
        return slots.get(number, DEPOSIT);
    }

    public long revision(int number) {
        return slots.get(number, REVISION);
    }

    long mark(int number) {
        return slots.get(number, MARK);
    }

    public boolean isWithdrawal(int number) {
        return withdrawals.get(number);
    }

    IntStream withdrawals() {
        return withdrawals.stream();
    }

    /** See {@link OldLayout#isIrregular}. */
    public boolean isRetired(int number) {
        return retired.get(number);
    }

    /** In the order of their numbers. */
    public IntStream retired() {
        return retired.stream();
    }

    Line line(int number) {
        return new Line(slots.get(number, LINE_HIGH), slots.get(number, LINE_LOW));
    }

    Precedence precedence(int number) {
        return new Precedence(revision(number), sets.tag(number), isWithdrawal(number), slot(number));
    }

    /** See {@link Cells#prefetch}. */
    void prefetch(int[] numbers) {
        slots.prefetch(numbers);
    }

    /** A batch that has the slot's entry, at {@link #index}. */
    public Entries entries(int number) {
        Copies.Copy copy = copies.get(number);
        return entriesByLane.get(copy.lane()).get(copy.batch()).entries();
    }

    public int index(int number) {
        return copies.get(number).index();
    }

    /** Once the cut is whole. A member of a complete set ranks as its set does, and then by its index. */
    public boolean ranksBefore(int number, int other) {
        int from = sets.ranksFrom(number);
        int otherFrom = sets.ranksFrom(other);
        return from == otherFrom ? sets.index(number) < sets.index(other) : copies.ranksBefore(from, otherFrom);
    }

    public void sortByRank(int[] numbers) {
        IntSort.sort(numbers, 0, numbers.length, this::ranksBefore);
    }

    private int numberOf(int lot, int row) {
        return blocksByLot[lot][row / block] * block + row % block;
    }

    private void file(CheckedBatch checked) {
        Entries entries = checked.batch().entries();
        int lane = copies.number(checked.batch().header().lane());
        keep(lane, checked.batch().header().number(), checked.batch().body());
        for (int index = 0; index < entries.count(); index++) {

            if (index % Cells.AT_ONCE == 0) {
                prefetch(checked, index, Math.min(entries.count(), index + Cells.AT_ONCE));
            }
            int lot = entries.isCommit(index) ? lots() : entries.lot(index);
            int unused = rows[lot] % block == 0 ? numbers() : numberOf(lot, rows[lot]);
            Digest slot = checked.slot(index);
            int number = slots.add(slot, unused);
            Copies.Copy copy = new Copies.Copy(checked.batch(), lane, index);
            boolean verified = checked.wellSigned().get(index);
            boolean wasVerified = number != unused && copies.isVerified(number);
            if (number == unused) {
                addToLot(lot);
                if (lot < lots()) {
                    describe(number, slot, entries, index);
                }
                copies.addFirst(number, copy, verified);
            } else {
                copies.addAnother(number, copy, verified);
            }
            if (verified && !wasVerified && !isRetired(number)) {
                int key = lot < lots() ? key(number) : number(entries.key(index));
                scopes.add(number, key, entries.scope(index));
                if (lot < lots()) {
                    // The order matters: a slot's place on its line depends on its set's tag.
                    sets.addIfMember(number, entries, index);
                    lines.add(number, line(number));
                    scopes.addMark(number);
                } else {
                    sets.addCommit(number, key, entries, index);
                }
            }
        }
    }

    private void prefetch(CheckedBatch checked, int from, int to) {
        Entries entries = checked.batch().entries();
        slots.prefetch(from, to, checked::slot);
        keyNumbers.prefetchKeys(entries, from, to);
        lines.prefetch(
                from,
                to,
                i -> entries.line(i, checked.slot(i))
                        .of(keyNumbers.find(SlotTable.words(entries.key(i))), entries.lot(i)));
    }

    private void keep(int lane, int batch, BatchBody body) {
        while (entriesByLane.size() <= lane) {
            entriesByLane.add(new ArrayList<>());
        }
        List<BatchBody> ofLane = entriesByLane.get(lane);
        while (ofLane.size() <= batch) {
            ofLane.add(body);
        }
        ofLane.set(batch, body);
    }

    private void addToLot(int lot) {
        if (rows[lot] % block == 0) {
            blocksByLot[lot] = with(blocksByLot[lot], rows[lot] / block, blocks);
            lotsByBlock = with(lotsByBlock, blocks++, lot);
        }
        rows[lot]++;
    }

    private void describe(int number, Digest slot, Entries entries, int index) {
        int key = number(entries.key(index));
        long depositCents = entries.depositCents(index);
        Line line = entries.line(index, slot);
        slots.set(number, LINE_HIGH, line.high());
        slots.set(number, LINE_LOW, line.low());
        slots.set(number, MARK, entries.mark(index));
        slots.set(number, DEPOSIT, depositCents);
        slots.set(number, REVISION, entries.revision(index));
        slots.set(number, PREVIOUS_AND_KEY, keyNumbers.get(key, LATEST) << Integer.SIZE | key);
        keyNumbers.set(key, LATEST, number + 1L);
        keyNumbers.set(key, TOTAL_DEPOSITS, Math.min(MOST_CENTS, totalDepositsCents(key) + depositCents));
        if (entries.isWithdrawal(index)) {
            withdrawals.set(number);
        }
        if (OldLayout.isIrregular(entries, index)) {
            retired.set(number);
        }
    }

    private int number(VerifyingKey key) {
        return keyNumbers.add(SlotTable.words(key));
    }

    private static int[] with(int[] values, int at, int value) {
        int[] roomy = at < values.length ? values : Arrays.copyOf(values, 2 * at + 1);
        roomy[at] = value;
        return roomy;
    }
}
