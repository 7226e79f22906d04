package gavel.protocol.tally;

import gavel.protocol.bid.Cells;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.LotHistory;
import gavel.protocol.bid.LotHistory.Said;
import gavel.protocol.bid.LotHistory.Sweeps;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.SlotTable;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Applies {@link LotHistory} to the {@link Lines}. It visits only the keys that sent a sweep or a conditional change, or have one
 * mark on two lines. Of any other key, the top of each line stands.
 */
final class Scopes {
    private final Register register;
    private final PagedRows.Overflow overflow;
    private final BitSet keys = new BitSet();
    private final BitSet sweeps = new BitSet();
    private final BitSet conditional = new BitSet();
    private final BitSet successors = new BitSet();
    private final BitSet keysWithSharedMarks = new BitSet();

    /** The first slot with each key, lot and mark. */
    private final Cells marks;

    /** By slot, the revision that a conditional change names. */
    private final PagedRows seen;

    Scopes(Register register, PagedRows.Overflow overflow) {
        this.register = register;
        this.overflow = overflow;
        this.seen = new PagedRows(1, overflow);
        this.marks = new Cells(overflow);
    }

    /** Takes each slot once, when a copy's signature has verified. */
    void add(int slot, int key, Scope scope) {
        if (scope instanceof Scope.Conditional(long revision, boolean isSuccessor)) {
            successors.set(slot, isSuccessor);
            keys.set(key);
            conditional.set(slot);
            seen.growTo(slot);
            seen.set(slot, 0, revision);
        } else if (scope.equals(Scope.SWEEP)) {
            keys.set(key);
            sweeps.set(slot);
        }
    }

    /** Likewise, but for commits. */
    void addMark(int slot) {
        if (register.mark(slot) != Entries.NO_MARK) {
            Digest name = markOf(slot);
            int hash = SlotTable.hash(name, register.salt());
            int first = marks.find(hash, filed -> markOf(filed).equals(name));
            if (first == Cells.ABSENT) {
                marks.add(hash, slot);
            } else if (!register.line(first).equals(register.line(slot))) {
                keysWithSharedMarks.set(register.key(slot));
            }
        }
    }

    /** Whether the slot is sorted and judged with all that its key has on its lot. Its line need not be in order then. */
    boolean isJudgedWithItsLot(int slot, boolean hasMarks) {
        return hasMarks && !keysWithSharedMarks.isEmpty() && keysWithSharedMarks.get(register.key(slot));
    }

    /** Call it once the other lines are in order. */
    void apply(IntPredicate isOnALine, boolean hasMarks) {
        if (hasMarks) {
            keys.or(keysWithSharedMarks);
        }
        if (keys.isEmpty()) {
            return;
        }
        SortedSweeps none = new SortedSweeps(register, new int[0]);
        Map<Integer, SortedSweeps> booksByKey = sweepsByKey(register.slots(register.lots())
                .filter(sweeps::get)
                .flatMap(commit -> register.sets().firstMember(commit).stream()));
        Lines lines = register.lines();
        for (int lot = 0; lot < register.lots(); lot++) {
            Map<Integer, SortedSweeps> ofLot = sweepsByKey(register.slots(lot).filter(sweeps::get));
            IntStream judged = register.slots(lot)
                    .filter(slot -> isJudgedWithItsLot(slot, hasMarks)
                            || (!lines.isOverridden(slot) && keys.get(register.key(slot))))
                    .filter(isOnALine);
            byKey(judged).forEach((key, slots) -> {
                SortedSweeps books = booksByKey.getOrDefault(key, none);
                Sweeps<Integer> swept = books.and(ofLot.getOrDefault(key, none));
                if (hasMarks && keysWithSharedMarks.get(key)) {
                    int[] downwards = slots.build().toArray();
                    lines.sortDownwards(downwards);
                    judge(downwards, books, swept, hasMarks, true);
                } else {
                    slots.build().forEach(top -> {
                        int[] downwards = lines.downFrom(top).toArray();
                        judge(
                                downwards,
                                books,
                                swept,
                                hasMarks,
                                Arrays.stream(downwards).anyMatch(conditional::get));
                    });
                }
            });
        }
    }

    private Map<Integer, IntStream.Builder> byKey(IntStream slots) {
        Map<Integer, IntStream.Builder> byKey = new HashMap<>();
        slots.forEach(slot -> byKey.computeIfAbsent(register.key(slot), _ -> IntStream.builder())
                .add(slot));
        return byKey;
    }

    private Map<Integer, SortedSweeps> sweepsByKey(IntStream slots) {
        Map<Integer, SortedSweeps> sorted = new HashMap<>();
        byKey(slots)
                .forEach((key, own) ->
                        sorted.put(key, new SortedSweeps(register, own.build().toArray())));
        return sorted;
    }

    private Digest markOf(int slot) {
        return new Digest(register.mark(slot), register.key(slot), register.lot(slot), 0);
    }

    /** @param needsMarks false for one line with no condition. The slots' rows, which are far from the cache, are then left unread */
    private void judge(
            int[] downwards, SortedSweeps books, Sweeps<Integer> swept, boolean hasMarks, boolean needsMarks) {
        LotHistory.Upwards<Integer> upwards = new LotHistory.Upwards<>() {
            @Override
            public Integer entry(int at) {
                return downwards[downwards.length - 1 - at];
            }

            @Override
            public List<Said<Integer>> run(int from, int to) {
                if (needsMarks) {
                    register.prefetch(Arrays.copyOfRange(downwards, downwards.length - to, downwards.length - from));
                }
                return LotHistory.Upwards.super.run(from, to);
            }

            @Override
            public Said<Integer> apply(int at) {
                int slot = entry(at);
                Precedence date = register.sets().date(slot);
                return new Said<>(
                        slot,
                        needsMarks ? register.line(slot) : Line.FIRST,
                        date,
                        register.isWithdrawal(slot),
                        needsMarks ? register.mark(slot) : Entries.NO_MARK,
                        scope(slot),
                        needsMarks && books.has(date));
            }
        };
        LotHistory.judge(downwards.length, upwards, swept, hasMarks, (_, _) -> true, register.salt(), overflow)
                .forEach(fate ->
                        register.lines().place(fate.entry(), fate.replaces().orElse(LineRules.NONE), fate.stands()));
    }

    private Scope scope(int slot) {
        if (conditional.get(slot)) {
            return new Scope.Conditional(seen.get(slot, 0), successors.get(slot));
        }
        return sweeps.get(slot) ? Scope.SWEEP : Scope.LINE;
    }
}
