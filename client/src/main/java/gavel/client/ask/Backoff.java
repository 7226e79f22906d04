package gavel.client.ask;

import gavel.client.policy.Transport;
import java.time.Duration;

/**
 * Spaces out the tries of one wait for a result as they fail. All traders wait at once, and validators that are too busy to
 * answer need their cores for the opening. For the client's loop.
 */
final class Backoff {
    /** A trader has about so many other connections. */
    private static final int FREE_FAILURES = 4;

    private static final Duration FIRST_PAUSE = Duration.ofMillis(250);

    private final Transport transport;
    private int failures;
    private long untilNs;

    Backoff(Transport transport) {
        this.transport = transport;
        this.untilNs = transport.monotonicNs();
    }

    void onFailure() {
        if (++failures > FREE_FAILURES) {
            long pauseNs = Math.min(
                    FIRST_PAUSE.toNanos() << Math.min(failures - FREE_FAILURES - 1, 8), Inquiry.POLL.toNanos());
            untilNs = transport.monotonicNs() + transport.random().nextLong(pauseNs / 2, pauseNs);
        }
    }

    /** How long the next try must still wait. */
    long leftNs() {
        return Math.max(0, untilNs - transport.monotonicNs());
    }
}
