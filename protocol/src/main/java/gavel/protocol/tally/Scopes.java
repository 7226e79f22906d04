package gavel.protocol.tally;

import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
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
        Map<Long, NavigableSet<Precedence>> dates = new HashMap<>();
        sweeps.stream().forEach(sweep -> {
            boolean isCommit = register.lot(sweep) == register.lots();
            (isCommit ? sets.firstMember(sweep) : OptionalInt.of(sweep))
                    .ifPresent(slot -> dates.computeIfAbsent(reach(slot, register.lot(sweep)), _ -> new TreeSet<>())
                            .add(date(slot)));
        });
        int[] tops = keys.isEmpty()
                ? new int[0]
                : register.slots()
                        .filter(slot ->
                                !lines.isOverridden(slot) && keys.get(register.key(slot)) && isOnALine.test(slot))
                        .toArray();
        for (int top : tops) {
            Sweeps swept = new Sweeps(
                    dates.getOrDefault(reach(top, register.lots()), Collections.emptyNavigableSet()),
                    dates.getOrDefault(reach(top, register.lot(top)), Collections.emptyNavigableSet()));
            int[] downwards = lines.downFrom(top).toArray();
            rebuild(
                    Arrays.stream(downwards).anyMatch(conditional::get) ? withoutLapsed(downwards, swept) : downwards,
                    swept);
        }
    }

    /** Names the slot's key and a lot. Commits have the one after the last. */
    private long reach(int slot, int lot) {
        return (long) register.key(slot) * (register.lots() + 1) + lot;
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

    /** Parts a line wherever a sweep lies between two of its slots. */
    private void rebuild(int[] downwards, Sweeps swept) {
        Lines lines = register.lines();
        for (int i = 0; i < downwards.length; i++) {
            Precedence sweep = swept.lastBefore(date(downwards[i]));
            boolean isLowest = i + 1 == downwards.length || (sweep != null && sweep.overrides(date(downwards[i + 1])));
            boolean stands = i == 0 && (register.revision(downwards[i]) == 0 || !swept.hasAnyAfter(date(downwards[i])));
            lines.place(downwards[i], isLowest ? LineRules.NONE : downwards[i + 1], stands);
        }
    }

    /** Takes the changes that lapse off their line, and returns the rest. */
    private int[] withoutLapsed(int[] downwards, Sweeps swept) {
        BitSet lapsed = new BitSet();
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
            if (lapses) {
                register.lines().place(slot, LineRules.NONE, false);
                lapsed.set(i);
            } else {
                boolean reprices = top != LineRules.NONE
                        && !displaces
                        && !register.isWithdrawal(top)
                        && !register.isWithdrawal(slot);
                broken = reprices || conditional.get(slot) ? broken : register.revision(slot);
                ended = register.isWithdrawal(slot) ? register.revision(slot) : end;
                top = slot;
            }
        }
        return IntStream.range(0, downwards.length)
                .filter(i -> !lapsed.get(i))
                .map(i -> downwards[i])
                .toArray();
    }

    private Precedence date(int slot) {
        return register.sets().date(slot);
    }
}
