package gavel.core.host;

/**
 * One peer's clock, as its heartbeats tell it. A heartbeat that has waited, in a link or through a pause of this process,
 * makes that clock seem behind, and none can make it seem ahead. So the one that shows it furthest on is believed.
 */
final class PeerClock {
    /**
     * A clock can be set back, so a reading lasts only to the end of the span after its own. Spans are counted in this
     * process's own beats, which a pause does not use up.
     */
    private static final int BEATS_IN_A_SPAN = 6;

    private final Host host;

    /** The highest readings of two spans, less the monotonic clock, which a step of this process's own clock leaves alone. */
    private long earlierNs = Long.MIN_VALUE;

    private long laterNs = Long.MIN_VALUE;
    private long spanBegan;
    private long aheadNs;

    PeerClock(Host host) {
        this.host = host;
    }

    /** @param beats how many times this process has beaten */
    void read(long wallNs, long beats) {
        if (beats - spanBegan >= BEATS_IN_A_SPAN) {
            spanBegan = beats;
            earlierNs = laterNs;
            laterNs = Long.MIN_VALUE;
        }
        long nowNs = host.monotonicNs();
        laterNs = Math.max(laterNs, wallNs - nowNs);
        aheadNs = Math.max(earlierNs, laterNs) + nowNs - host.wallNs();
    }

    /** How far it was ahead of this process's clock at the last heartbeat. */
    long aheadNs() {
        return aheadNs;
    }
}
