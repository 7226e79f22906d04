package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.NavigableSet;
import java.util.TreeSet;

/** How long one client expects a shard's answers to take, from the round trip, its own latest receipt and the latest notice. */
final class Pace {
    /** A slow moment says nothing about a bid that is sent this much later. */
    static final long MEMORY_NS = SECONDS.toNanos(5);

    /** A tick, a sync and the machines' jitter, which do not shrink with the round trip. */
    private static final long SLACK_NS = MILLISECONDS.toNanos(25);

    /** Validators whose receipts take longer have no time for standbys. A calm cluster 20 ms across takes 50 to 60. */
    private static final long STRAINED_NS = MILLISECONDS.toNanos(120);

    private static final long STRAINED_AT_THE_PEAK_NS = MILLISECONDS.toNanos(80);
    private static final long PEAK_NS = SECONDS.toNanos(8);
    private static final long BEFORE_A_CLOSE_NS = SECONDS.toNanos(180);
    private static final long AFTER_A_CLOSE_NS = SECONDS.toNanos(120);

    /** The median over the validators, which no few of them can move. This is taken for it until a connection has opened. */
    long roundTripNs = MILLISECONDS.toNanos(40);

    private final Transport transport;
    private final NavigableSet<Long> closesNs = new TreeSet<>();
    private long toldNs;
    private long toldBeforeNs;
    private long toldAtNs;
    private long tookNs;
    private long tookAtNs;
    private long slowUntilNs;

    Pace(Transport transport) {
        this.transport = transport;
        this.slowUntilNs = transport.monotonicNs();
        this.toldAtNs = slowUntilNs - Route.HEARSAY_NS;
    }

    long calmNoticeNs() {
        return roundTripNs * 5 / 4 + SLACK_NS;
    }

    long calmReceiptNs() {
        return roundTripNs * 23 / 4 + SLACK_NS;
    }

    long handshakeNs() {
        return 3 * roundTripNs;
    }

    /** Where ticks are slow, notices wait in the same queues, and a try for each late one would keep those full. */
    long noticeNs() {
        return Math.max(calmNoticeNs(), Math.min(expectedNs() * 2 / 3, Pacer.TROUBLE_NS));
    }

    /** What a receipt has lately taken, or is said to take. */
    long expectedNs() {
        long nowNs = transport.monotonicNs();
        return Math.max(nowNs - toldAtNs < Route.HEARSAY_NS ? toldNs : 0, nowNs - tookAtNs < MEMORY_NS ? tookNs : 0);
    }

    /** One validator that has just stalled tells of a long wait by itself, and that is when standbys pay. */
    boolean isStrained(long untilCloseNs) {
        long ageNs = transport.monotonicNs() - toldAtNs;
        if (untilCloseNs < PEAK_NS && tookNs > calmReceiptNs() * 4 / 5 && ageNs < MEMORY_NS) {
            return true;
        }
        return (toldNs > STRAINED_NS && ageNs < MEMORY_NS)
                || (untilCloseNs < PEAK_NS
                        && Math.min(toldNs, toldBeforeNs) > STRAINED_AT_THE_PEAK_NS
                        && ageNs < Route.HEARSAY_NS);
    }

    /** Whether no validator has taken a bid of late. */
    boolean isIdle() {
        return transport.monotonicNs() - toldAtNs > MEMORY_NS;
    }

    boolean isSlow() {
        return slowUntilNs - transport.monotonicNs() > 0 && isAround(BEFORE_A_CLOSE_NS, AFTER_A_CLOSE_NS);
    }

    /** Whether it is now so near a close. */
    boolean isAround(long beforeNs, long afterNs) {
        Long closeNs = closesNs.ceiling(transport.wallNs() - afterNs);
        return closeNs != null && closeNs - transport.wallNs() < beforeNs;
    }

    void expect(long closeNs) {
        closesNs.headSet(transport.wallNs() - AFTER_A_CLOSE_NS).clear();
        closesNs.add(closeNs);
    }

    /** @param isFirst whether it is a request's first notice */
    void onTold(long waitNs, boolean isFirst) {
        if (isFirst) {
            toldBeforeNs = toldNs > 0 ? toldNs : waitNs;
        }
        toldNs = waitNs;
        toldAtNs = transport.monotonicNs();
        onWaited(waitNs);
    }

    /** A quick receipt shows that any slow sign was one validator's, or a lie. */
    void onReceipt(long waitNs) {
        tookNs = waitNs;
        tookAtNs = transport.monotonicNs();
        slowUntilNs = waitNs <= 2 * calmReceiptNs() ? tookAtNs : slowUntilNs;
        onWaited(waitNs - calmReceiptNs());
    }

    /** Something that works has taken so long. */
    void onWaited(long waitNs) {
        if (waitNs > Pacer.TROUBLE_NS) {
            slowUntilNs = transport.monotonicNs() + 2 * MEMORY_NS;
        }
    }
}
