package gavel.client;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** How long one {@link Delivery} waits between tries. Waits grow each time, and the close cuts them short. */
final class Waits {
    private static final long MS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long BOLDEST_NS = 40 * MS;
    private static final long SHORTEST_PAUSE_NS = 20 * MS;
    private static final long LONGEST_PAUSE_NS = 500 * MS;
    private static final int MOST_DOUBLINGS = 5;

    private final Bidding bidding;
    private int pauses;
    private int backOffs;

    Waits(Bidding bidding) {
        this.bidding = bidding;
    }

    /** Near the close, leaves time for two more tries. */
    long bolder(long waitNs) {
        long leftNs = bidding.untilCloseNs();
        return leftNs > BOLDEST_NS ? Math.min(waitNs, Math.max(BOLDEST_NS, leftNs / 3)) : waitNs;
    }

    /** For when no validator is worth asking. */
    long nextPauseNs() {
        return bolder(jittered(Math.min(LONGEST_PAUSE_NS, SHORTEST_PAUSE_NS << Math.min(pauses++, MOST_DOUBLINGS))));
    }

    /**
     * For when validators are busy. Past capacity the refused pile up, and refusing them all again and again would take
     * the validators from their work. So each wait is twice the last, and only the first is cut very short by the close.
     */
    long nextBackOffNs(long hintNs) {
        long waitNs = Math.clamp(hintNs, SHORTEST_PAUSE_NS, LONGEST_PAUSE_NS) << Math.min(backOffs, MOST_DOUBLINGS);
        long boundNs = backOffs++ == 0 ? bolder(waitNs) : Math.max(LONGEST_PAUSE_NS, bidding.untilCloseNs() / 2);
        return jittered(Math.min(waitNs, boundNs));
    }

    private static long jittered(long mostNs) {
        return ThreadLocalRandom.current().nextLong(mostNs / 2, mostNs);
    }
}
