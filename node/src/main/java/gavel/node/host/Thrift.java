package gavel.node.host;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Says when a few milliseconds are worth less than the wakings and packets that waiting so long saves. That is while ticks
 * follow each other without a break and no close is near. A quiet process has nothing to save, and a closing one no time,
 * unless it has only one core.
 */
public final class Thrift {
    public static final Duration ENDS_BEFORE_A_CLOSE = Duration.ofSeconds(10);

    /** A longer time between two ticks is a break. */
    static final Duration BREAK = Duration.ofMillis(60);

    private static final long STEADY_AFTER_NS = Duration.ofSeconds(1).toNanos();

    private BooleanSupplier closeIsNear = () -> false;
    private long tickedNs = System.nanoTime();
    private long steadySinceNs = tickedNs;
    private volatile long untilNs = tickedNs;

    /** Call it before the first tick. */
    public void exceptWhile(BooleanSupplier closeIsNear) {
        this.closeIsNear = closeIsNear;
    }

    /** For any thread. */
    public boolean isOn() {
        return untilNs - System.nanoTime() > 0;
    }

    /** Whether ticks follow each other without a break, near a close or not. For the core's thread. */
    boolean isTicking() {
        return tickedNs - steadySinceNs >= STEADY_AFTER_NS && System.nanoTime() - tickedNs < BREAK.toNanos();
    }

    /** This process has sent a tick. For the core's thread. */
    void ticked(long nowNs) {
        if (nowNs - tickedNs > BREAK.toNanos()) {
            steadySinceNs = nowNs;
        }
        tickedNs = nowNs;
        if (nowNs - steadySinceNs >= STEADY_AFTER_NS && !closeIsNear.getAsBoolean()) {
            untilNs = nowNs + BREAK.toNanos();
        }
    }
}
