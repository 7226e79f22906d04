package gavel.rehearsal.sim.world;

import gavel.core.Mark;
import gavel.core.Threshold;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** How few entries make a rush today, and which of the paths for one the honest processes have taken. */
public final class Scale {
    private final Map<Threshold, Integer> lowered = new EnumMap<>(Threshold.class);
    private final SortedMap<Mark, Long> marks = new TreeMap<>();

    private Scale() {}

    /** Each threshold is drawn alone, since one that is low can keep a day from reaching another. */
    public static Scale draw(Dice dice) {
        Scale scale = new Scale();
        if (dice.chance(0.6)) {
            for (Threshold threshold : Threshold.values()) {
                // A full queue refuses bids, and a day needs its receipts.
                boolean refuses = threshold == Threshold.WAITING || threshold == Threshold.WAITING_IN_BULK;
                if (dice.chance(refuses ? 0.25 : 0.8)) {
                    scale.lowered.put(threshold, dice.between(1, most(threshold)));
                }
            }
        }
        return scale;
    }

    /** How often each was passed. */
    public SortedMap<Mark, Long> marks() {
        return new TreeMap<>(marks);
    }

    @Override
    public String toString() {
        return lowered.isEmpty() ? "standard thresholds" : "thresholds " + lowered;
    }

    int of(Threshold threshold) {
        return lowered.getOrDefault(threshold, threshold.standard());
    }

    void mark(Mark mark) {
        marks.merge(mark, 1L, Long::sum);
    }

    private static int most(Threshold threshold) {
        return switch (threshold) {
            case BURST, BULK_WORTH_A_ROUND, BELIEVER_JOB -> 2;
            case WORTH_VOUCHING, LEAST_BULK -> 4;
            case INTAKE_JOB, WAITING_IN_BULK -> 8;
            case FAR_BEHIND, CHECKER_JOB, FULL_BATCH, WAITING -> 24;
        };
    }
}
