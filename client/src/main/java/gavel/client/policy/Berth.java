package gavel.client.policy;

import gavel.client.policy.Route.Grade;

/**
 * Holds a {@link Delivery}'s first request until a connection opens, and gives it to whichever does. Sent to one that is still
 * being dialled, it would wait out a whole timeout if that validator is gone or a packet of the handshake is lost.
 */
final class Berth {
    /** Less than a full route, so that the first connections to open do not take all of a large book. */
    private static final int ENTRIES_ON_A_NEW_ROUTE = Route.FULL_ENTRIES / 2;

    private final Delivery delivery;
    private final Routes routes;
    private boolean used;
    private boolean waiting;

    Berth(Delivery delivery, Routes routes) {
        this.delivery = delivery;
        this.routes = routes;
    }

    /** Says whether the delivery now waits here, which it does at most once. */
    boolean hold() {
        long nowNs = routes.transport().monotonicNs();
        if (used
                || routes.count(route -> route.grade(nowNs).compareTo(Grade.DIALLING) < 0) > 0
                || !routes.mayDialFreely()) {
            return false;
        }
        used = true;
        if (delivery.isBurst()) {
            routes.best(ValidatorSet.NONE, route -> route.grade(nowNs) == Grade.UNCONNECTED)
                    .ifPresent(route -> routes.use(route.validator));
        }
        int dialling = routes.count(route -> route.grade(nowNs) == Grade.DIALLING);
        waiting = dialling > 1 || (dialling == 1 && routes.count(route -> route.grade(nowNs) == Grade.FULL) > 0);
        if (waiting) {
            routes.whenHeard(this::tryToLeave);
            delivery.schedule(routes.handshakeNs() + routes.roundTripNs(), this::giveUp);
        }
        return waiting;
    }

    /** The connections that have opened are now filled, and the rest goes to those that have not. */
    private void giveUp() {
        waiting = false;
        delivery.sendOne();
    }

    private void tryToLeave() {
        long nowNs = routes.transport().monotonicNs();
        if (waiting && !delivery.isOver()) {
            waiting = !delivery.sendFirst(route ->
                    route.grade(nowNs).compareTo(Grade.BUSY) <= 0 && route.entriesInFlight() < ENTRIES_ON_A_NEW_ROUTE);
            if (waiting) {
                routes.whenHeard(this::tryToLeave);
            }
        }
    }
}
