package gavel.protocol.roll;

import java.time.Duration;

/** The times around an unsettled auction's close in which validators push less. A watcher must not take that for a fault. */
public enum Hush {
    /** Only pages, and accounts that would fall far behind, get pushes. */
    PROGRAMS(Duration.ofSeconds(15)),
    /** A few pages get a push each second. Nobody else gets any. */
    ALL(Duration.ofSeconds(5));

    /** It ends with the auction, and at the latest so long after the close. */
    public static final Duration LONGEST_AFTER = Duration.ofMinutes(1);

    private final Duration before;

    Hush(Duration before) {
        this.before = before;
    }

    public boolean covers(long closeNs, long nowNs) {
        return closeNs - nowNs < before.toNanos() && nowNs - closeNs < LONGEST_AFTER.toNanos();
    }
}
