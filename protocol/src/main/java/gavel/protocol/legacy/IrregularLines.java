package gavel.protocol.legacy;

import gavel.protocol.bid.LineRules;
import gavel.protocol.table.Sweeps;
import gavel.protocol.tally.Lines;
import gavel.protocol.tally.Register;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Applies the rules for marks and conditions to the {@link Lines} of the keys that {@link EarlierForms} calls irregular. */
public final class IrregularLines {
    private IrregularLines() {}

    /** Call it once the lines are in order. Those of a key that shares marks need not be. */
    public static void judge(
            Register register, Lines lines, EarlierForms forms, Sweeps sweeps, IntPredicate isOnALine) {
        for (int lot = 0; forms.anyIsIrregular() && lot < register.lots(); lot++) {
            Map<Integer, IntStream.Builder> byKey = new HashMap<>();
            register.slots(lot).filter(isOnALine).forEach(slot -> {
                int key = register.key(slot);
                if (forms.sharesMarks(key) || (forms.isIrregular(key) && !lines.isOverridden(slot))) {
                    byKey.computeIfAbsent(key, _ -> IntStream.builder()).add(slot);
                }
            });
            byKey.forEach((key, slots) -> {
                if (forms.sharesMarks(key)) {
                    int[] downwards = slots.build().toArray();
                    lines.sortDownwards(downwards);
                    place(lines, forms, downwards, sweeps);
                } else {
                    slots.build()
                            .forEach(top ->
                                    place(lines, forms, lines.downFrom(top).toArray(), sweeps));
                }
            });
        }
    }

    private static void place(Lines lines, EarlierForms forms, int[] downwards, Sweeps sweeps) {
        forms.judge(downwards, sweeps)
                .forEach(fate -> lines.place(fate.entry(), fate.replaces().orElse(LineRules.NONE), fate.stands()));
    }
}
