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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Applies {@link LotHistory} to the {@link Lines}. It visits only the keys that sent a sweep or a conditional change, or have one
 * mark on two lines. Of any other key, the top of each line stands.
 */
final class Scopes {
    private final Register register;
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

    /** Call it once the lines are in order. */
    void apply(IntPredicate isOnALine, boolean hasMarks) {
        if (hasMarks) {
            keys.or(keysWithSharedMarks);
        }
        Map<Long, NavigableMap<Precedence, Said<Integer>>> byReach = sweepsByReach();
        int[] tops = keys.isEmpty()
                ? new int[0]
                : register.slots()
                        .filter(slot -> !register.lines().isOverridden(slot)
                                && keys.get(register.key(slot))
                                && isOnALine.test(slot))
                        .toArray();
        Map<Long, List<Integer>> together = new HashMap<>();
        for (int top : tops) {
            if (hasMarks && keysWithSharedMarks.get(register.key(top))) {
                together.computeIfAbsent(reach(top, register.lot(top)), _ -> new ArrayList<>())
                        .add(top);
            } else {
                int[] downwards = register.lines().downFrom(top).toArray();
                judge(downwards, byReach, hasMarks, Arrays.stream(downwards).anyMatch(conditional::get));
            }
        }
        for (List<Integer> ofLot : together.values()) {
            int[] downwards =
                    ofLot.stream().flatMapToInt(register.lines()::downFrom).toArray();
            IntSort.sort(downwards, 0, downwards.length, register.lines()::overrides);
            judge(downwards, byReach, hasMarks, true);
        }
    }

    private Map<Long, NavigableMap<Precedence, Said<Integer>>> sweepsByReach() {
        Map<Long, NavigableMap<Precedence, Said<Integer>>> byReach = new HashMap<>();
        sweeps.stream().forEach(sweep -> {
            boolean isCommit = register.lot(sweep) == register.lots();
            (isCommit ? register.sets().firstMember(sweep) : OptionalInt.of(sweep)).ifPresent(slot -> {
                Precedence date = register.sets().date(slot);
                byReach.computeIfAbsent(reach(slot, register.lot(sweep)), _ -> new TreeMap<>())
                        .put(date, new Said<>(sweep, Line.FIRST, date, true, Entries.NO_MARK, Scope.SWEEP, false));
            });
        });
        return byReach;
    }

    /** Names the slot's key and a lot. Commits have the one after the last. */
    private long reach(int slot, int lot) {
        return (long) register.key(slot) * (register.lots() + 1) + lot;
    }

    private Digest markOf(int slot) {
        return new Digest(register.mark(slot), register.key(slot), register.lot(slot), 0);
    }

    /** @param needsMarks false for one line with no condition. The slots' rows, which are far from the cache, are then left unread */
    private void judge(
            int[] downwards,
            Map<Long, NavigableMap<Precedence, Said<Integer>>> byReach,
            boolean hasMarks,
            boolean needsMarks) {
        int top = downwards[0];
        NavigableMap<Precedence, Said<Integer>> books =
                byReach.getOrDefault(reach(top, register.lots()), Collections.emptyNavigableMap());
        Sweeps<Integer> swept = Sweeps.of(books)
                .and(Sweeps.of(byReach.getOrDefault(reach(top, register.lot(top)), Collections.emptyNavigableMap())));
        List<Said<Integer>> said = new ArrayList<>(downwards.length);
        for (int slot : downwards) {
            Precedence date = register.sets().date(slot);
            said.add(new Said<>(
                    slot,
                    needsMarks ? register.line(slot) : Line.FIRST,
                    date,
                    register.isWithdrawal(slot),
                    needsMarks ? register.mark(slot) : Entries.NO_MARK,
                    scope(slot),
                    needsMarks && books.containsKey(date)));
        }
        for (LotHistory.Fate<Integer> fate : LotHistory.judge(said.reversed(), swept, hasMarks, (_, _) -> true)) {
            register.lines().place(fate.entry(), fate.replaces().orElse(LineRules.NONE), fate.stands());
        }
    }

    private Scope scope(int slot) {
        if (conditional.get(slot)) {
            return new Scope.Conditional(seen.get(slot, 0), successors.get(slot));
        }
        return sweeps.get(slot) ? Scope.SWEEP : Scope.LINE;
    }
}
