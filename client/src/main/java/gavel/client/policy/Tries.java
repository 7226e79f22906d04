package gavel.client.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Which validators one {@link Delivery} has asked, and which it asks next. It sends only on open connections. */
final class Tries {
    /** So many validators are all liars three times in 10,000. */
    static final int ENOUGH = 5;

    /** The time to send and check one entry that is ahead on the same connection. */
    private static final long ENTRY_NS = 125_000;

    final List<Attempt> flying = new ArrayList<>(2);
    ValidatorSet refusers = ValidatorSet.NONE;

    /** When the latest try left or would have, and how much longer than usual its answer may take. */
    long latestNs;

    long extraNs;
    boolean hasBegun;

    /** Whether a validator has turned the entries away and kept their places. */
    boolean isKept;

    /** Whether the latest request to end was refused, so that it needs witnesses. */
    boolean needsWitnesses;

    private final Delivery delivery;
    private final Routes routes;

    /** Those that have been asked in this round of the connections. */
    private ValidatorSet tried = ValidatorSet.NONE;

    private ValidatorSet offered = ValidatorSet.NONE;

    Tries(Delivery delivery, Routes routes) {
        this.delivery = delivery;
        this.routes = routes;
        this.latestNs = delivery.startNs;
    }

    /** No request waits for one handshake, whose validator may be gone. It goes on whichever connection opens first. */
    void first(boolean hasWaited) {
        if (!send(route -> route.isOpen() && (!route.isFull() || hasWaited || routes.isSlow()), Sent.FIRST_TRY)) {
            routes.courier.seeking.add(delivery);
            if (delivery.isBurst && !hasWaited) {
                dial(route -> !route.isStruck(routes.nowNs()));
            } else {
                dialIfDue(false);
            }
        }
    }

    /** After two silent validators the trouble may be everyone's, so the next must first show life. */
    void further() {
        boolean isRoundOver = routes.count(this::isUntried) == 0;
        if (isRoundOver) {
            boolean haveAllRefused = routes.count(route -> mayAsk(route) && !isSilent(route)) == 0;
            tried = haveAllRefused && delivery.ageNs() > Deadline.LONG_NS ? ValidatorSet.NONE : refusers;
        }
        boolean isBlind = count(attempt -> attempt.isAwaited() && !attempt.isNoticed) < 2;
        boolean sent = send(route -> isUntried(route) && (isBlind || isAlive(route)), Sent.FURTHER_TRY);
        if (!sent) {
            routes.courier.seeking.add(delivery);
            boolean hasUnnamed = routes.count(route -> isUntried(route) && routes.isFit(route)) > 0;
            routes.all.stream()
                    .filter(route -> !isAlive(route) && !(hasUnnamed && route.isNamed(routes.nowNs())))
                    .forEach(routes::ping);
        }
        // A router forgets only idle connections, and then all of them.
        if ((isRoundOver && !isHeld()) || (!sent && routes.pace.isIdle())) {
            boolean areAllSilent = routes.count(route -> route.isOpen() && !isSilent(route)) == 0;
            long calmNs = routes.pace.calmReceiptNs();
            dialIfDue(areAllSilent && delivery.ageNs() > calmNs && routes.pace.expectedNs() < calmNs);
        }
    }

    /** Two new validators have the offer, or enough if the wait is long or the time short. With none left, one or two have it again, as the entries are now older. */
    void offer(boolean isLastCall, boolean isPressed) {
        // Every receipt may be waiting for a laggard. One validator's word spares it only while there is time to doubt
        // that.
        int witnesses = isLastCall || heldNs() >= Deadline.LONG_NS ? 2 : 1;
        long withinNs = delivery.deadline.worthTakingNs(heldNs());
        Predicate<Route> wanted = route -> mayAsk(route)
                && !isSilent(route)
                && !route.isNamedBy(witnesses, routes.nowNs())
                && !route.wouldDecline(withinNs, routes.nowNs());
        Predicate<Route> fresh = wanted.and(route -> !offered.has(route.validator));
        int lacking = ENOUGH - routes.count(route -> route.isOpen() && (offered.has(route.validator) || owes(route)));
        int most = delivery.isBurst ? 1 : isPressed ? lacking : Math.min(2, lacking);
        int sent = offerTo(most, fresh);
        if (holders() > Math.max(routes.expendable(), ENOUGH)) {
            return;
        }
        if (sent == 0) {
            tried = routes.count(wanted.and(this::isUntried)) == 0 ? refusers : tried;
            sent = offerTo(isLastCall ? 2 : 1, wanted.and(this::isUntried));
        }
        // Honest validators in a slow cluster decline, so if all its connections hold the bid, a client may have only
        // liars.
        boolean isCornered = routes.count(route -> mayAsk(route) && !isSilent(route)) == 0;
        if (isCornered
                || (sent < most && routes.dials.knowsFew())
                || (delivery.ageNs() > Pacer.LONGEST_GAP_NS && !routes.isSlow())) {
            routes.courier.seeking.add(delivery);
            dialIfDue(isCornered && holders() > 1);
        }
    }

    /**
     * Replaces a request that has ended in vain, one for one. A refusal or a closed connection comes only once from each validator. For any
     * other failure each has one quick turn among all of the client's bids, which then wait for the timer. In a slow cluster
     * they do so from their second failure.
     */
    void passOn(Attempt ended, boolean isFirstFailure, boolean mayDial) {
        boolean mustGo = needsWitnesses || !ended.route.isOpen();
        boolean mayGo = isFirstFailure || !routes.isSlow();
        if (!send(
                route -> isUntried(route) && (mustGo || (mayGo && !route.isStruck(routes.nowNs()))), Sent.PASSED_ON)) {
            routes.courier.seeking.add(delivery);
            routes.courier.late.add(delivery);
            if (needsWitnesses && routes.count(this::isOpening) == 0) {
                dial(_ -> true);
            } else if (!needsWitnesses && mayDial && (mustGo || mayGo)) {
                dialIfDue(false);
            }
        }
    }

    /** A connection has opened, failed to, or answered a ping. Says whether the entries have gone to it. */
    boolean onNews() {
        // Less than a full route, so that the first connections to open do not take all of a large book.
        boolean sent = hasBegun
                ? send(route -> isUntried(route) && isAlive(route), furtherReason())
                : send(route -> route.isOpen() && route.entriesInFlight < Route.FULL_ENTRIES / 2, Sent.FIRST_TRY);
        if (!sent) {
            routes.courier.seeking.add(delivery);
            if ((needsWitnesses || routes.count(Route::isOpen) == 0) && routes.count(this::isOpening) == 0) {
                dial(route -> !route.isStruck(routes.nowNs()));
            }
        }
        return sent;
    }

    /** To the best validator, which has just served another bid. */
    boolean follow() {
        return send(this::mayAsk, furtherReason());
    }

    Optional<Attempt> goAlongTo(Route route) {
        return mayAsk(route) ? Optional.of(board(route, Sent.FURTHER_TRY)) : Optional.empty();
    }

    int count(Predicate<Attempt> condition) {
        int count = 0;
        for (Attempt attempt : flying) {
            count += condition.test(attempt) ? 1 : 0;
        }
        return count;
    }

    /** Whether a validator has said that it has the entries, and has yet to answer. */
    boolean isHeld() {
        return holders() > 0;
    }

    /** For how long the first of those that hold the entries has had them. */
    long heldNs() {
        for (Attempt attempt : flying) {
            if (attempt.isNoticed) {
                return routes.nowNs() - attempt.sentNs;
            }
        }
        return 0;
    }

    /** After the close a bid needs some validator's answer, and an offer might get none. */
    boolean isOffering() {
        return isHeld() && !needsWitnesses && delivery.deadline.leftNs() > 0;
    }

    /** Whether no validator has the entries, and none that was asked shows any life. */
    boolean isStranded() {
        return count(attempt -> attempt.isNoticed || (attempt.isAwaited() && !isSilent(attempt.route))) == 0;
    }

    private int offerTo(int most, Predicate<Route> wanted) {
        int sent = 0;
        while (sent < most && send(wanted, Sent.OFFER)) {
            sent++;
        }
        return sent;
    }

    private boolean send(Predicate<Route> wanted, Sent reason) {
        Optional<Route> best = routes.best(wanted);
        if (best.isEmpty()) {
            return false;
        }
        Attempt attempt = board(best.get(), reason);
        routes.courier.seeking.remove(delivery);
        routes.courier.send(attempt);
        if (reason == Sent.FIRST_TRY && delivery.isBurst) {
            nudge(attempt, true);
        } else if (reason == Sent.FIRST_TRY) {
            standBy(attempt);
        }
        return true;
    }

    private Attempt board(Route route, Sent reason) {
        boolean lacksAPlace = delivery.deadline.leftNs() < Deadline.KEPT_IN_THE_LAST_NS
                && !isKept
                && count(attempt -> attempt.asksToBeKept && attempt.isNoticed) == 0;
        Attempt attempt = new Attempt(delivery, routes, route, reason, lacksAPlace);
        if (reason == Sent.OFFER) {
            attempt.withinNs = delivery.deadline.worthTakingNs(heldNs());
            offered = offered.with(route.validator);
            route.offered(attempt.withinNs, attempt.sentNs, attempt.sentNs + routes.pace.calmNoticeNs());
        }
        flying.add(attempt);
        if (reason != Sent.STANDBY) {
            hasBegun = true;
            tried = tried.with(route.validator);
            latestNs = attempt.sentNs;
            extraNs = route.entriesInFlight * ENTRY_NS;
        }
        if (attempt.isAwaited()) {
            route.expectBy(latestNs + extraNs + delivery.deadline.noticeNs());
        }
        return attempt;
    }

    /** A second validator takes the entries only if the first falls behind its peers. */
    private void standBy(Attempt first) {
        if (delivery.deadline.isWorthAStandby()) {
            routes.best(route -> routes.isFit(route) && !route.equals(first.route))
                    .ifPresent(second -> {
                        Sent.STANDBY.count();
                        Attempt attempt = board(second, Sent.STANDBY);
                        delivery.errands.standBy(
                                second.validator, first.route.validator, Parcel.bytes(attempt.asked), attempt);
                    });
        }
    }

    /**
     * A burst's standby goes only over a line that has just shown that it has room. So do a few pings: if the last packet of a burst or
     * its reply is lost, TCP waits 200 ms, but a later packet shows the loss in a round trip.
     */
    private void nudge(Attempt burst, boolean isFirst) {
        var _ = routes.pacer.turn(routes.pace.calmNoticeNs(), () -> {
            if (!burst.hasReplied
                    && delivery.deadline.isWorthAStandby()
                    && delivery.ageNs() < 2 * routes.pace.calmReceiptNs()
                    && routes.count(this::isAlive) > 0) {
                if (isFirst) {
                    standBy(burst);
                }
                routes.ping(burst.route);
                nudge(burst, false);
            }
        });
    }

    /** Among more working connections than may be at fault, one more would be no use. */
    private void dialIfDue(boolean isCornered) {
        if (routes.count(route -> route.isOpen() && !isSilent(route) && !refusers.has(route.validator))
                        <= Math.max(routes.expendable(), ENOUGH)
                && routes.dials.takeBidsTurn(isCornered)) {
            dial(_ -> true);
        }
    }

    private void dial(Predicate<Route> wanted) {
        routes.best(wanted.and(route -> !route.isLinked() && !refusers.has(route.validator)))
                .ifPresent(route -> {
                    delivery.trail.note("dial", route.validator);
                    routes.dials.dial(route, !needsWitnesses || delivery.deadline.leftNs() > 0);
                });
    }

    private Sent furtherReason() {
        return isOffering() ? Sent.OFFER : Sent.FURTHER_TRY;
    }

    private int holders() {
        return count(attempt -> attempt.isNoticed);
    }

    private boolean owes(Route route) {
        return count(attempt -> attempt.route.equals(route) && attempt.isAwaited()) > 0;
    }

    private boolean mayAsk(Route route) {
        return route.isOpen() && !refusers.has(route.validator) && !owes(route);
    }

    private boolean isUntried(Route route) {
        return route.isOpen() && !tried.has(route.validator) && !isSilent(route) && !owes(route);
    }

    private boolean isAlive(Route route) {
        return route.isHeardSince(delivery.startNs) && !isSilent(route);
    }

    private boolean isOpening(Route route) {
        return route.isLinked() && !route.isOpen() && !isSilent(route);
    }

    private boolean isSilent(Route route) {
        return route.isSilent(routes.nowNs());
    }
}
