package gavel.client.policy;

import gavel.protocol.api.Answers;
import gavel.protocol.api.Exclusion;
import gavel.protocol.api.Outlook;
import gavel.wire.Digest;
import java.util.List;

/** One delivery's part in one request to one validator. It keeps that validator's {@link Route} up to date. */
final class Attempt implements Errands.Listener {
    final Delivery delivery;
    final Route route;
    final Sent reason;
    final List<Parcel> asked;
    final long sentNs;

    /** Whether the validator is to keep the entries through an outage. One is enough. */
    final boolean asksToBeKept;

    /** The condition of an offer, and otherwise 0. */
    long withinNs;

    boolean isNoticed;
    boolean hasReplied;
    long repliedNs;

    private final Routes routes;
    private boolean isCarried;

    Attempt(Delivery delivery, Routes routes, Route route, Sent reason, boolean lacksAPlace) {
        this.delivery = delivery;
        this.routes = routes;
        this.route = route;
        this.reason = reason;
        this.asked = delivery.parcels.open();
        this.sentNs = routes.transport.monotonicNs();
        this.asksToBeKept = lacksAPlace && !isOptional();
        delivery.trail.note(reason.name(), route.validator);
        if (!isOptional()) {
            carry();
        }
    }

    /** Whether the validator may decline, and say so only with its next packet. Its silence then means nothing. */
    boolean isOptional() {
        return reason == Sent.STANDBY || reason == Sent.OFFER;
    }

    /** Whether the validator owes an answer. */
    boolean isAwaited() {
        return isNoticed || !isOptional();
    }

    @Override
    public void onNotice() {
        if (!isNoticed && !hasReplied) {
            isNoticed = true;
            carry();
            delivery.trail.note("notice", route.validator);
            route.heard(routes.transport.monotonicNs());
            if (reason != Sent.STANDBY && !delivery.isBurst) {
                routes.onPromptAnswer(route, route.heardNs - sentNs);
            }
        }
        if (!hasReplied) {
            delivery.onNotice(this);
        }
    }

    @Override
    public void onOutlook(Outlook outlook) {
        delivery.trail.note("waitMs", outlook.waitMs());
        routes.onOutlook(route, outlook, !isNoticed);
    }

    @Override
    public void onAnswers(Answers answers) {
        if (answers.answers().size() != asked.size() || answers.certificates().size() > asked.size()) {
            onFailure(true);
            return;
        }
        end("answer");
        route.heard(repliedNs);
        delivery.onAnswers(this, answers);
    }

    @Override
    public void onFailure(boolean mayHaveArrived) {
        end("failed");
        if (isAwaited()) {
            routes.strike(route);
        }
        delivery.onEnded(this, mayHaveArrived);
    }

    /** A busy client on a lossy line would soon have struck all its connections, and would dial for its next bids. */
    @Override
    public void onLost() {
        end("lost");
        routes.demote(route);
        delivery.onEnded(this, true);
    }

    /** Takes these parcels for late, and returns true, if the proof holds for them. */
    boolean exclude(Exclusion proof, List<Parcel> late) {
        Errands errands = delivery.errands;
        List<Digest> slots = late.stream()
                .map(parcel -> parcel.slot(errands.auction(), errands.shard()))
                .toList();
        boolean holds = proof.proves(routes.cluster, errands.auction(), errands.shard(), slots);
        if (holds) {
            late.forEach(Parcel::exclude);
        }
        return holds;
    }

    private void carry() {
        route.entriesInFlight += isCarried ? 0 : asked.size();
        route.usedNs = routes.transport.monotonicNs();
        isCarried = true;
    }

    private void end(String how) {
        delivery.trail.note(how, route.validator);
        hasReplied = true;
        repliedNs = routes.transport.monotonicNs();
        route.usedNs = repliedNs;
        route.entriesInFlight -= isCarried ? asked.size() : 0;
        isCarried = false;
    }
}
