package gavel.protocol.legacy;

import gavel.protocol.Edition;
import gavel.protocol.bid.Cells;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.LotHistory.Said;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.table.EntryTable;
import gavel.protocol.table.Sweeps;
import gavel.wire.Digest;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The marks and the conditions of an {@link EntryTable}'s rows, which count only in auctions before {@link Edition#V6}. Most keys
 * have no use for either, and are judged as today's are. The others are <i>irregular</i>, and go to {@link LotHistory}.
 */
public final class EarlierForms {
    private static final int MARK = 0;

    /** The revision that a conditional change names. */
    private static final int SEEN = 1;

    private final EntryTable table;
    private final boolean hasMarks;
    private final PagedRows.Overflow overflow;
    private final PagedRows rows;
    private final BitSet conditional = new BitSet();
    private final BitSet successors = new BitSet();
    private final BitSet irregularKeys = new BitSet();
    private final BitSet keysWithSharedMarks = new BitSet();

    /** The first row with each key, lot and mark. */
    private final Cells marks;

    public EarlierForms(EntryTable table, Edition rules, PagedRows.Overflow overflow) {
        this.table = table;
        this.hasMarks = LotHistory.hasMarks(rules);
        this.overflow = overflow;
        this.rows = new PagedRows(SEEN + 1, overflow);
        this.marks = new Cells(overflow);
    }

    /** Takes a well-signed entry that is on a line. */
    public void add(int row, Entries entries, int index) {
        rows.growTo(row);
        rows.set(row, MARK, entries.mark(index));
        if (entries.scope(index) instanceof Scope.Conditional(long seen, boolean isSuccessor)) {
            rows.set(row, SEEN, seen);
            conditional.set(row);
            successors.set(row, isSuccessor);
            irregularKeys.set(table.key(row));
        }
        if (hasMarks && mark(row) != Entries.NO_MARK) {
            Digest name = nameOfMark(row);
            int hash = SlotTable.hash(name, table.salt());
            int first = marks.find(hash, filed -> nameOfMark(filed).equals(name));
            if (first == Cells.ABSENT) {
                marks.add(hash, row);
            } else if (table.line(first) != table.line(row)) {
                keysWithSharedMarks.set(table.key(row));
                irregularKeys.set(table.key(row));
            }
        }
    }

    public boolean anyIsIrregular() {
        return !irregularKeys.isEmpty();
    }

    public boolean isIrregular(int key) {
        return key != EntryTable.NONE && irregularKeys.get(key);
    }

    /** Whether the key has one mark on two lines, so that its lines cannot be judged apart. */
    public boolean sharesMarks(int key) {
        return keysWithSharedMarks.get(key);
    }

    public boolean isConditional(int row) {
        return conditional.get(row);
    }

    public long mark(int row) {
        return rows.get(row, MARK);
    }

    /** The fates of some rows of one key and lot, which come in falling {@link Precedence}. */
    public Stream<LotHistory.Fate<Integer>> judge(int[] downwards, Sweeps sweeps) {
        int key = table.key(downwards[0]);
        LotHistory.Sweeps<Integer> books = date -> asSweep(sweeps.lastBefore(key, EntryTable.NO_LOT, date));
        int lot = table.lot(downwards[0]);
        LotHistory.Upwards<Integer> upwards = new LotHistory.Upwards<>() {
            @Override
            public Integer entry(int at) {
                return downwards[downwards.length - 1 - at];
            }

            @Override
            public List<Said<Integer>> run(int from, int to) {
                table.prefetch(downwards, downwards.length - to, downwards.length - from);
                return LotHistory.Upwards.super.run(from, to);
            }

            @Override
            public Said<Integer> apply(int at) {
                int row = entry(at);
                return new Said<>(
                        row,
                        table.lineWithNumber(table.line(row)),
                        table.date(row),
                        table.isWithdrawal(row),
                        mark(row),
                        scope(row),
                        sweeps.isInABook(row));
            }
        };
        return LotHistory.judge(
                downwards.length,
                upwards,
                books.and(date -> asSweep(sweeps.lastBefore(key, lot, date))),
                hasMarks,
                (_, _) -> true,
                table.salt(),
                overflow);
    }

    private @Nullable Said<Integer> asSweep(int row) {
        return row == EntryTable.NONE
                ? null
                : new Said<>(row, Line.FIRST, table.date(row), true, Entries.NO_MARK, Scope.SWEEP, false);
    }

    private Scope scope(int row) {
        if (conditional.get(row)) {
            return new Scope.Conditional(rows.get(row, SEEN), successors.get(row));
        }
        return table.isSweep(row) ? Scope.SWEEP : Scope.LINE;
    }

    private Digest nameOfMark(int row) {
        return new Digest(mark(row), table.key(row), table.lot(row), 0);
    }
}
