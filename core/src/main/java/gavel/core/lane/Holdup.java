package gavel.core.lane;

import gavel.core.host.Timer;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Finds the few validators that this process keeps waiting for while no quorum can do without them. Only time counts in which most
 * others have ticked, so if all are slow it finds nobody. It finds a quarter at most, whose clients the rest can take.
 */
final class Holdup {
    /** Some validator is last in every tick. */
    private static final long GRACE_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A peer that has nothing to say sends no tick, so a longer silence is no wait. */
    private static final long LONGEST_STEP_NS = Timer.LONGEST_TICK_SPACING.ns() + 2 * Timer.TICK_PATIENCE.ns();

    private static final long MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The part of the time spent waiting at which a validator is found, and at which it no longer is. */
    private static final double FOUND_AT = 1.0 / 3;

    private static final double CLEARED_AT = 1.0 / 10;

    private final int self;
    private final int quorum;
    private final double[] parts;
    private int ticking;
    private int awaited;
    private int found;
    private long lookedNs;
    private long countsFromNs;

    Holdup(int validators, int quorum, int self, long nowNs) {
        this.self = self - 1;
        this.quorum = quorum;
        this.parts = new double[validators];
        this.lookedNs = nowNs;
    }

    /** Call it whenever a validator's latest tick has changed. */
    void look(long[] numbers, long nowNs) {
        double waited = (double) Math.clamp(nowNs - countsFromNs, 0, Math.min(nowNs - lookedNs, LONGEST_STEP_NS));
        double kept = StrictMath.exp((double) (lookedNs - nowNs) / MEMORY_NS);
        int reached = 0;
        int lacking = 0;
        for (int i = 0; i < numbers.length; i++) {
            parts[i] = kept * parts[i] + ((awaited >>> i & 1) == 1 ? waited / MEMORY_NS : 0);
            long behind = numbers[self] - numbers[i];
            reached += behind <= 0 ? 1 : 0;
            lacking |= behind > 0 && behind <= Laggards.SILENT_TICKS ? 1 << i : 0;
        }
        lookedNs = nowNs;
        countsFromNs = awaited == 0 ? nowNs + GRACE_NS : countsFromNs;
        ticking = reached + Integer.bitCount(lacking);
        awaited = reached < quorum && Integer.bitCount(lacking) <= few() ? lacking : 0;
    }

    /** A bit for each, the lowest for validator 1. */
    int judge() {
        found = IntStream.range(0, parts.length)
                .filter(i -> parts[i] >= ((found >>> i & 1) == 1 ? CLEARED_AT : FOUND_AT))
                .boxed()
                .sorted(Comparator.comparingDouble(i -> -parts[i]))
                .limit(few())
                .mapToInt(i -> 1 << i)
                .sum();
        return found;
    }

    private int few() {
        return (ticking + 1) / 4;
    }
}
