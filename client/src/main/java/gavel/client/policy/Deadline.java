package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How long one {@link Delivery} has waited and has left, and its one timer. */
final class Deadline {
    /** Far longer than a calm cluster takes. No wait grows past it, so bids are back soon after an outage. */
    static final long LONG_NS = MILLISECONDS.toNanos(1_000);

    /** A receipt can follow the close, and this machine's clock may be a little fast. */
    private static final long GRACE_NS = MILLISECONDS.toNanos(3_000);

    /** A validator that has taken the entries holds them until the cut says whether they count, for 8 s at most. */
    private static final long FOR_THE_CUT_NS = MILLISECONDS.toNanos(9_000);

    /** So near the close, no time is spared. */
    private static final long HURRY_NS = MILLISECONDS.toNanos(10_000);

    /** So near the close, validators are short of time for packets, and a stall is worth a {@link Standby}. */
    private static final long RUSH_NS = MILLISECONDS.toNanos(91_000);

    private final Transport transport;
    private final long closeNs;
    private final long startNs;
    private final long closesAtNs;
    private long graceNs = GRACE_NS;
    private Timer timer = Timer.NONE;

    Deadline(Transport transport, long closeNs) {
        this.transport = transport;
        this.closeNs = closeNs;
        this.startNs = transport.monotonicNs();
        this.closesAtNs = startNs + Math.max(0, untilCloseNs());
    }

    long untilCloseNs() {
        return closeNs - transport.wallNs();
    }

    boolean isInTheRush() {
        long leftNs = untilCloseNs();
        return leftNs > 0 && leftNs <= RUSH_NS;
    }

    boolean beganBeforeTheClose() {
        return closesAtNs != startNs;
    }

    /** How long a wait can be drawn out at no risk to the entries: a twentieth of the time until they must hurry. */
    long spareNs() {
        return Math.clamp((untilCloseNs() - HURRY_NS) / 20, 0, LONG_NS);
    }

    /** A wait grows to such a part of the time so far, but not past half the time that is left until the close. */
    long grown(long waitNs, int part) {
        long grownNs = Math.min(LONG_NS, (transport.monotonicNs() - startNs) / part);
        long leftNs = untilCloseNs();
        return Math.max(waitNs, leftNs > 0 ? Math.min(grownNs, leftNs / 2) : grownNs);
    }

    /**
     * When the entries' fate is given up as unknown.
     *
     * @param isHeld whether a validator has taken them and has yet to answer
     */
    long giveUpNs(boolean isHeld) {
        if (isHeld && transport.monotonicNs() - closesAtNs >= graceNs) {
            graceNs = FOR_THE_CUT_NS;
        }
        return closesAtNs + graceNs;
    }

    /** Replaces what was scheduled. */
    void schedule(long delayNs, Runnable action) {
        cancel();
        timer = transport.after(Math.max(0, Math.min(delayNs, giveUpNs(false) - transport.monotonicNs())), action);
    }

    void cancel() {
        timer.cancel();
    }
}
