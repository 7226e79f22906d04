package gavel.client.policy;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps of one bid or one wait for a result, for the log if it turns out slow. It costs a string for each, so it is off unless
 * {@code -Dorg.slf4j.simpleLogger.log.gavel=debug} is given. Turn it on to trace a rehearsal's missed bids, as in
 * journal/silent-validators.md. For the client's loop.
 */
public final class Trail {
    private static final Logger LOG = LoggerFactory.getLogger(Trail.class);
    private static final Trail OFF = new Trail(null);

    private final @Nullable StringBuilder steps;
    private final long startNs = System.nanoTime();
    private boolean ended;

    private Trail(@Nullable StringBuilder steps) {
        this.steps = steps;
    }

    public static Trail begin() {
        return LOG.isDebugEnabled() ? new Trail(new StringBuilder()) : OFF;
    }

    public void note(String step, long number) {
        if (steps != null && !ended) {
            steps.append(ageMs())
                    .append(':')
                    .append(step)
                    .append('=')
                    .append(number)
                    .append(' ');
        }
    }

    /** Logs it once, if it has taken so long. */
    public void end(String what, long longMs) {
        if (steps != null && !ended) {
            ended = true;
            if (ageMs() >= longMs) {
                LOG.debug("{} took {} ms: {}", what, ageMs(), steps);
            }
        }
    }

    private long ageMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    }
}
