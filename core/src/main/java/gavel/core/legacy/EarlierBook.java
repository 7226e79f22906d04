package gavel.core.legacy;

import static gavel.protocol.table.EntryTable.NONE;

import gavel.core.book.Book;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Edition;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Scope;
import gavel.protocol.legacy.EarlierForms;
import gavel.protocol.table.EntryTable;
import gavel.protocol.table.Sweeps;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The book of an auction before {@link Edition#V6}. To today's rules a mark frees nothing and a conditional change is a doubt for ever,
 * so they hold enough for any outcome. Once all of an irregular key's entries are sure to count, the tally's rules say what it needs.
 */
public final class EarlierBook extends Book {
    /** A key is judged afresh after each of its entries, so one with more goes on holding enough for any outcome. */
    private static final int MOST_ROWS = 1_024;

    // A key's columns.
    private static final int LAST_ROW = 0;
    private static final int ROWS = 1;
    private static final int CERTAIN_ROWS = 2;

    private final EntryTable table;
    private final boolean hasMarks;
    private final EarlierForms forms;
    private final PagedRows keys;
    private final PagedRows previous;
    private final BitSet known = new BitSet();
    private final BitSet certain = new BitSet();

    /** The standing bids of keys that have been judged since their last entry. */
    private final Map<Integer, int[]> judged = new HashMap<>();

    public EarlierBook(EntryTable table, boolean holdsDeposits, Edition rules, PagedRows.Overflow overflow) {
        super(table, holdsDeposits, overflow);
        this.table = table;
        this.hasMarks = LotHistory.hasMarks(rules);
        this.forms = new EarlierForms(table, rules, overflow);
        this.keys = new PagedRows(CERTAIN_ROWS + 1, overflow);
        this.previous = new PagedRows(1, overflow);
    }

    @Override
    public long heldCents(VerifyingKey key) {
        long mostCents = super.heldCents(key);
        return standing(table.findKey(key))
                .map(bids -> Arrays.stream(bids)
                        .mapToLong(this::liveCents)
                        .reduce(0, (sum, cents) -> Math.min(sum + cents, mostCents)))
                .orElse(mostCents);
    }

    @Override
    public OptionalInt changeCount(VerifyingKey key) {
        int number = table.findKey(key);
        return super.changeCount(key).stream()
                .map(changes -> changes + (forms.isIrregular(number) ? (int) keys.get(number, ROWS) : 0))
                .findAny();
    }

    @Override
    public Effect effect(Digest slot, Entries entries, int index) {
        Effect effect = super.effect(slot, entries, index);
        int key = table.findKey(entries.key(index));
        Optional<int[]> standing =
                effect.isCopy() || entries.tag(index) != Entries.NO_TAG ? Optional.empty() : standing(key);
        if (standing.isEmpty()) {
            return effect;
        }
        int line = table.findLine(key, slot, entries, index);
        boolean isByMark =
                hasMarks && Scope.isByMark(entries.scope(index), entries.isWithdrawal(index), entries.mark(index));
        OptionalInt ended = Arrays.stream(standing.get())
                .filter(bid -> isByMark
                        ? table.lot(bid) == entries.lot(index) && forms.mark(bid) == entries.mark(index)
                        : table.line(bid) == line)
                .findAny();
        if (entries.isWithdrawal(index)) {
            boolean takesBack = ended.isPresent() && (isByMark || effect.kind() == Kind.WITHDRAWAL);
            return new Effect(takesBack ? Kind.WITHDRAWAL : Kind.GUARD, false, 0, 0, false);
        }
        long addedCents = depositCents(entries, index) - liveCents(ended.orElse(NONE));
        return ended.isPresent() && addedCents <= effect.addedCents()
                ? effect
                : new Effect(Kind.BID, false, addedCents, bidCount(entries.key(index)) + 1, false);
    }

    @Override
    protected void enter(int row, Entries entries, int index, boolean isCertain) {
        int key = table.key(row);
        judged.remove(key);
        if (!known.get(row)) {
            known.set(row);
            previous.setNumber(row, 0, keys.number(key, 2 * LAST_ROW));
            keys.setNumber(key, 2 * LAST_ROW, row);
            keys.set(key, ROWS, keys.get(key, ROWS) + 1);
            if (!table.isCommit(row)) {
                forms.add(row, entries, index);
            }
        }
        if (isCertain && !certain.get(row)) {
            certain.set(row);
            keys.set(key, CERTAIN_ROWS, keys.get(key, CERTAIN_ROWS) + 1);
        }
        super.enter(row, entries, index, isCertain && !forms.isConditional(row));
    }

    @Override
    protected boolean hasDoubts(int key) {
        return forms.isIrregular(key) ? keys.get(key, CERTAIN_ROWS) < keys.get(key, ROWS) : super.hasDoubts(key);
    }

    /** Empty where today's rules decide. */
    private Optional<int[]> standing(int key) {
        return forms.isIrregular(key) && !hasDoubts(key) && keys.get(key, ROWS) <= MOST_ROWS
                ? Optional.of(judged.computeIfAbsent(key, this::judge))
                : Optional.empty();
    }

    private int[] judge(int key) {
        int[] counting = IntStream.iterate(
                        keys.number(key, 2 * LAST_ROW), row -> row != NONE, row -> previous.number(row, 0))
                .filter(row -> table.set(row) == NONE || isWhole(table.set(row)))
                .toArray();
        Sweeps sweeps =
                new Sweeps(table, Arrays.stream(counting).filter(table::isSweep).toArray());
        return Arrays.stream(counting)
                .filter(row -> !table.isCommit(row))
                .boxed()
                .sorted(Comparator.comparing(table::precedence).reversed())
                .collect(Collectors.groupingBy(table::lot))
                .values()
                .stream()
                .flatMap(
                        ofLot -> forms.judge(ofLot.stream().mapToInt(row -> row).toArray(), sweeps))
                .filter(fate -> fate.stands() && !table.isWithdrawal(fate.entry()))
                .mapToInt(LotHistory.Fate::entry)
                .toArray();
    }
}
