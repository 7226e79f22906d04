package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How long one {@link Delivery} has left, and so how long it may wait. */
final class Deadline {
    /** A bid whose next try may come too late has a validator keep its place. */
    static final long KEPT_IN_THE_LAST_NS = 3 * Pacer.LONGEST_GAP_NS;

    /** No word of a long wait buys more. */
    static final long LONG_NS = MILLISECONDS.toNanos(1_000);

    /** A receipt can follow the close, and this machine's clock may be a little fast. */
    private static final long GRACE_NS = MILLISECONDS.toNanos(3_000);

    /** A validator that has taken the entries holds them until the cut says whether they count, for 8 s at most. */
    private static final long FOR_THE_CUT_NS = MILLISECONDS.toNanos(9_000);

    /** So near the close, no time is spared. */
    private static final long HURRY_NS = MILLISECONDS.toNanos(10_000);

    /** So near the close, a stall is worth a standby. */
    private static final long RUSH_NS = MILLISECONDS.toNanos(91_000);

    /** Offers need so long before the close even from a client that is next to the validators. */
    private static final long FOR_THE_OFFERS_NS = MILLISECONDS.toNanos(400);

    private final Routes routes;
    private final Transport transport;
    private final long closeNs;
    private final boolean beganBeforeTheClose;
    private final long closesAtNs;
    private long graceNs = GRACE_NS;

    Deadline(Routes routes, long closeNs) {
        this.routes = routes;
        this.transport = routes.transport;
        this.closeNs = closeNs;
        this.beganBeforeTheClose = leftNs() > 0;
        this.closesAtNs = transport.monotonicNs() + Math.max(0, leftNs());
    }

    long leftNs() {
        return closeNs - transport.wallNs();
    }

    /** After crashes a quorum may need everyone, so a stall stops all lanes alike. */
    boolean isWorthAStandby() {
        long leftNs = leftNs();
        return leftNs > 0 && leftNs <= RUSH_NS && !routes.pace.isStrained(leftNs) && !routes.hasSeenACrash();
    }

    boolean beganBeforeTheClose() {
        return beganBeforeTheClose;
    }

    /** How long a wait can be drawn out at no risk to the entries: a twentieth of the time until they must hurry. */
    long spareNs() {
        return Math.clamp((leftNs() - HURRY_NS) / 20, 0, LONG_NS);
    }

    /** How long a notice may take. A slow cluster buys at most a third of the time that is left. */
    long noticeNs() {
        long leftNs = leftNs();
        // Crashes that close their connections leave no silent validators, and the rest with more to do.
        long noticeNs = Math.max(routes.pace.noticeNs(), routes.hasSeenACrash() ? 2 * routes.pace.calmReceiptNs() : 0);
        return leftNs > 0 ? Math.clamp(leftNs / 3, routes.pace.calmNoticeNs(), noticeNs) : noticeNs;
    }

    /** For how long in all a slow cluster excuses a holder that has had the entries so long. Offers then still have the time that they need. */
    long excuseNs(long heldNs) {
        long hadNs = heldNs + leftNs();
        long leastNs = Math.min(hadNs / 2, 2 * routes.pace.calmReceiptNs());
        long mostNs = Math.min(Math.max(leastNs, hadNs - heldCallNs()), LONG_NS);
        return Math.min(routes.pace.calmNoticeNs() + routes.pace.expectedNs() * 3 / 2, mostNs);
    }

    /** An offer is taken only where a receipt would come within so long: the wait so far, but less if the holder still has its
     * excuse, and twice that at the last call if it has none. */
    long worthTakingNs(long heldNs) {
        boolean isExcused = heldNs < routes.pace.expectedNs() * 3 / 2;
        return Math.max(
                1, isExcused ? (heldNs - routes.pace.roundTripNs) * 3 / 4 : isTheLastCall() ? 2 * heldNs : heldNs);
    }

    /** Whether a try that left so long ago had no time for a receipt and then an offer. */
    boolean isTooLateForOffers(long sinceNs) {
        long receiptNs = routes.pace.calmReceiptNs();
        return leftNs() + sinceNs < receiptNs + Math.min(receiptNs, FOR_THE_OFFERS_NS / 3);
    }

    /** How long a holder has after the close, when receipts wait for the cut, which a crowd of tries would delay. */
    long forTheCutNs() {
        return spread(routes.isSlow() ? 2 * LONG_NS : LONG_NS);
    }

    /** Whether offers that go now are the last that can help. */
    boolean isTheLastCall() {
        return leftNs() < heldCallNs() + routes.pace.calmReceiptNs();
    }

    /**
     * The longest that a turn which is due after {@code delayNs} may wait. No wait steps over the last moment at which a try is sure to be in
     * time. New bids still count after that, so one that no validator holds has two more calls, each when what is left has halved.
     */
    long untilNextCallNs(boolean isHeld, long delayNs) {
        for (int call = 0; call < (isHeld ? 1 : 3); call++) {
            long untilNs = leftNs() - (isHeld ? heldCallNs() : spread(2 * routes.pace.calmReceiptNs() >> call));
            if (untilNs > Pacer.BEHIND_NS) {
                return untilNs;
            }
        }
        return leftNs() > 0 ? delayNs : Long.MAX_VALUE;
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

    private long heldCallNs() {
        return spread(Math.max(FOR_THE_OFFERS_NS, 2 * routes.pace.calmReceiptNs()));
    }

    /** Each client adds up to three eighths of its own, so that the crowd's last tries do not come in one instant. */
    private long spread(long marginNs) {
        return marginNs + marginNs * Math.floorMod(routes.all.getFirst().lot, 384) / 1_024;
    }
}
