package gavel.client.clock;

import java.time.Duration;

/**
 * This machine's wall clock and stopwatch at one moment. Only the stopwatch measures time, since the wall clock can be set.
 * That serves to show whether the stopwatch has run all the time between two moments.
 */
public record Moment(long wallNs, long stopwatchNs) {
    /** No stopwatch has run from this to any other. */
    public static final Moment UNKNOWN = new Moment(0, 0);

    private static final Duration STEP = Duration.ofMillis(100);

    /** A time service slews the stopwatch with the wall clock, on Linux by up to a tenth. That is one part in so many of its count. */
    private static final int SLEW = 9;

    public static Moment now() {
        return new Moment(Times.nowNs(), System.nanoTime());
    }

    public Moment minus(Duration time) {
        return new Moment(wallNs - time.toNanos(), stopwatchNs - time.toNanos());
    }

    public Duration until(Moment later) {
        return Duration.ofNanos(later.stopwatchNs - stopwatchNs);
    }

    /** The least that a true clock has moved by then. */
    public long leastNsUntil(Moment later) {
        long elapsedNs = until(later).toNanos();
        return elapsedNs - Math.abs(elapsedNs) / SLEW;
    }

    /** The most that a true clock has moved by then, unless the stopwatch has stood still. */
    public long mostNsUntil(Moment later) {
        return -later.leastNsUntil(this);
    }

    /** How much more the wall clock has moved than the stopwatch, which stands still in sleep. */
    public Duration uncounted(Moment later) {
        return Duration.ofNanos(later.wallNs - wallNs).minus(until(later));
    }

    /**
     * Whether one stopwatch has run from this moment to that one, which may be another process's. It has not after a sleep, after
     * a restart of the machine, or on another machine. A wall clock that was set in between looks the same.
     */
    public boolean runsTo(Moment later) {
        return !until(later).isNegative() && uncounted(later).abs().compareTo(STEP) < 0;
    }
}
