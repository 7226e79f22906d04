package gavel.node.watch;

import java.time.Duration;

/** A process as its warm-up sees it. For any thread. */
public interface Warming {
    /** Whether it has nothing more urgent to do since its start. */
    boolean mayPractise();

    /** Whether an unsettled auction closes this soon, or has closed. */
    boolean closesWithin(Duration soon);

    /** Whether its first work will be to fetch an auction that it has had no part in. */
    default boolean isSpare() {
        return false;
    }

    void warmth(Warmth reached);
}
