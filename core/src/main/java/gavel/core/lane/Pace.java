package gavel.core.lane;

import java.time.Duration;

/**
 * How often a lane may start a round. Every round costs every voter a certificate check however few bids it carries, so
 * lanes that spin as fast as the network allows can use up a slow or shared machine and make everyone wait longer.
 */
final class Pace {
    private static final long FASTEST_NS = Duration.ofMillis(25).toNanos();
    private static final long SLOWEST_NS = Duration.ofMillis(200).toNanos();

    /** Voting may take one part in this many of the core thread's time. */
    private static final int PARTS = 5;

    private static final int SMOOTHING = 64;

    private final int lanes;
    private long voteNs;

    Pace(int lanes) {
        this.lanes = lanes;
    }

    /** Records that deciding on this many proposals took this long. One pause moves the average only a little. */
    void voted(int proposals, long tookNs) {
        long eachNs = Math.min(tookNs / proposals, SLOWEST_NS / lanes / PARTS);
        voteNs += (eachNs - voteNs) / SMOOTHING;
    }

    long roundNs() {
        return Math.max(FASTEST_NS, voteNs * lanes * PARTS);
    }
}
