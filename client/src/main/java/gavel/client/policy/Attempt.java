package gavel.client.policy;

import gavel.protocol.api.Answers;
import gavel.protocol.api.Exclusion;
import gavel.protocol.api.Outlook;
import gavel.wire.Digest;
import java.util.List;

/** One delivery's part in one request to one validator. It keeps that validator's {@link Route} up to date. */
final class Attempt implements Errands.Listener {
    /** In place of a wave, for a {@link Standby} that has taken the entries. Nothing waits for it, and its times say nothing. */
    static final int STANDBY = -1;

    /** A request that asks for a receipt within so long is not choosy. It only may go as a datagram. */
    static final long ANY_WAIT_NS = 8 * Deadline.LONG_NS;

    final Route route;
    final List<Parcel> asked;
    final int wave;
    final long sentNs;

    /** Whether the validator is to take the entries only if it is quick. */
    final boolean choosy;

    final long withinNs;

    /** Whether the validator is to keep the entries through an outage. One is enough. */
    final boolean asksToBeKept;

    int notices;
    boolean replied;
    long repliedNs;

    private final Delivery delivery;
    private final Routes routes;
    private final boolean wasOpen;

    Attempt(Delivery delivery, Routes routes, Route route, List<Parcel> asked, int wave, long withinNs) {
        this.delivery = delivery;
        this.routes = routes;
        this.route = route;
        this.asked = asked;
        this.wave = wave;
        this.choosy = isChoosy(withinNs);
        this.withinNs = withinNs;
        this.asksToBeKept = wave != STANDBY
                && delivery.deadline.untilCloseNs() < Outage.KEPT_IN_THE_LAST_NS
                && !delivery.attempts.haveAPlace();
        this.sentNs = routes.transport().monotonicNs();
        this.wasOpen = route.isOpen();
        delivery.trail.note(wave == STANDBY ? "standby" : wasOpen ? "ask" : "dial", route.validator);
    }

    static boolean isChoosy(long withinNs) {
        return withinNs > 0 && withinNs != ANY_WAIT_NS;
    }

    @Override
    public void onNotice() {
        route.copiesTaken += notices++ == 0 && isCopy() ? 1 : 0;
        delivery.trail.note("notice", route.validator);
        delivery.onNotice(this);
    }

    @Override
    public void onOutlook(Outlook outlook) {
        delivery.trail.note("waitMs", outlook.waitMs());
        delivery.onOutlook(this, outlook);
    }

    @Override
    public void onAnswers(Answers answers) {
        end();
        delivery.trail.note("answer", route.validator);
        route.heard(repliedNs);
        delivery.onAnswers(this, answers);
    }

    @Override
    public void onFailure(boolean mayHaveArrived) {
        end();
        delivery.trail.note("failed", route.validator);
        delivery.fail(this, mayHaveArrived);
    }

    @Override
    public void onLost() {
        end();
        delivery.trail.note("lost", route.validator);
        delivery.onLost(this);
    }

    /** Takes these parcels for late, and returns true, if the proof holds for them. */
    boolean exclude(Exclusion proof, List<Parcel> late) {
        Errands errands = delivery.errands;
        List<Digest> slots = late.stream()
                .map(parcel -> parcel.slot(errands.auction(), errands.shard()))
                .toList();
        boolean holds = proof.proves(routes.cluster(), errands.auction(), errands.shard(), slots);
        if (holds) {
            late.forEach(Parcel::exclude);
        }
        return holds;
    }

    /**
     * Pings its connection a few times until the answer comes. If the last packet of the request or the reply is lost, TCP waits
     * 200 ms, but a later packet shows the loss in one round trip. That is far cheaper than a copy of a burst.
     */
    void nudge() {
        var _ = routes.transport().after(routes.calmNoticeNs(), () -> {
            if (!replied && delivery.ageNs() < routes.trustNs()) {
                routes.pingInItsTurn(route);
                nudge();
            }
        });
    }

    /** Whether its answer took no longer than a calm validator's first notice does. */
    boolean wasPrompt() {
        return repliedNs - sentNs <= routes.calmNoticeNs() + (wasOpen ? 0 : routes.handshakeNs());
    }

    /** Whether its waits are the cluster's own, with no handshake or burst in them. */
    boolean isTypical() {
        return wasOpen && wave != STANDBY && !delivery.isBurst();
    }

    void measure() {
        if (isTypical()) {
            routes.receiptTook(route, repliedNs - sentNs, wave != 1, notices > 1);
        }
    }

    private boolean isCopy() {
        return choosy && wave > 1;
    }

    private void end() {
        route.copiesTaken -= notices > 0 && isCopy() ? 1 : 0;
        replied = true;
        repliedNs = routes.transport().monotonicNs();
        route.used(-asked.size(), repliedNs);
    }
}
