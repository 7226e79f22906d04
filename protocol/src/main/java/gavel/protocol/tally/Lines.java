package gavel.protocol.tally;

import gavel.protocol.bid.Cells;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Chains the slots of each line as they are filed, the latest on top. Most arrive in order of {@link Precedence}, and only
 * the other lines are sorted after the close. Finding a late slot's place at once would let a sender who files a long line
 * backwards cost the square of its length.
 *
 * <p>The table has only hashes and slots' numbers. A line's 16 bytes are in the register.
 */
final class Lines implements LineRules.Table {

    private final Register register;

    /** Each line's last slot. */
    private final Cells cells;

    /** By slot: the one below it, plus one. */
    private int[] below = {};

    private final BitSet overridden = new BitSet();

    /** The slots from which the way down their line is out of order. */
    private final BitSet disordered = new BitSet();

    Lines(Register register, PagedRows.Overflow overflow) {
        this.register = register;
        this.cells = new Cells(overflow);
    }

    /** Takes each slot once, when a copy's signature has verified: a forgery must override nothing. */
    void add(int slot, Line line) {
        int hash = hash(slot, line);
        int last = last(hash, slot, line);
        cells.replace(hash, last, slot);
        if (last != LineRules.NONE) {
            chain(slot, last);
            if (disordered.get(last) || overrides(last, slot)) {
                disordered.set(slot);
            }
        }
    }

    /** See {@link Cells#prefetch}. */
    void prefetch(int from, int to, IntFunction<Digest> lines) {
        cells.prefetch(SlotTable.hashes(from, to, lines, register.salt()));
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

    void sortDownwards(int[] slots) {
        IntSort.sort(
                slots,
                Precedence.DIGITS,
                (slot, place) -> ~register.precedence(slot).digit(place),
                this::overrides);
    }

    IntStream downFrom(int top) {
        return IntStream.iterate(top, slot -> slot != LineRules.NONE, this::below);
    }

    /**
     * Gives the slot another one below it, or none. Never mark one that stands as overridden first: a {@link BitSet} that loses
     * its highest bit scans down to the next.
     */
    void place(int slot, int next, boolean stands) {
        chain(slot, next);
        overridden.set(slot, !stands);
    }

    IntStream overridden() {
        return overridden.stream();
    }

    boolean isOverridden(int slot) {
        return overridden.get(slot);
    }

    @Override
    public int below(int slot) {
        return slot < below.length ? below[slot] - 1 : LineRules.NONE;
    }

    @Override
    public long depositCents(int slot) {
        return register.depositCents(slot);
    }

    @Override
    public boolean ranksBefore(int slot, int other) {
        return register.ranksBefore(slot, other);
    }

    private int lastOnLineOf(int slot) {
        Line line = register.line(slot);
        return last(hash(slot, line), slot, line);
    }

    private int hash(int slot, Line line) {
        return SlotTable.hash(line.of(register.key(slot), register.lot(slot)), register.salt());
    }

    private int last(int hash, int slot, Line line) {
        return cells.find(hash, filed -> isOnLine(filed, slot, line));
    }

    private void chain(int slot, int next) {
        if (slot >= below.length) {
            below = Arrays.copyOf(below, 2 * slot + 1);
        }
        below[slot] = next + 1;
        if (next != LineRules.NONE) {
            overridden.set(next);
        }
    }

    private boolean isOnLine(int filed, int slot, Line line) {
        return register.key(filed) == register.key(slot)
                && register.lot(filed) == register.lot(slot)
                && register.line(filed).equals(line);
    }

    private boolean overrides(int slot, int other) {
        return register.precedence(slot).overrides(register.precedence(other));
    }
}
