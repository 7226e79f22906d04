package gavel.client;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Between instants and the cluster's nanoseconds since 1970. */
public final class Times {
    private Times() {}

    public static long nowNs() {
        return toNs(Instant.now());
    }

    public static long toNs(Instant instant) {
        return ChronoUnit.NANOS.between(Instant.EPOCH, instant);
    }

    public static Instant instant(long timeNs) {
        return Instant.EPOCH.plusNanos(timeNs);
    }
}
