package gavel.sim.world;

import gavel.core.host.Mark;
import gavel.core.host.Threshold;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** How few entries make a rush today, and which of the paths for one the honest processes have taken. */
public final class Scale {
    private final Map<Threshold, Integer> drawn = new EnumMap<>(Threshold.class);
    private final SortedMap<Mark, Long> marks = new TreeMap<>();

    public Scale(Map<Threshold, Integer> lowered) {
        drawn.putAll(lowered);
    }

    /** Each threshold is drawn alone, since one that is low can keep a day from reaching another. */
    public static Scale draw(Dice dice) {
        Scale scale = new Scale(Map.of());
        if (dice.chance(0.6)) {
            for (Threshold threshold : Threshold.values()) {
                // A full queue refuses bids, and a day needs its receipts.
                boolean refuses = threshold == Threshold.WAITING;
                if (dice.chance(refuses ? 0.25 : 0.8)) {
                    scale.drawn.put(threshold, dice.between(1, most(threshold, dice.chance(0.25))));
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
        return drawn.isEmpty() ? "standard thresholds" : "thresholds " + drawn;
    }

    public int of(Threshold threshold) {
        return drawn.getOrDefault(threshold, threshold.standard());
    }

    void mark(Mark mark) {
        marks.merge(mark, 1L, Long::sum);
    }

    /** @param slow whether a tick's times, and the batches in flight, may be above the standard too */
    private static int most(Threshold threshold, boolean slow) {
        return switch (threshold) {
            case BELIEVER_JOB -> 2;
            case WORTH_VOUCHING, WORTH_HASHING_AHEAD, HEADERS_IN_A_RUN -> 4;
            case CHECK_JOB, FULL_BATCH, WAITING, DEFERRED_HEADS, UNSEEN_LINKS -> 8;
            case FAR_BEHIND, CHECKER_JOB, CERTIFICATES_IN_A_MESSAGE, ENTRIES_ON_HEAP -> 24;
            case SLICE -> 6;
            case WAVES_END_MS, LONGEST_FLIGHT_MS -> 500;
            case BATCHES_IN_FLIGHT, TICK_GATHERING_MS, TICK_SPACING_MS, TICK_PATIENCE_MS ->
                slow ? 4 * threshold.standard() : Math.min(threshold.standard(), 8);
        };
    }
}
