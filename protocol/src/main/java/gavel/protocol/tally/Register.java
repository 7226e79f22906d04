package gavel.protocol.tally;

import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.legacy.EarlierForms;
import gavel.protocol.legacy.IrregularLines;
import gavel.protocol.legacy.OldLayout;
import gavel.protocol.table.EntryTable;
import gavel.protocol.table.IntSort;
import gavel.protocol.table.Sweeps;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups the slots of an {@link EntryTable} by lot, by line and by set. A slot's number is that of its first row. Nothing here depends
 * on funds or on the order of filing, so it is done during bidding, behind whoever fills the table. For one thread at a time.
 */
public final class Register {
    private final EntryTable table;
    private final PagedRows.Overflow overflow;
    private final Copies copies;
    private final Sets sets;
    private final Lines lines;
    private final BitSet withdrawals = new BitSet();
    private final BitSet sweeps = new BitSet();
    private final BitSet tied = new BitSet();
    private final int[] rows;
    private final int[][] slotsByLot;

    // Only for the rules before V6. Those alone read the entries, which may be on disk.
    private final @Nullable EarlierForms forms;
    private final Map<Integer, BatchBody> bodiesBySerial = new HashMap<>();
    private final BitSet retired = new BitSet();

    /**
     * With a table of its own.
     *
     * @param salt secret from bidders. It changes no outcome.
     */
    public Register(int lots, Edition rules, long salt) {
        this(new EntryTable(salt, PagedRows.Overflow.NONE), lots, rules, PagedRows.Overflow.NONE);
    }

    public Register(EntryTable table, int lots, Edition rules, PagedRows.Overflow overflow) {
        this.table = table;
        this.overflow = overflow;
        this.rows = new int[lots];
        this.slotsByLot = new int[lots][0];
        this.copies = new Copies(table);
        this.sets = new Sets(table, copies, overflow);
        this.lines = new Lines(table, this::ranksBefore, overflow);
        this.forms = rules.has(Edition.V6) ? null : new EarlierForms(table, rules, overflow);
    }

    /** Takes batches in any order, and files those that the table lacks. Of one that it has had before, it takes only the stamp. */
    public Register add(List<CheckedBatch> batches) {
        List<CheckedBatch> fresh = new ArrayList<>();
        for (CheckedBatch checked : batches) {
            table.file(checked);
            int[] itsRows = table.rows(checked.batch().header());
            if (itsRows.length > 0 && copies.see(table.batch(itsRows[0]), checked.batch())) {
                fresh.add(checked);
            }
        }
        // The nearer a lot's slots are to rank order, the less is left to sort after the close.
        fresh.sort(Comparator.<CheckedBatch>comparingLong(
                        checked -> checked.batch().stampNs())
                .thenComparing(checked -> checked.batch().header().lane()));
        fresh.forEach(this::add);
        sets.checkEarly();
        return this;
    }

    /**
     * Decides which entry of each line stands, once it has the whole cut. Returns the members that are in no complete set.
     *
     * @param hasAccount by a key's number
     */
    BitSet judgeLines(IntPredicate hasAccount) {
        BitSet incomplete = sets.close(hasAccount);
        Sweeps counting = new Sweeps(
                table,
                sweeps.stream()
                        .filter(slot ->
                                table.isCommit(slot) ? sets.firstMember(slot).isPresent() : !incomplete.get(slot))
                        .toArray());
        EarlierForms earlier = forms;
        lines.putInOrder(incomplete, slot -> earlier != null && earlier.sharesMarks(key(slot)));
        if (earlier != null) {
            IrregularLines.judge(this, lines, earlier, counting, slot -> lines.has(slot) && !incomplete.get(slot));
        }
        lines.sweep(counting);
        return incomplete;
    }

    /** The tied changes that may act on other lines than their own. Call it after {@link #judgeLines}. */
    IntStream overtakenChanges() {
        return tied.stream().filter(lines.sweeps()::overtakes);
    }

    EntryTable table() {
        return table;
    }

    PagedRows.Overflow overflow() {
        return overflow;
    }

    Copies copies() {
        return copies;
    }

    Sets sets() {
        return sets;
    }

    Lines lines() {
        return lines;
    }

    /** Every slot's number is below this. */
    public int numbers() {
        return copies.numbers();
    }

    /** How many slots the lot has. */
    int rows(int lot) {
        return rows[lot];
    }

    public int lots() {
        return rows.length;
    }

    /** Writes the lot's slots in the order of their filing. */
    void slotsOfLot(int lot, int[] into, int from) {
        System.arraycopy(slotsByLot[lot], 0, into, from, rows[lot]);
    }

    /** Every slot, lot by lot. Commits are in none. */
    public IntStream slots() {
        return IntStream.range(0, lots()).flatMap(this::slots);
    }

    /** In the order of their filing. */
    public IntStream slots(int lot) {
        return Arrays.stream(slotsByLot[lot], 0, rows[lot]);
    }

    /** In the order of their filing, without commits. */
    public int[] slotsOfKey(int key) {
        int[] latestFirst = table.rowsOfKey(key)
                .filter(row -> copies.has(row) && !table.isCommit(row))
                .toArray();
        int[] filed = new int[latestFirst.length];
        Arrays.setAll(filed, i -> latestFirst[filed.length - 1 - i]);
        return filed;
    }

    /** The deposits of all the key's slots, whether or not they count. */
    public long totalDepositsCents(int key) {
        return table.totalDepositsCents(key);
    }

    /** Every key's number is below this. */
    public int keyCount() {
        return table.keyCount();
    }

    public long salt() {
        return table.salt();
    }

    /** The slot's number, or {@link EntryTable#NONE} if it is not in the cut. */
    public int find(Digest slot) {
        int row = table.find(slot);
        return row != EntryTable.NONE && copies.has(row) ? row : EntryTable.NONE;
    }

    public Digest slot(int number) {
        return table.slot(number);
    }

    /** Or {@link EntryTable#NO_LOT}. */
    int lot(int number) {
        return table.lot(number);
    }

    public int key(int number) {
        return table.key(number);
    }

    public long depositCents(int number) {
        return table.depositCents(number);
    }

    public long revision(int number) {
        return table.revision(number);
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

    /** Under the rules before V6, a batch that has the slot's entry, at {@link #index}. */
    public Entries entries(int number) {
        return Objects.requireNonNull(bodiesBySerial.get(table.batch(copies.row(number))))
                .entries();
    }

    public int index(int number) {
        return table.index(copies.row(number));
    }

    /** Once the cut is whole. A member of a complete set ranks as its set does, and then by its index. */
    public boolean ranksBefore(int number, int other) {
        int from = sets.ranksFrom(number);
        int otherFrom = sets.ranksFrom(other);
        return from == otherFrom
                ? table.placeInSet(number) < table.placeInSet(other)
                : copies.ranksBefore(from, otherFrom);
    }

    public void sortByRank(int[] numbers) {
        table.prefetch(numbers, 0, numbers.length);
        IntSort.sort(numbers, 0, numbers.length, this::ranksBefore);
    }

    private void add(CheckedBatch checked) {
        int[] itsRows = table.rows(checked.batch().header());
        BatchBody body = checked.batch().body();
        if (forms != null) {
            bodiesBySerial.put(table.batch(itsRows[0]), body);
        }
        lines.prefetch(itsRows);
        for (int index = 0; index < itsRows.length; index++) {
            int slot = table.original(itsRows[index]);
            if (forms != null && OldLayout.isIrregular(body.entries(), index)) {
                retired.set(slot);
            }
            if (slot == itsRows[index] && !table.isCommit(slot)) {
                addToLot(slot);
            }
            if (copies.add(itsRows[index], slot) && !isRetired(slot)) {
                addVerified(slot, body, index);
            }
        }
    }

    private void addToLot(int slot) {
        int lot = table.lot(slot);
        if (rows[lot] == slotsByLot[lot].length) {
            overflow.count((rows[lot] / 2 + 1L) * Integer.BYTES);
            slotsByLot[lot] = Arrays.copyOf(slotsByLot[lot], rows[lot] + rows[lot] / 2 + 1);
        }
        slotsByLot[lot][rows[lot]++] = slot;
        if (table.isWithdrawal(slot)) {
            withdrawals.set(slot);
        }
    }

    /** A forgery must override nothing, so a slot comes here only when a copy's signature has verified. */
    private void addVerified(int slot, BatchBody body, int index) {
        if (table.isSweep(slot)) {
            sweeps.set(slot);
        } else if (table.isTied(slot)) {
            tied.set(slot);
        }
        if (table.isCommit(slot)) {
            sets.addCommit(slot, body.only(index).commit(0));
            return;
        }
        if (table.isMember(slot)) {
            sets.addMember(slot);
        }
        lines.add(slot);
        if (forms != null) {
            forms.add(slot, body.entries(), index);
        }
    }
}
