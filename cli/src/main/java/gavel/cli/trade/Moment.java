package gavel.cli.trade;

import java.time.Instant;
import java.time.InstantSource;

/** The moment at which it was made, as a clock would give it now. It stays as long ago when that clock is set. */
final class Moment implements InstantSource {
    private final InstantSource clock;
    private final long stopwatchNs = System.nanoTime();

    Moment(InstantSource clock) {
        this.clock = clock;
    }

    @Override
    public Instant instant() {
        return clock.instant().minusNanos(System.nanoTime() - stopwatchNs);
    }
}
