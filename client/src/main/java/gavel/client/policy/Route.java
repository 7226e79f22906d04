package gavel.client.policy;

import java.util.concurrent.TimeUnit;

/** What one client knows about its way to one validator. */
final class Route {
    /** A full batch. Any more wait a tick for each batch ahead, so only then is a handshake worth its time. */
    static final int FULL_ENTRIES = 1024;

    /** Most clients bid only a few times in so long. */
    static final long HEARSAY_NS = TimeUnit.SECONDS.toNanos(20);

    private static final long GRUDGE_NS = TimeUnit.SECONDS.toNanos(10);

    private enum State {
        CLOSED,
        DIALLING,
        OPEN
    }

    final int validator;

    /** Its place in the client's own order of chance, which no validator knows. */
    final int lot;

    int entriesInFlight;

    /** The shortest that was measured. */
    long roundTripNs = Long.MAX_VALUE;

    /** When it was last heard, or else dialled. */
    long heardNs;

    /** When a request last began or ended on it. */
    long usedNs;

    long pingedNs;
    boolean isPinging;

    /**
     * Positive if it gave the latest receipt that it was asked for, and negative if it was late or gave none. The later, the larger. So a
     * client stays with a validator that serves it, and comes back to one that has not only after all the others.
     */
    long standing;

    private State state = State.CLOSED;
    private long toldNs;
    private long toldAtNs;
    private long struckUntilNs;
    private ValidatorSet namers = ValidatorSet.NONE;
    private long namedUntilNs;
    private long endedUntilNs;
    private boolean hasTimedOut;

    /** Whether it has been asked something since it was last heard, and by when it should have answered. */
    private boolean owing;

    private long dueNs;

    Route(int validator, int lot, long nowNs) {
        this.validator = validator;
        this.lot = lot;
        this.toldAtNs = nowNs;
        this.struckUntilNs = nowNs;
        this.namedUntilNs = nowNs;
        this.endedUntilNs = nowNs;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    boolean isLinked() {
        return state != State.CLOSED;
    }

    /** Whether a handshake, a pong or a notice is overdue, and it has said nothing else. */
    boolean isSilent(long nowNs) {
        return owing && nowNs - dueNs >= 0;
    }

    /** Whether it has just failed a bid or turned one away. */
    boolean isStruck(long nowNs) {
        return struckUntilNs - nowNs > 0;
    }

    /** Whether the latest notice has said that it is late in the ticks. */
    boolean isNamed(long nowNs) {
        return namedUntilNs - nowNs > 0;
    }

    /** Whether the notices of so many validators have, with none between that did not. */
    boolean isNamedBy(int witnesses, long nowNs) {
        return isNamed(nowNs) && namers.size() >= witnesses;
    }

    void name(int author, long nowNs) {
        namers = (isNamed(nowNs) ? namers : ValidatorSet.NONE).with(author);
        namedUntilNs = nowNs + HEARSAY_NS;
    }

    /** Validators differ about one that is barely late, so the earlier word still ranks it for a moment. */
    void leaveUnnamed(long nowNs) {
        namedUntilNs -= namers.size() > 0 ? HEARSAY_NS - Pace.MEMORY_NS : 0;
        namers = ValidatorSet.NONE;
    }

    void clear(long nowNs) {
        namedUntilNs = nowNs;
    }

    boolean hasJustEnded(long nowNs) {
        return endedUntilNs - nowNs > 0;
    }

    /** Whether its last handshake had no answer. */
    boolean hasTimedOut() {
        return hasTimedOut;
    }

    /** By its own word of a moment ago, or by an offer that it has not taken. An honest one would do so again, and a liar is no use. */
    boolean wouldDecline(long withinNs, long nowNs) {
        return toldNs > withinNs && nowNs - toldAtNs >= 0 && nowNs - toldAtNs < Pacer.LONGEST_GAP_NS;
    }

    /** It has said that its receipts take so long. */
    void told(long waitNs, long atNs) {
        toldNs = waitNs;
        toldAtNs = atNs;
    }

    /** Unless it takes the offer by {@code dueNs}, it says so by its silence. */
    void offered(long withinNs, long nowNs, long dueNs) {
        if (nowNs - toldAtNs >= 0) {
            told(withinNs * 3 / 2, dueNs);
        }
    }

    boolean isFull() {
        return entriesInFlight >= FULL_ENTRIES;
    }

    boolean isHeardSince(long sinceNs) {
        return isOpen() && heardNs - sinceNs > 0;
    }

    void strike(long nowNs) {
        struckUntilNs = nowNs + GRUDGE_NS;
    }

    void pardon(long nowNs) {
        struckUntilNs = nowNs;
    }

    void dialled(long nowNs) {
        state = State.DIALLING;
        heardNs = nowNs;
    }

    /** TCP and TLS take a round trip each. */
    void opened(long nowNs) {
        state = State.OPEN;
        roundTripNs = Math.min(roundTripNs, (nowNs - heardNs) / 2);
        endedUntilNs = nowNs;
        hasTimedOut = false;
        heard(nowNs);
    }

    void ended(boolean hasFailed, long nowNs) {
        hasTimedOut = !isOpen() && nowNs - heardNs > Dials.SLOW_HANDSHAKE_NS;
        endedUntilNs = hasFailed && (isOpen() || hasTimedOut) ? nowNs + GRUDGE_NS : endedUntilNs;
        state = State.CLOSED;
        isPinging = false;
        owing = false;
    }

    void heard(long nowNs) {
        heardNs = nowNs;
        owing = false;
    }

    /** It is silent from then on, unless it is heard. */
    void expectBy(long atNs) {
        dueNs = owing && dueNs - atNs < 0 ? dueNs : atNs;
        owing = true;
    }
}
