package gavel.rehearsal.cluster;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * How long ticks take to arrive, in the place of a network. The delays take turns, so that benchmarks/tick-cost.py can tell the cost of a tick from that of a second.
 * The turns go by the wall clock, on which all processes of one machine agree.
 */
record TickDelay(List<Integer> turnsMs) {
    static final TickDelay NONE = new TickDelay(List.of());

    private static final long TURN_NS = Duration.ofSeconds(4).toNanos();

    /** Reads a flag such as -Dgavel.tickDelayMs=11,22. */
    static TickDelay fromFlag() {
        String flag = System.getProperty("gavel.tickDelayMs");
        return flag == null
                ? NONE
                : new TickDelay(
                        Arrays.stream(flag.split(",", -1)).map(Integer::valueOf).toList());
    }

    Duration at(long wallNs) {
        return Duration.ofMillis(turnsMs.isEmpty() ? 0 : turnsMs.get(Math.floorMod(wallNs / TURN_NS, turnsMs.size())));
    }
}
