package gavel.protocol.tally;

import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.wire.Digest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Applies the {@link Scope} of sweeps and conditional changes to the {@link Lines}. It visits only the keys that sent one. */
final class Scopes {
    private final Register register;
    private final BitSet keys = new BitSet();
    private final BitSet sweeps = new BitSet();
    private final BitSet conditional = new BitSet();
    private final BitSet successors = new BitSet();
    /** By slot, the revision that a conditional change names. */
    private final PagedRows seen;

    Scopes(Register register, PagedRows.Overflow overflow) {
        this.register = register;
        this.seen = new PagedRows(1, overflow);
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

    /** Call it once the lines are in order. */
    void apply(IntPredicate isOnALine) {
        Lines lines = register.lines();
        Sets sets = register.sets();
        keys.stream().forEach(key -> {
            int[] slots =
                    Arrays.stream(register.slotsOfKey(key)).filter(isOnALine).toArray();
            NavigableSet<Precedence> books = new TreeSet<>();
            Map<Integer, NavigableSet<Precedence>> byLot = new HashMap<>();
            for (int slot : slots) {
                if (sweeps.get(slot)) {
                    byLot.computeIfAbsent(register.lot(slot), _ -> new TreeSet<>())
                            .add(date(slot));
                } else if (sets.isInCompleteSet(slot) && sets.index(slot) == 0 && sweeps.get(sets.commitOf(slot))) {
                    books.add(date(slot));
                }
            }
            for (int top : Arrays.stream(slots)
                    .filter(slot -> !lines.isOverridden(slot))
                    .toArray()) {
                rebuild(lines.downFrom(top).toArray(), new Sweeps(books, byLot.getOrDefault(register.lot(top), books)));
            }
        });
    }

    /** The dates of all that sweeps one lot. */
    private record Sweeps(NavigableSet<Precedence> books, NavigableSet<Precedence> ofLot) {
        @Nullable
        Precedence lastBefore(Precedence date) {
            Precedence book = books.lower(date);
            Precedence other = ofLot.lower(date);
            return book == null || (other != null && other.overrides(book)) ? other : book;
        }

        boolean hasAnyAfter(Precedence date) {
            return books.higher(date) != null || ofLot.higher(date) != null;
        }
    }

    /** Goes up a line. It starts afresh after a sweep, and leaves out the changes that lapse. */
    private void rebuild(int[] downwards, Sweeps swept) {
        Lines lines = register.lines();
        int top = LineRules.NONE;
        // The revision at which a bid on this line last ended.
        long ended = 0;
        // The last at which anything unconditional happened but a new price.
        long broken = 0;
        for (int i = downwards.length - 1; i >= 0; i--) {
            int slot = downwards[i];
            Precedence sweep = swept.lastBefore(date(slot));
            if (sweep != null && (top == LineRules.NONE || sweep.overrides(date(top)))) {
                top = LineRules.NONE;
                ended = sweep.revision();
                broken = ended;
            }
            boolean displaces = top != LineRules.NONE && register.mark(top) != register.mark(slot);
            long end = displaces ? register.revision(top) : ended;
            boolean lapses = conditional.get(slot) && (successors.get(slot) ? broken : end) > seen.get(slot, 0);
            lines.bury(slot, lapses ? LineRules.NONE : top);
            if (!lapses) {
                boolean reprices = top != LineRules.NONE
                        && !displaces
                        && !register.isWithdrawal(top)
                        && !register.isWithdrawal(slot);
                broken = reprices || conditional.get(slot) ? broken : register.revision(slot);
                ended = register.isWithdrawal(slot) ? register.revision(slot) : end;
                top = slot;
            }
        }
        if (top != LineRules.NONE && !swept.hasAnyAfter(date(top))) {
            lines.uncover(top);
        }
    }

    private Precedence date(int slot) {
        return new Precedence(register.revision(slot), register.sets().tag(slot), false, Digest.ZERO);
    }
}
