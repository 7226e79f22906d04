package gavel.core.lane;

import gavel.core.Host;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Sorts arriving entries so that an account's burst, or a connection's forgeries, wait behind nobody but their own. */
final class Triage {
    private static final long WINDOW_NS = Duration.ofMillis(100).toNanos();
    private static final long SUSPICION_NS = Duration.ofSeconds(2).toNanos();

    /** Entries of one account on one connection in a window, past which they are bulk. */
    private static final int ORDINARY_ENTRIES = 32;

    /** By how many a connection's forgeries must outnumber its sound entries. */
    private static final int SUSPECT_SCORE = 16;

    /** A forger can name any account, but not share its connection. */
    private record Sender(long connection, int account) {}

    private final Host host;
    private final Map<Sender, Integer> sent = new HashMap<>();
    private final Map<Long, Integer> scores = new HashMap<>();
    private long windowStartNs;
    private long suspicionStartNs;

    Triage(Host host) {
        this.host = host;
        this.windowStartNs = host.monotonicNs();
        this.suspicionStartNs = windowStartNs;
    }

    Intake.Kind sort(long connection, int account) {
        long nowNs = host.monotonicNs();
        if (nowNs - windowStartNs >= WINDOW_NS) {
            windowStartNs = nowNs;
            sent.clear();
        }
        if (nowNs - suspicionStartNs >= SUSPICION_NS) {
            suspicionStartNs = nowNs;
            scores.replaceAll((_, score) -> score / 2);
            scores.values().removeIf(score -> score == 0);
        }
        if (scores.getOrDefault(connection, 0) >= SUSPECT_SCORE) {
            return Intake.Kind.SUSPECT;
        }
        return sent.merge(new Sender(connection, account), 1, Integer::sum) > ORDINARY_ENTRIES
                ? Intake.Kind.BULK
                : Intake.Kind.ORDINARY;
    }

    void checked(long connection, boolean sound) {
        if (sound) {
            scores.computeIfPresent(connection, (_, score) -> score > 1 ? score - 1 : null);
        } else {
            scores.merge(connection, 1, (score, one) -> Math.min(score + one, 4 * SUSPECT_SCORE));
        }
    }
}
