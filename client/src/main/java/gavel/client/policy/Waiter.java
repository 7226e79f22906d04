package gavel.client.policy;

import java.util.function.Predicate;

/**
 * Takes a {@link Delivery} through an {@link Outage}. It asks the validators in turn, one at a time and ever more seldom, and meanwhile it
 * is in the client's {@link Backlog}.
 */
final class Waiter {
    /** One try in this many may be to a new validator. A handshake costs as much as five requests. */
    private static final int TRIES_PER_DIAL = 4;

    /** After the third there is hardly time for a round of votes. */
    private static final int LAST_CALLS = 3;

    final long turn;

    /** When the latest try was, or would have been. */
    long askedNs;

    private final Delivery delivery;
    private final Attempts attempts;
    private final Routes routes;
    private final Transport transport;
    private int turnedAway;

    /** Whether another bid's receipt has cut a wait short since one last ran out. Its trouble may be its own. */
    private boolean woken;

    Waiter(Delivery delivery, Routes routes) {
        this.delivery = delivery;
        this.attempts = delivery.attempts;
        this.routes = routes;
        this.transport = routes.transport();
        this.turn = routes.backlog.nextTurn();
    }

    /** After the close a bid needs many validators' word, and a burst is few requests for its size. */
    boolean isInOutage() {
        return !delivery.isBurst()
                && routes.outage.isOn(transport.monotonicNs())
                && delivery.deadline.untilCloseNs() > 0;
    }

    /** Whether a validator that shows life has the entries, or will come to them. */
    boolean isHeld() {
        return !attempts.isStranded(transport.monotonicNs());
    }

    boolean wasTurnedAway() {
        return turnedAway > 0;
    }

    void onTurnedAway() {
        turnedAway++;
        noteTrouble();
    }

    /** A bid's first request, its copies and one new connection are all to liars for one client in 50,000. */
    void noteTrouble() {
        long ageNs = delivery.ageNs();
        if (!delivery.isBurst() && !delivery.isOver() && (turnedAway > Delivery.COPIES + 1 || ageNs > troubleNs())) {
            routes.outage.seen(ageNs, transport.monotonicNs());
        }
    }

    void tryOnce() {
        if (delivery.isOver()) {
            return;
        }
        long nowNs = transport.monotonicNs();
        attempts.tried = attempts.refusers;
        long holders = attempts.holders();
        boolean isDialsTurn = delivery.hasAsked() && transport.random().nextInt(TRIES_PER_DIAL) == 0;
        // A dial that must wait for its turn is no better than a connection that has failed.
        boolean makesDo = routes.dials.isSpent()
                && routes.best(attempts.asked(), route -> route.isOpen() && !route.isSilent(nowNs))
                        .isPresent();
        boolean mayDial = !makesDo
                && (isDialsTurn || routes.hasOnlySilentConnections() || attempts.mayBeWithLiarsAlone(routes))
                && !routes.isServedSlowly();
        if (attempts.mayBeWithLiarsAlone(routes)) {
            // They would name all but their fellows, and so choose whom it dials.
            routes.all().stream().filter(route -> !route.isLinked()).forEach(route -> route.setNamed(false, nowNs));
        }
        boolean cornered = !makesDo && attempts.isCornered(routes);
        if (!isHeld()
                || (holders <= routes.expendable()
                        && !routes.backlog.isInItsTurn(turn, delivery.startNs, troubleNs()))) {
            long withinNs = holders == 0 ? 0 : delivery.ageNs();
            Predicate<Route> wanted = route -> cornered ? !route.isLinked() : mayDial || route.isLinked();
            // Turning a bid away is quick and costs little rank, so one validator could be the best choice every time.
            if (!delivery.send(1, withinNs, wanted.and(route -> !route.hasHadItsTurn))) {
                routes.all().forEach(route -> route.hasHadItsTurn = false);
                delivery.send(1, withinNs, wanted);
            }
            delivery.takeAPlace();
        }
        askedNs = nowNs;
        awaitNextTry();
    }

    void awaitNextTry() {
        long sinceNs = transport.monotonicNs() - askedNs;
        long leftNs = delivery.deadline.untilCloseNs() + sinceNs;
        long gapNs = routes.outage.gapNs(troubleNs(), leftNs - routes.trustNs(), transport.random());
        int dialling = routes.count(Route::isLinked);
        if (routes.count(Route::isOpen) == 0 && dialling > 0 && dialling <= routes.expendable()) {
            // All that it has dialled may be gone, and so may the next few.
            gapNs = Math.min(gapNs, Math.max(2 * routes.handshakeNs(), leftNs / (routes.expendable() + 1)));
        }
        long waitNs = Math.min(gapNs, untilLastCallNs(leftNs)) - sinceNs;
        long untilWorthNs = attempts.holders() > 0 ? delivery.untilWorthACopyNs() : 0;
        delivery.rest(untilWorthNs > 0 ? Math.min(waitNs, untilWorthNs) : waitNs, () -> {
            woken = false;
            noteTrouble();
            delivery.resume();
        });
        routes.backlog.add(turn, this);
    }

    /**
     * Joins another delivery's request, unless that would be in vain.
     *
     * @param asWoken whether this takes the place of a {@link #wake}, and so happens once in a wait
     */
    void goAlong(Convoy convoy, Errands others, Route route, boolean asWoken) {
        if (others.equals(delivery.errands)
                && !(asWoken && woken)
                && attempts.isStranded(transport.monotonicNs())
                && !attempts.refusers.has(route.validator)
                && !attempts.any(attempt -> attempt.route.equals(route))
                && !delivery.isOver()) {
            woken |= asWoken;
            delivery.join(convoy, route);
            if (isInOutage()) {
                awaitNextTry();
            }
        }
    }

    /** Another of the client's bids has a receipt. */
    void wake() {
        long nowNs = transport.monotonicNs();
        if (!woken
                && (attempts.isStranded(nowNs)
                        || isPassed()
                        || (!isInOutage() && nowNs - askedNs > routes.trustNs()))) {
            woken = true;
            delivery.resume();
        }
    }

    /**
     * No wait steps over the last moment at which a try is sure to be in time. New bids still count after that, so one that
     * no validator holds goes again each time that what is left has halved.
     */
    private long untilLastCallNs(long leftNs) {
        for (int call = 0; call < (isHeld() ? 1 : LAST_CALLS); call++) {
            long marginNs = routes.trustNs() >> call;
            // The last tries of all clients must not come in one instant.
            long spreadNs = marginNs * 3 / 8;
            long untilNs = leftNs - marginNs - transport.random().nextLong(spreadNs);
            if (untilNs > spreadNs) {
                return untilNs;
            }
        }
        return Long.MAX_VALUE;
    }

    /** Whether a request has got in that was sent well after the last one that a validator took. All that hold it may be liars. */
    private boolean isPassed() {
        return attempts.flying.stream().allMatch(attempt -> routes.backlog.hasServed(attempt.sentNs + troubleNs()));
    }

    /** Longer than a few dead or dishonest validators can hold a bid. */
    private long troubleNs() {
        return routes.trustNs() * 3 / 2;
    }
}
