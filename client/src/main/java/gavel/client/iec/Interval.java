package gavel.client.iec;

import java.time.Duration;
import java.time.Instant;

/** From a start up to an end, which it does not include. */
record Interval(Instant start, Instant end) {
    static Interval in(Element element) {
        Interval interval =
                new Interval(element.one("start").time(), element.one("end").time());
        if (!interval.start.isBefore(interval.end)) {
            throw element.fault("its end is not after its start");
        }
        return interval;
    }

    long minutes() {
        return Duration.between(start, end).toMinutes();
    }

    boolean contains(Interval other) {
        return !other.start.isBefore(start) && !other.end.isAfter(end);
    }

    boolean overlaps(Interval other) {
        return start.isBefore(other.end) && other.start.isBefore(end);
    }

    Interval spanning(Interval other) {
        return new Interval(
                start.isBefore(other.start) ? start : other.start, end.isAfter(other.end) ? end : other.end);
    }
}
