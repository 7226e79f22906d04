package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Says when the notice or the receipt for a {@link Delivery}'s latest wave of requests is late. */
final class Lookout {
    /** A timer that fires this late shows that the thread is behind, so the answer may be waiting in its socket. */
    static final long BEHIND_NS = MILLISECONDS.toNanos(10);

    /** Copies need so long before the close even from a client that is next to the validators. */
    private static final long FOR_THE_COPIES_NS = MILLISECONDS.toNanos(400);

    /** Whether a notice has come since the latest wave. */
    boolean noticed;

    private final Delivery delivery;
    private final Routes routes;
    private final Transport transport;
    private long receiptDueNs;
    private long wayNs;

    /** How long after the latest wave it is late, however slow the cluster or this machine has lately been. */
    private long longestNs;

    private long waveNs;
    private boolean drawnOut;

    Lookout(Delivery delivery, Routes routes) {
        this.delivery = delivery;
        this.routes = routes;
        this.transport = routes.transport();
    }

    /** @param extraNs how much longer than usual the answer may take */
    void onWave(long extraNs) {
        noticed = false;
        waveNs = transport.monotonicNs();
        long leftNs = delivery.deadline.untilCloseNs();
        longestNs =
                leftNs <= 0 || delivery.isBurst() ? Long.MAX_VALUE : extraNs + Math.max(Deadline.LONG_NS, leftNs / 2);
        receiptDueNs = waveNs + extraNs + delivery.deadline.grown(routes.wordNs(), 1);
        lookIn(Math.min(longestNs, extraNs + delivery.deadline.grown(routes.noticeNs(leftNs), 4)));
    }

    /** @param notices how many its sender has sent */
    void onNotice(int notices) {
        if (notices == 1) {
            noticed = true;
            return;
        }
        // The second buys only the time until the third, since its sender may be about to die.
        long allowedNs = notices == 2
                ? Math.min(routes.trustNs(), delivery.ageNs() + 2 * routes.noticeNs())
                : Math.max(routes.trustNs(), routes.receiptNs());
        receiptDueNs = delivery.startNs + Math.max(allowedNs, receiptDueNs - delivery.startNs);
    }

    /**
     * A holder expects a wait. Copies would only lengthen one that is the whole cluster's, but that word may be a lie,
     * so it buys at most half of the time that was left.
     */
    void allow(long expectedNs) {
        long trustNs = routes.trustNs();
        long hadNs = delivery.ageNs() + delivery.deadline.untilCloseNs();
        long lastCallNs = Math.min(hadNs / 2, hadNs - Math.max(FOR_THE_COPIES_NS, trustNs));
        // The receipt comes the same way as the first notice did.
        wayNs = wayNs > 0 ? wayNs : Math.min(delivery.ageNs(), routes.noticeNs());
        long askedNs = wayNs + routes.calmNoticeNs() - routes.roundTripNs() + expectedNs * 3 / 2;
        long allowedNs = Math.min(askedNs, Math.max(trustNs, Math.min(lastCallNs, Deadline.LONG_NS)));
        receiptDueNs = delivery.startNs + Math.max(allowedNs, receiptDueNs - delivery.startNs);
        drawnOut |= askedNs > trustNs;
    }

    /** Whether a holder has told of a longer wait than notices alone excuse. */
    boolean isDrawnOut() {
        return drawnOut;
    }

    void lookIn(long delayNs) {
        lookIn(delayNs, true);
    }

    /** Never blames a validator for this machine's own delay in reading or verifying its answer. */
    private void lookIn(long delayNs, boolean mayBeBehind) {
        long dueNs = transport.monotonicNs() + delayNs;
        delivery.schedule(delayNs, () -> {
            long nowNs = transport.monotonicNs();
            if (delivery.isOver()) {
                return;
            }
            long leftNs = Math.min(receiptDueNs - waveNs, longestNs) - (nowNs - waveNs);
            if (noticed && leftNs > 0) {
                lookIn(leftNs);
            } else if ((mayBeBehind && nowNs - dueNs > BEHIND_NS)
                    || delivery.attempts.any(attempt -> attempt.replied)) {
                lookIn(BEHIND_NS, false);
            } else {
                delivery.onLate(nowNs);
            }
        });
    }
}
