package gavel.client.clock;

import java.time.Duration;

/** What is known of the validators' time at one moment of this machine's. */
public record TimeBounds(Moment at, long leastNs, long mostNs) {
    /** The bounds at an earlier moment, however the stopwatch was slewed in between. They leave out any sleep. */
    public TimeBounds backTo(Moment earlier) {
        return new TimeBounds(earlier, leastNs - earlier.mostNsUntil(at), mostNs - earlier.leastNsUntil(at));
    }

    /** The same if the stopwatch was true. */
    public TimeBounds plainlyBackTo(Moment earlier) {
        long elapsedNs = earlier.until(at).toNanos();
        return new TimeBounds(earlier, leastNs - elapsedNs, mostNs - elapsedNs);
    }

    /** The moment must be this process's. */
    public boolean isSince(Moment moment) {
        return !moment.until(at).isNegative();
    }

    /** It is zero for a time within the bounds. */
    public Duration distanceTo(long timeNs) {
        return Duration.ofNanos(Math.max(0, Math.max(leastNs - timeNs, timeNs - mostNs)));
    }
}
