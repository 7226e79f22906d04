package gavel.client.policy;

import java.util.concurrent.TimeUnit;

/** What one client knows about its way to one validator. */
final class Route {
    /** The best come first. */
    enum Grade {
        GOOD,
        SLOW,
        /** Like slowness, that may be everyone's trouble, which a handshake would add to. */
        BUSY,
        /** Another validator has named it as one that is late in the ticks. */
        LAGGING,
        DIALLING,
        UNCONNECTED,
        /** It has its share of a burst. */
        FULL,
        /** It lied, hung up or said that it cannot serve. */
        FAILED,
        /** It has said nothing at all, and a handshake, a pong or a notice is overdue. */
        SILENT
    }

    private enum State {
        CLOSED,
        DIALLING,
        OPEN
    }

    /** A full batch. Any more wait a tick for each batch ahead, so only then is a handshake worth its time. */
    static final int FULL_ENTRIES = 1024;

    private static final long GRUDGE_NS = TimeUnit.SECONDS.toNanos(10);

    /** Most clients bid only a few times in so long. */
    static final long HEARSAY_NS = TimeUnit.SECONDS.toNanos(20);

    final int validator;

    /** Whether it has turned a bid away since its last receipt, and others have yet to be asked. */
    boolean hasHadItsTurn;

    /** The copies of held bids that it has taken, and has yet to answer. */
    int copiesTaken;

    private State state = State.CLOSED;
    private Grade blame = Grade.GOOD;
    private long blamedNs;
    private boolean named;
    private long namedNs;
    private long toldNs;
    private long toldAtNs;
    private boolean hasRefused;
    private boolean broke;
    private int entriesInFlight;
    private long roundTripNs = Long.MAX_VALUE;

    /** When it was last heard, or else dialled. */
    private long heardNs;

    private long usedNs;
    private long pingedNs;
    private boolean pinging;

    /** Whether it has been asked something since it was last heard, and by when it should have answered. */
    private boolean owing;

    private long dueNs;

    Route(int validator) {
        this.validator = validator;
    }

    Grade grade(long nowNs) {
        if (isSilent(nowNs)) {
            return Grade.SILENT;
        }
        Grade blamed = nowNs - blamedNs < GRUDGE_NS ? blame : Grade.GOOD;
        Grade plain = entriesInFlight >= FULL_ENTRIES
                ? Grade.FULL
                : switch (state) {
                    case OPEN -> isNamed(nowNs) ? Grade.LAGGING : Grade.GOOD;
                    case DIALLING -> Grade.DIALLING;
                    case CLOSED -> Grade.UNCONNECTED;
                };
        return blamed.compareTo(plain) > 0 ? blamed : plain;
    }

    /** It says that its own receipts take so long. */
    void told(long waitNs, boolean inARefusal, long nowNs) {
        hasRefused = inARefusal;
        toldNs = waitNs;
        toldAtNs = nowNs;
    }

    /** Whether it told that in refusing a request. */
    boolean hasRefused() {
        return hasRefused;
    }

    long toldNs() {
        return toldNs;
    }

    long toldAtNs() {
        return toldAtNs;
    }

    /** Whether its connection was open, and has ended of late by no wish of the client's. */
    boolean hasJustBroken(long nowNs) {
        return broke && !isLinked() && nowNs - blamedNs < GRUDGE_NS;
    }

    boolean isNamed(long nowNs) {
        return named && nowNs - namedNs < HEARSAY_NS;
    }

    void setNamed(boolean isLagging, long nowNs) {
        named = isLagging;
        namedNs = nowNs;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    boolean isLinked() {
        return state != State.CLOSED;
    }

    boolean isPinging() {
        return pinging;
    }

    boolean isSilent(long nowNs) {
        return owing && nowNs - dueNs >= 0;
    }

    int entriesInFlight() {
        return entriesInFlight;
    }

    /** The shortest that was measured, or {@code Long.MAX_VALUE}. */
    long roundTripNs() {
        return roundTripNs;
    }

    long heardNs() {
        return heardNs;
    }

    long pingedNs() {
        return pingedNs;
    }

    boolean isHeardSince(long sinceNs) {
        return isOpen() && heardNs - sinceNs > 0;
    }

    /** When a request last began or ended on it. */
    long usedNs() {
        return usedNs;
    }

    void dialled(long nowNs) {
        state = State.DIALLING;
        heardNs = nowNs;
        usedNs = nowNs;
    }

    /** TCP and TLS take a round trip each. */
    void opened(long nowNs) {
        state = State.OPEN;
        answeredIn((nowNs - heardNs) / 2);
        heard(nowNs);
    }

    void ended(Grade why, long nowNs) {
        broke = why == Grade.FAILED && (broke || isOpen());
        state = State.CLOSED;
        pinging = false;
        owing = false;
        blame = why;
        blamedNs = nowNs;
    }

    void pinged(long nowNs) {
        pinging = true;
        pingedNs = nowNs;
    }

    /** Returns how long the ping took. */
    long ponged(long nowNs) {
        pinging = false;
        answeredIn(nowNs - pingedNs);
        heard(nowNs);
        return nowNs - pingedNs;
    }

    /** Returns whether it never was so quick. */
    boolean answeredIn(long waitNs) {
        roundTripNs = Math.min(roundTripNs, waitNs);
        return roundTripNs == waitNs;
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

    void used(int moreEntries, long nowNs) {
        entriesInFlight += moreEntries;
        usedNs = nowNs;
    }

    /** A lighter blame does not lift a heavier one. */
    void blame(Grade grade, long nowNs) {
        if (grade.compareTo(blame) >= 0 || nowNs - blamedNs >= GRUDGE_NS) {
            blame = grade;
            blamedNs = nowNs;
        }
    }

    void pardon() {
        blame = Grade.GOOD;
        hasHadItsTurn = false;
    }
}
