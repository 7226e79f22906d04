package gavel.rehearsal.cluster;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Times between ticks that take turns, so that benchmarks/tick-cost.py can tell the cost of a tick from that of a second.
 * The turns go by the wall clock, on which all processes of one machine agree.
 */
record ForcedSpacing(List<Integer> turnsMs) {
    static final ForcedSpacing NONE = new ForcedSpacing(List.of());

    private static final long TURN_NS = Duration.ofSeconds(4).toNanos();

    /** Reads a flag such as -Dgavel.tickSpacingMs=17,34. */
    static ForcedSpacing fromFlag() {
        String flag = System.getProperty("gavel.tickSpacingMs");
        return flag == null
                ? NONE
                : new ForcedSpacing(
                        Arrays.stream(flag.split(",", -1)).map(Integer::valueOf).toList());
    }

    int msAt(long wallNs, int usualMs) {
        return turnsMs.isEmpty() ? usualMs : turnsMs.get(Math.floorMod(wallNs / TURN_NS, turnsMs.size()));
    }
}
