package gavel.core.lane;

import gavel.core.Host;
import java.time.Duration;
import java.util.Arrays;

/**
 * Whether this process is much slower than a quorum, and so a poor place for a bid. It is if, in two thirds of
 * the lanes, half the batches are certified before it has looked at them. A quorum looks at every batch in time, so
 * the average process is late for at most n - q in n of them, however slow the cluster. That makes it unlikely, but not
 * impossible, that most are behind at once. Liars own too few lanes to make one so.
 */
final class Lag {
    private static final long WINDOW_NS = Duration.ofSeconds(1).toNanos();
    private static final int FEWEST_BATCHES = 5;

    private final Host host;
    private final int[] seen;
    private final int[] late;
    private long windowStartNs;
    private boolean behind;

    Lag(Host host, int validators) {
        this.host = host;
        this.seen = new int[validators + 1];
        this.late = new int[validators + 1];
        this.windowStartNs = host.monotonicNs();
    }

    void saw(int owner, boolean alreadyCertified) {
        roll();
        seen[owner]++;
        late[owner] += alreadyCertified ? 1 : 0;
    }

    boolean isBehind() {
        roll();
        return behind;
    }

    private void roll() {
        long ageNs = host.monotonicNs() - windowStartNs;
        if (ageNs < WINDOW_NS) {
            return;
        }
        int ahead = 0;
        for (int owner = 1; owner < seen.length; owner++) {
            ahead += seen[owner] >= FEWEST_BATCHES && 2 * late[owner] >= seen[owner] ? 1 : 0;
        }
        behind = ageNs < 2 * WINDOW_NS && 3 * ahead >= 2 * (seen.length - 1);
        windowStartNs += ageNs;
        Arrays.fill(seen, 0);
        Arrays.fill(late, 0);
    }
}
