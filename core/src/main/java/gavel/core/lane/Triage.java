package gavel.core.lane;

import gavel.core.Host;
import gavel.core.Threshold;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Sorts arriving entries so that an account's burst, or a connection's forgeries, wait behind nobody but their own. */
final class Triage {
    private static final long WINDOW_NS = Duration.ofMillis(100).toNanos();
    private static final long SUSPICION_NS = Duration.ofSeconds(2).toNanos();

    /** By how many a sender's forgeries must outnumber its sound entries. */
    private static final int SUSPECT_SCORE = 16;

    /** The same for a whole connection, to which one account adds only until it is itself suspect. */
    private static final int CONNECTION_SCORE = 8 * SUSPECT_SCORE;

    private static final int ANY_ACCOUNT = -1;

    /** A forger can name any account, but not share its connection. */
    private record Sender(long connection, int account) {}

    private final Host host;
    private final Map<Sender, Integer> sent = new HashMap<>();
    private final Map<Sender, Integer> scores = new HashMap<>();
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
        if (score(connection, account) >= SUSPECT_SCORE || score(connection, ANY_ACCOUNT) >= CONNECTION_SCORE) {
            return Intake.Kind.SUSPECT;
        }
        return sent.merge(new Sender(connection, account), 1, Integer::sum) > host.threshold(Threshold.BURST)
                ? Intake.Kind.BULK
                : Intake.Kind.ORDINARY;
    }

    void checked(long connection, int account, boolean sound) {
        if (sound || score(connection, account) < SUSPECT_SCORE) {
            adjust(new Sender(connection, ANY_ACCOUNT), sound, CONNECTION_SCORE);
        }
        adjust(new Sender(connection, account), sound, SUSPECT_SCORE);
    }

    private int score(long connection, int account) {
        return scores.getOrDefault(new Sender(connection, account), 0);
    }

    private void adjust(Sender sender, boolean sound, int threshold) {
        if (sound) {
            scores.computeIfPresent(sender, (_, score) -> score > 1 ? score - 1 : null);
        } else {
            scores.merge(sender, 1, (score, one) -> Math.min(score + one, 4 * threshold));
        }
    }
}
