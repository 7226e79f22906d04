package gavel.core.intake;

import gavel.core.host.Host;
import gavel.core.host.Timer;
import gavel.core.room.Source;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Senders whose entries were mostly forged. All of them together
 * get a trickle of checks, which is enough for one that has mended its ways to show it.
 */
final class Suspects {
    /** By how many a sender's wasted checks must outnumber its useful ones. */
    private static final int SUSPECT_SCORE = 4;

    /** The same for a whole connection, to which one account adds only until it is itself suspect. */
    private static final int CONNECTION_SCORE = 8 * SUSPECT_SCORE;

    private static final int CHECKS_AT_ONCE = 32;
    private static final int MOST_REMEMBERED = 1 << 17;
    private static final int ANY_ACCOUNT = -1;

    private final Host host;
    private final SequencedMap<Source, Integer> scores = new LinkedHashMap<>();
    private long nextCheckNs;

    Suspects(Host host) {
        this.host = host;
        this.nextCheckNs = host.monotonicNs() - CHECKS_AT_ONCE * Timer.SUSPECT_CHECK.ns();
    }

    boolean includes(Source source) {
        return !scores.isEmpty() && (score(source) >= SUSPECT_SCORE || score(connectionOf(source)) >= CONNECTION_SCORE);
    }

    /** Whether one more of the suspects' entries may be checked now. */
    boolean takeCheck() {
        long nowNs = host.monotonicNs();
        if (nextCheckNs - nowNs > 0) {
            return false;
        }
        nextCheckNs = nowNs
                - Math.min(nowNs - nextCheckNs, CHECKS_AT_ONCE * Timer.SUSPECT_CHECK.ns())
                + Timer.SUSPECT_CHECK.ns();
        return true;
    }

    void forged(Source source) {
        if (score(source) < SUSPECT_SCORE) {
            raise(connectionOf(source), CONNECTION_SCORE);
        }
        raise(source, SUSPECT_SCORE);
    }

    void useful(Source source) {
        if (!scores.isEmpty()) {
            lower(connectionOf(source));
            lower(source);
        }
    }

    private int score(Source source) {
        return scores.getOrDefault(source, 0);
    }

    private void raise(Source source, int threshold) {
        scores.putLast(source, Math.min(score(source) + 1, 2 * threshold));
        if (scores.size() > MOST_REMEMBERED) {
            scores.pollFirstEntry();
        }
    }

    private void lower(Source source) {
        scores.computeIfPresent(source, (_, score) -> score > 1 ? score - 1 : null);
    }

    private static Source connectionOf(Source source) {
        return new Source(source.connection(), ANY_ACCOUNT);
    }
}
