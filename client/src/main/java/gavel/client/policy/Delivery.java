package gavel.client.policy;

import static gavel.client.policy.Deadline.LONG_NS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gavel.client.policy.Budget.Use;
import gavel.client.policy.Route.Grade;
import gavel.protocol.api.Answers;
import gavel.protocol.api.Outlook;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Carries one request's entries to validators, always the same bytes, until each has a fate. It keeps listening to all
 * that it has asked.
 *
 * <ul>
 *   <li>In the rush a {@link Standby} has the entries too, in case the first validator stalls.
 *   <li>After a failure or a refusal it goes elsewhere at once. The first validator is asked to refuse if it is behind.
 *   <li>When a notice is late, it sends one copy to the first validator that shows itself alive. If all are overloaded,
 *       none does, and no copy adds to their load.
 *   <li>When a receipt is late, it sends two copies, and after as long again two more. Further notices say that the
 *       wait is the whole cluster's, and while they come all four wait for the later time. That word may be a lie, so they
 *       go even then, but only a validator that is quick takes one. The client's {@link Budget} keeps them from those that have
 *       said that they are not.
 *   <li>When that has all failed, the trouble is everyone's. In such an {@link Outage} its {@link Waiter} sets the pace.
 *   <li>A burst first waits for its place in the client's {@link Window}. A request that has no open connection with room waits
 *       in its {@link Berth}.
 * </ul>
 */
public final class Delivery {
    /** A request is answered whole, and a validator lets so many entries of one account wait, so they go by themselves. */
    public static final int BURST = 16;

    /** With the first request that makes five, which are all to liars three times in 10,000. */
    static final int COPIES = 4;

    /** A listing reaches validators one by one, so for this long not knowing the auction is no refusal. */
    private static final long LISTING_LAG_NS = MILLISECONDS.toNanos(2_000);

    /** Validators count the entries in each other's lanes within about so long of their receipts. */
    private static final long COUNTING_LAG_NS = MILLISECONDS.toNanos(500);

    private static final long SLOW_MS = 400;

    final Errands errands;
    final long startNs;
    final Deadline deadline;
    final Attempts attempts = new Attempts();
    final Trail trail = Trail.begin();

    private final Routes routes;
    private final Transport transport;
    private final Parcels parcels;
    private final boolean burst;
    private final Window.Place place;
    private final Lookout lookout;
    private final Waiter waiter;
    private final Standby standby;
    private final Berth berth;
    private int waves;
    private long servedNs;
    private boolean examined;

    /** Whether a late receipt has had its copies. */
    private boolean hasCopied;

    /** Whether a copy waits for a validator to show itself alive. */
    private boolean seeking;

    private Delivery(Routes routes, Errands errands, List<Parcel> parcels) {
        this.routes = routes;
        this.transport = routes.transport();
        this.errands = errands;
        this.parcels = new Parcels(routes, errands, parcels);
        this.burst = parcels.size() >= BURST;
        this.startNs = transport.monotonicNs();
        this.servedNs = startNs;
        this.deadline = new Deadline(transport, errands.closeNs());
        this.lookout = new Lookout(this, routes);
        this.standby = new Standby(this, routes);
        this.berth = new Berth(this, routes);
        this.waiter = new Waiter(this, routes);
        this.place = routes.window.new Place(Parcel.queue(parcels, errands.auction()), parcels.size(), this::sendOne);
        trail.note("closeInMs", deadline.untilCloseNs() / 1_000_000);
        trail.note("entries", parcels.size());
    }

    /** Gives each parcel a fate, within 9 s of the close, or of now if that is later. */
    public static void start(Routes routes, Errands errands, List<Parcel> parcels) {
        new Delivery(routes, errands, parcels).sendOne();
    }

    void sendOne() {
        routes.backlog.remove(waiter.turn);
        // One that begins after the close only asks for receipts, and has little time for that.
        if (burst && deadline.beganBeforeTheClose() && !isOver() && !place.take()) {
            schedule(Long.MAX_VALUE, this::sendOne);
            return;
        }
        if (waiter.isInOutage()) {
            waiter.tryOnce();
            return;
        }
        if (isOver() || (waves == 0 && berth.hold())) {
            return;
        }
        boolean mayDial = routes.mayDialFreely();
        Predicate<Route> wanted = route -> mayDial || route.isLinked();
        if (waves == 0 ? sendFirst(wanted) : send(1, 0, wanted)) {
            takeAPlace();
        } else if (attempts.asked().size() < routes.cluster().size()) {
            takeAPlace();
            seek();
        } else {
            attempts.tried = ValidatorSet.NONE;
            pause(0);
        }
    }

    /** Sends the first request, with its standby, if some validator is wanted. */
    boolean sendFirst(Predicate<Route> wanted) {
        long withinNs = burst ? 0 : routes.worthLeavingNs();
        if (withinNs > 0 && deadline.isInTheRush()) {
            // A refusal costs most of a bid's packets, so it must now come only from a lane that has stopped.
            withinNs = Math.max(withinNs, 2 * routes.trustNs());
        }
        boolean sent = send(1, withinNs, wanted);
        if (sent) {
            standby.backUp(attempts.flying.getLast());
        }
        return sent;
    }

    /**
     * Sends a wave to the best of the wanted validators that are not silent and lack the entries, if there is one.
     *
     * @param withinNs 0 if they must take the entries. For copies that they may refuse, it is how long the bid has waited
     */
    boolean send(int copies, long withinNs, Predicate<Route> wanted) {
        long nowNs = transport.monotonicNs();
        long extraNs = Long.MAX_VALUE;
        for (int sent = 0; sent < copies; sent++) {
            boolean isCopy = waves > 0 && Attempt.isChoosy(withinNs);
            Optional<Route> next = routes.best(
                    attempts.asked(),
                    wanted.and(route -> !route.isSilent(nowNs)
                            && !(isCopy && routes.budget.untilWorthACopyNs(route, withinNs) > 0)));
            if (next.isPresent()) {
                if (waves > 0) {
                    routes.budget.spend(
                            attempts.holders() == 0 ? Use.RETRY : next.get().hasRefused() ? Use.SECOND_COPY : Use.COPY);
                }
                waves += sent == 0 ? 1 : 0;
                Convoy convoy = new Convoy();
                long askedNs = isCopy ? routes.budget.quickEnoughNs(next.get(), withinNs) : withinNs;
                extraNs = Math.min(extraNs, board(convoy, next.get(), waves, askedNs));
                if (!Attempt.isChoosy(withinNs) && !burst) {
                    routes.backlog.fill(convoy, errands, next.get());
                }
                convoy.submit(errands, next.get().validator, askedNs);
            } else if (sent == 0) {
                return false;
            }
        }
        awaitWave(extraNs);
        return true;
    }

    /** Entries that wait for a new connection have no place in any queue, and a silent one may only be far behind. */
    void takeAPlace() {
        if (!attempts.any(attempt -> attempt.route.isOpen())) {
            long nowNs = transport.monotonicNs();
            routes.best(attempts.asked(), route -> route.isOpen() && route.isSilent(nowNs))
                    .ifPresent(route -> {
                        Convoy convoy = new Convoy();
                        routes.budget.spend(Use.RETRY);
                        // It is in no wave, so nothing waits for its answer.
                        board(convoy, route, 0, 0);
                        convoy.submit(errands, route.validator, 0);
                    });
        }
    }

    /** Sends a wave in another delivery's request. */
    void join(Convoy convoy, Route route) {
        waves++;
        awaitWave(board(convoy, route, waves, 0));
    }

    /** Returns how much longer than usual the answer may take. */
    private long board(Convoy convoy, Route route, int wave, long withinNs) {
        Attempt attempt = new Attempt(this, routes, route, parcels.open(), wave, withinNs);
        attempts.flying.add(attempt);
        convoy.add(waiter.turn, attempt.asked, attempt);
        // A copy can take room for good, and those of bursts add up to a good part of a shard.
        return routes.carry(route, attempt.asked.size()) + (burst ? deadline.spareNs() : 0);
    }

    private void awaitWave(long extraNs) {
        seeking = false;
        waiter.askedNs = transport.monotonicNs();
        lookout.onWave(extraNs);
    }

    void onLate(long nowNs) {
        trail.note(routes.isSlow() ? "lateWhileSlow" : "late", waves);
        attempts.flying.forEach(attempt -> attempt.route.blame(Grade.SLOW, nowNs));
        attempts.tried = nowNs - startNs < LONG_NS ? attempts.tried : attempts.refusers;
        if (deadline.untilCloseNs() <= 0 && routes.isBusy()) {
            routes.budget.onSlowSign();
        }
        long holders = attempts.holders();
        int copies = burst ? 1 : nowNs - startNs < routes.trustNs() ? COPIES / 2 : COPIES;
        boolean excused = lookout.isDrawnOut()
                || (!burst && routes.budget.isTight())
                || attempts.any(attempt -> attempt.notices > 2);
        // A wait that one validator has drawn out shows no outage, and its copies are still to go.
        boolean wasDrawnOut = !hasCopied && lookout.isDrawnOut();
        hasCopied |= lookout.noticed;
        if (!wasDrawnOut) {
            waiter.noteTrouble();
        }
        if (!wasDrawnOut && waiter.isInOutage()) {
            waiter.awaitNextTry();
        } else if (holders > routes.expendable()) {
            // One of them is honest and alive, and will give the receipt if anyone can.
            lookout.lookIn(LONG_NS);
        } else if (isHeldPastTheClose()) {
            awaitTheCut();
        } else if (!lookout.noticed
                && (waves == 1 || deadline.untilCloseNs() <= 0)
                && (routes.isBusy() || routes.budget.isTight())
                && (routes.isSlow() || deadline.untilCloseNs() <= 0 || deadline.untilCloseNs() > 4 * routes.noticeNs())
                && send(
                        1,
                        waves == 1 && !burst ? Attempt.ANY_WAIT_NS : 0,
                        route -> route.isOpen() && !standby.isAt(route))) {
            // One copy is fewer packets than a ping on each, and there is time for it to meet a dead validator too.
            takeAPlace();
        } else if (lookout.noticed && excused && untilWorthACopyNs() > 0) {
            lookout.lookIn(Math.min(untilWorthACopyNs(), deadline.grown(routes.trustNs(), 1)));
        } else if (!lookout.noticed || !send(copies, excused ? nowNs - startNs : 0, Route::isOpen)) {
            seek();
        }
    }

    /** Sends now, after a wait that may have lasted past the close. */
    void resume() {
        if (isHeldPastTheClose()) {
            awaitTheCut();
        } else {
            sendOne();
        }
    }

    private boolean isHeldPastTheClose() {
        return attempts.holders() > 0 && deadline.untilCloseNs() <= 0;
    }

    /** The last batches' receipts wait for the cut, which a crowd of copies would delay. */
    private void awaitTheCut() {
        schedule((routes.isSlow() ? LONG_NS : LONG_NS / 4) << Math.min(attempts.holders(), 4), this::sendOne);
    }

    long untilWorthACopyNs() {
        return routes.untilWorthACopyNs(attempts.asked(), ageNs());
    }

    private void seek() {
        trail.note("seekAmong", routes.count(Route::isOpen));
        boolean mayPing = routes.budget.untilAffordableNs(Use.PING) == 0;
        if (!send(1, 0, route -> mayPing ? route.isHeardSince(startNs) : route.isOpen())) {
            lookout.lookIn(
                    deadline.grown(lookout.noticed ? routes.wordNs() : routes.pongNs(), lookout.noticed ? 1 : 4));
            routes.seekLife(attempts.asked());
            if (!seeking) {
                seeking = true;
                routes.whenHeard(this::onHeard);
            }
        }
    }

    private void onHeard() {
        if (seeking && !isOver() && !send(1, 0, route -> route.isHeardSince(startNs))) {
            routes.whenHeard(this::onHeard);
        }
    }

    /** Copies go out because the first holders may have lied, so their validators do not get a say each. */
    void onOutlook(Attempt attempt, Outlook outlook) {
        if (attempt.notices == 0) {
            attempt.route.told(MILLISECONDS.toNanos(outlook.waitMs()), false, transport.monotonicNs());
        }
        if (!hasCopied) {
            lookout.allow(MILLISECONDS.toNanos(outlook.waitMs()));
            // One that its standby has stood in for tells of its own stall.
            if (attempt.wave == Attempt.STANDBY || !standby.hasStoodIn()) {
                routes.hear(attempt.route, outlook, attempt.notices == 0);
            }
        }
    }

    void onNotice(Attempt attempt) {
        lookout.onNotice(attempt.notices);
        if (attempt.notices == 1 && attempt.wave == Attempt.STANDBY) {
            seeking = false;
            attempt.route.heard(transport.monotonicNs());
            attempts.flying.stream()
                    .filter(other -> other.wave == 1)
                    .forEach(stalled -> stalled.route.blame(Grade.SLOW, transport.monotonicNs()));
        } else if (attempt.notices == 1) {
            seeking = false;
            if (burst) {
                routes.onBurstNoticed();
            }
            boolean first = attempts.holders() == 1 && !parcels.open().isEmpty();
            routes.noticed(attempt.route, transport.monotonicNs() - attempt.sentNs, attempt.isTypical() && first);
        }
    }

    void onAnswers(Attempt attempt, Answers answers) {
        if (!attempt.asked.stream().allMatch(parcel -> parcel.fate().isDone())) {
            errands.verify(answers.certificates(), valid -> {
                if (valid) {
                    weigh(attempt, answers);
                } else {
                    fail(attempt, true);
                }
            });
        } else if (attempt.wave == 1 && attempt.repliedNs - servedNs < routes.roundTripNs()) {
            // Its copies were no quicker, so the wait was the cluster's.
            attempt.measure();
        }
    }

    void fail(Attempt attempt, boolean mayHaveBeenTaken) {
        if (mayHaveBeenTaken) {
            parcels.mayHaveBeenTaken();
        }
        attempt.route.blame(Grade.FAILED, transport.monotonicNs());
        moveOn(attempt);
    }

    /** A busy client on a lossy line would soon have found all its connections failed, and would dial for its next bids. */
    void onLost(Attempt attempt) {
        parcels.mayHaveBeenTaken();
        attempt.route.blame(Grade.SLOW, transport.monotonicNs());
        moveOn(attempt);
    }

    void onStandbyGone(boolean mayHaveBeenTaken) {
        if (mayHaveBeenTaken) {
            parcels.mayHaveBeenTaken();
        }
        if (isInDoubt()) {
            var _ = isOver();
        }
    }

    /** Whether some refusal waits for word of the copies. */
    boolean isInDoubt() {
        return parcels.hasDoubts();
    }

    boolean isBurst() {
        return burst;
    }

    private void weigh(Attempt attempt, Answers answers) {
        Route route = attempt.route;
        trail.note("verified", route.validator);
        long nowNs = transport.monotonicNs();
        Parcels.Findings found =
                parcels.hear(route.validator, attempt.asked, answers, nowNs - startNs < LISTING_LAG_NS);
        attempts.isKept |= attempt.asksToBeKept && found.pending;
        if (found.refused) {
            attempts.refusers = attempts.refusers.with(route.validator);
        }
        if (found.failed || found.pending || (found.retryAfterMs >= 0 && !attempt.choosy)) {
            route.hasHadItsTurn = true;
            waiter.onTurnedAway();
        }
        if (found.failed || found.pending) {
            route.blame(found.failed ? Grade.FAILED : Grade.SLOW, nowNs);
        } else if (found.full) {
            route.blame(Grade.SLOW, nowNs);
        } else if (found.served) {
            servedNs = attempt.repliedNs;
            route.pardon();
            route.told(servedNs - attempt.sentNs, false, nowNs);
            if (attempt.wave != 1) {
                // The first validator may have named it falsely, to keep this client among liars.
                route.setNamed(false, nowNs);
            }
            attempt.measure();
            if (servedNs - attempt.sentNs <= routes.trustNs()) {
                routes.outage.end();
                routes.budget.onQuickReceipt();
                routes.dials.onQuickReceipt();
            }
            routes.backlog.wake(attempt.sentNs);
        }
        if (found.retryAfterMs >= 0) {
            onBusy(attempt, MILLISECONDS.toNanos(found.retryAfterMs));
        } else if (found.served && found.usedUp && deadline.untilCloseNs() > 10 * COUNTING_LAG_NS) {
            // Asked at once, the next validator would take as many again.
            attempts.flying.remove(attempt);
            attempts.tried = attempts.tried.with(route.validator);
            if (!isOver()) {
                rest(COUNTING_LAG_NS, this::sendOne);
            }
        } else if (found.suspects.isEmpty()) {
            moveOn(attempt);
        } else {
            parcels.examine(found.suspects, sound -> {
                if (sound) {
                    fail(attempt, false);
                } else {
                    moveOn(attempt);
                }
            });
        }
        place.shrinkTo(parcels.countWithoutFate());
    }

    /**
     * Once all its connections have been busy, running round them would only add load, and each gets a second try before
     * a handshake does. They are also too busy for a sender of forgeries, so the client makes sure that it is not one.
     */
    private void onBusy(Attempt attempt, long hintNs) {
        int validator = attempt.route.validator;
        trail.note("busy", validator);
        attempts.flying.remove(attempt);
        if (attempt.choosy) {
            attempt.route.told(
                    Math.max(attempt.withinNs, attempt.sentNs - startNs) * 9 / 8, true, transport.monotonicNs());
        }
        if (attempt.choosy && attempt.wave > 1) {
            // It bears out the word that the whole cluster is slow.
            lookout.noticed = true;
            return;
        }
        // One that only admits to being slow must not rank behind one that sits on bids.
        attempt.route.blame(attempt.choosy ? Grade.SLOW : Grade.BUSY, transport.monotonicNs());
        if (attempts.busy.has(validator)) {
            attempts.tried = attempts.tried.with(validator);
            if (!examined) {
                examined = true;
                parcels.examine(parcels.open(), _ -> isOver());
            }
        }
        attempts.busy = attempts.busy.with(validator);
        // One that says so promptly lacks room and not time, so a handshake is no burden.
        if (attempt.wasPrompt()
                && !attempt.choosy
                && attempts.flying.isEmpty()
                && attempts.isCornered(routes)
                && !isOver()
                && send(1, 0, route -> !route.isLinked())) {
            return;
        }
        goOn(false, !attempt.choosy && !routes.hasRoom(attempts.asked()), hintNs);
    }

    private void moveOn(Attempt attempt) {
        attempts.flying.remove(attempt);
        attempts.tried = attempts.tried.with(attempt.route.validator);
        boolean refused = attempts.refusers.has(attempt.route.validator);
        goOn(refused, !refused && attempts.tried.size() > 1 && routes.haveMostFailed(), 0);
    }

    /** Nothing is sent while a request of the latest wave is still out with the timer on it. */
    private void goOn(boolean wasRefused, boolean afterPause, long hintNs) {
        if (isOver() || attempts.any(other -> other.wave == waves)) {
            return;
        }
        // A refusal says nothing of the outage, and no validator can give a second. Waiting after each would let liars
        // use up the time.
        if (waiter.isInOutage() && waiter.wasTurnedAway() && !wasRefused) {
            waiter.awaitNextTry();
        } else if (afterPause) {
            pause(hintNs);
        } else {
            sendOne();
        }
    }

    /** For when no validator is worth asking. Refusing the same entries again and again would keep them from their work. */
    private void pause(long hintNs) {
        long waitNs = Math.clamp(
                deadline.grown(Math.min(hintNs, deadline.untilCloseNs() / 4), 1), 2 * Lookout.BEHIND_NS, LONG_NS);
        rest(transport.random().nextLong(waitNs / 2, waitNs), () -> {
            if (hintNs > 0) {
                // Validators are also busy for an account that has no room, which may last.
                place.leave();
            }
            sendOne();
        });
    }

    /** Sends nothing meanwhile. */
    void rest(long delayNs, Runnable then) {
        seeking = false;
        schedule(delayNs, then);
    }

    void schedule(long delayNs, Runnable action) {
        routes.backlog.remove(waiter.turn);
        deadline.schedule(delayNs, action);
    }

    boolean hasAsked() {
        return waves > 0;
    }

    long ageNs() {
        return transport.monotonicNs() - startNs;
    }

    boolean isOver() {
        boolean over = parcels.settle(
                !attempts.flying.isEmpty() || standby.isWaiting(), () -> deadline.giveUpNs(attempts.holders() > 0));
        if (isInDoubt()) {
            standby.prod();
        }
        if (over) {
            trail.end("a bid", deadline.beganBeforeTheClose() ? SLOW_MS : Long.MAX_VALUE);
            routes.backlog.remove(waiter.turn);
            deadline.cancel();
            place.leave();
        }
        return over;
    }
}
