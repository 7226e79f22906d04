package gavel.protocol.tally;

import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.table.EntryTable;
import gavel.protocol.table.IntSort;
import gavel.protocol.table.Sweeps;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chains the slots of each line as they are filed, the latest on top. Most arrive in order of {@link Precedence}, and only
 * the other lines are sorted after the close. Finding a late slot's place at once would let a sender who files a long line
 * backwards cost the square of its length.
 */
public final class Lines implements LineRules.Table {
    private final EntryTable table;
    private final IntSort.Order rank;

    /** By line: its last slot. Both of these hold two numbers in a row. */
    private final PagedRows lasts;

    /** By slot: the one below it. */
    private final PagedRows belows;

    private final BitSet slots = new BitSet();

    /** Those that may have one below. Most have none, and this stays in the cache. */
    private final BitSet chained = new BitSet();

    private final BitSet overridden = new BitSet();

    /** The slots from which the way down their line is out of order. */
    private final BitSet disordered = new BitSet();

    private Sweeps sweeps;

    Lines(EntryTable table, IntSort.Order rank, PagedRows.Overflow overflow) {
        this.table = table;
        this.rank = rank;
        this.lasts = new PagedRows(1, overflow);
        this.belows = new PagedRows(1, overflow);
        this.sweeps = new Sweeps(table, new int[0]);
    }

    /** Takes each well-signed slot once. */
    void add(int slot) {
        int last = lastOnLineOf(slot);
        lasts.setNumber(table.line(slot) / 2, table.line(slot) % 2, slot);
        slots.set(slot);
        if (last != LineRules.NONE) {
            chain(slot, last);
            if (disordered.get(last) || table.overrides(last, slot)) {
                disordered.set(slot);
            }
        }
    }

    /** Brings into the cache what adding these slots will read. */
    void prefetch(int[] coming) {
        int[] others = new int[coming.length];
        Arrays.setAll(others, at -> table.line(coming[at]));
        Arrays.setAll(others, at -> lasts.number(others[at] / 2, others[at] % 2));
        table.prefetchWhole(others);
    }

    /** The same for asking what is below these. */
    void prefetchBelow(int[] some, int from, int to) {
        int[] others = new int[to - from];
        for (int at = from; at < to; at++) {
            others[at - from] = next(some[at]);
        }
        table.prefetch(others, 0, others.length);
    }

    boolean has(int slot) {
        return slots.get(slot);
    }

    /**
     * Call it after the last {@link #add}. It takes the {@code absent} slots off their lines.
     *
     * @param isLeftAlone by a line's last slot, for a caller that will {@link #place} all of that line
     */
    void putInOrder(BitSet absent, IntPredicate isLeftAlone) {
        disordered.andNot(overridden);
        BitSet buried = (BitSet) absent.clone();
        // A set that the close has cut off is nearly always on top of its lines, which then need no sorting.
        for (int last : absent.stream()
                .filter(slot -> !overridden.get(slot) && !disordered.get(slot))
                .toArray()) {
            int top = last;
            for (; top != LineRules.NONE && absent.get(top); top = below(top)) {
                buried.clear(top);
            }
            if (top != LineRules.NONE) {
                overridden.clear(top);
            }
        }
        buried.stream().map(this::lastOnLineOf).forEach(disordered::set);
        disordered.stream().filter(isLeftAlone.negate()).forEach(last -> {
            int[] downwards = downFrom(last).filter(slot -> !absent.get(slot)).toArray();
            sortDownwards(downwards);
            for (int i = 0; i < downwards.length; i++) {
                place(downwards[i], i + 1 < downwards.length ? downwards[i + 1] : LineRules.NONE, i == 0);
            }
        });
    }

    /** Call it last. It visits only the lines' tops: what a sweep does further down is found by whoever asks {@link #below}. */
    void sweep(Sweeps counting) {
        sweeps = counting;
        if (!counting.isEmpty()) {
            tops().filter(counting::ends).forEach(overridden::set);
        }
    }

    Sweeps sweeps() {
        return sweeps;
    }

    /** The slots that nothing overrides now. */
    IntStream tops() {
        BitSet tops = (BitSet) slots.clone();
        tops.andNot(overridden);
        return tops.stream();
    }

    public void sortDownwards(int[] some) {
        IntSort.sort(
                some,
                Precedence.DIGITS,
                (slot, place) -> ~table.precedence(slot).digit(place),
                table::overrides);
    }

    public IntStream downFrom(int top) {
        return IntStream.iterate(top, slot -> slot != LineRules.NONE, this::below);
    }

    /**
     * Gives the slot another one below it, or none. Never mark one that stands as overridden first: a {@link BitSet} that loses
     * its highest bit scans down to the next.
     */
    public void place(int slot, int next, boolean stands) {
        chain(slot, next);
        overridden.set(slot, !stands);
    }

    IntStream overridden() {
        return overridden.stream();
    }

    public boolean isOverridden(int slot) {
        return overridden.get(slot);
    }

    @Override
    public int below(int slot) {
        int next = next(slot);
        return next == LineRules.NONE || sweeps.parts(slot, next) ? LineRules.NONE : next;
    }

    @Override
    public long depositCents(int slot) {
        return table.depositCents(slot);
    }

    @Override
    public boolean ranksBefore(int slot, int other) {
        return rank.isBefore(slot, other);
    }

    private int next(int slot) {
        return chained.get(slot) ? belows.number(slot / 2, slot % 2) : LineRules.NONE;
    }

    private int lastOnLineOf(int slot) {
        return lasts.number(table.line(slot) / 2, table.line(slot) % 2);
    }

    private void chain(int slot, int next) {
        chained.set(slot);
        belows.setNumber(slot / 2, slot % 2, next);
        if (next != LineRules.NONE) {
            overridden.set(next);
        }
    }
}
