package gavel.client.policy;

import static gavel.client.policy.Deadline.LONG_NS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gavel.client.policy.Route.Grade;
import gavel.protocol.api.Answers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Carries one request's entries to validators, always the same bytes, until each has a fate. It keeps listening to all
 * that it has asked.
 *
 * <ul>
 *   <li>After a failure or a refusal it goes elsewhere at once. The first validator is asked to refuse if it is behind.
 *   <li>When a notice is late, it sends one copy to the first validator that shows itself alive. If all are overloaded,
 *       none does, and no copy adds to their load.
 *   <li>When a receipt is late, it sends two copies, and after as long again two more. Further notices say that the
 *       wait is the whole cluster's, and while they come all four wait for the later time. That word may be a lie, so they
 *       go even then, but only a validator that is quick takes one.
 *   <li>When that has all failed, the trouble is everyone's. In such an {@link Outage} the client's bids ask one
 *       validator at a time, ever more seldom, until one has a quick receipt. Meanwhile they are in its {@link Backlog}.
 *   <li>A burst first waits for its place in the client's {@link Window}.
 * </ul>
 */
public final class Delivery {
    /** A request is answered whole, and a validator lets so many entries of one account wait, so they go by themselves. */
    public static final int BURST = 16;

    /** With the first request that makes five, which are all to liars three times in 10,000. */
    private static final int COPIES = 4;

    /** A listing reaches validators one by one, so for this long not knowing the auction is no refusal. */
    private static final long LISTING_LAG_NS = MILLISECONDS.toNanos(2_000);

    /** A timer that fires this late shows that the thread is behind, so the answer may be waiting in its socket. */
    private static final long BEHIND_NS = MILLISECONDS.toNanos(10);

    /** In an outage, one try in this many may be to a new validator. A handshake costs as much as five requests. */
    private static final int TRIES_PER_DIAL = 4;

    private final Routes routes;
    private final Transport transport;
    private final Errands errands;
    private final Parcels parcels;
    private final long startNs;
    private final Deadline deadline;
    private final long turn;
    private final boolean burst;
    private final Window.Place place;
    private final List<Attempt> flying = new ArrayList<>(1);

    /** Those that have answered with no receipt, in this round of all validators. */
    private ValidatorSet tried = ValidatorSet.NONE;

    private ValidatorSet busy = ValidatorSet.NONE;
    private ValidatorSet refusers = ValidatorSet.NONE;
    private int waves;
    private int turnedAway;
    private long askedNs;
    private long receiptDueNs;
    private long servedNs;
    private boolean examined;

    /** Whether a notice has come since the latest wave. */
    private boolean noticed;

    /** Whether a copy waits for a validator to show itself alive. */
    private boolean seeking;

    /** Whether another bid's receipt has cut a wait short since one last ran out. Its trouble may be its own. */
    private boolean woken;

    private Delivery(Routes routes, Errands errands, List<Parcel> parcels) {
        this.routes = routes;
        this.transport = routes.transport();
        this.errands = errands;
        this.parcels = new Parcels(routes, errands, parcels);
        this.burst = parcels.size() >= BURST;
        this.startNs = transport.monotonicNs();
        this.servedNs = startNs;
        this.deadline = new Deadline(transport, errands.closeNs());
        this.turn = routes.backlog.nextTurn();
        this.place =
                routes.window.new Place(parcels.getFirst().queue(errands.auction()), parcels.size(), this::sendOne);
    }

    /** Gives each parcel a fate, within 9 s of the close, or of now if that is later. */
    public static void start(Routes routes, Errands errands, List<Parcel> parcels) {
        new Delivery(routes, errands, parcels).sendOne();
    }

    /**
     * Joins another delivery's request, unless that would be in vain.
     *
     * @param asWoken whether this takes the place of a {@link #wake}, and so happens once in a wait
     */
    void goAlong(Convoy convoy, Errands others, Route route, boolean asWoken) {
        if (others.equals(errands)
                && !(asWoken && woken)
                && isStranded()
                && !refusers.has(route.validator)
                && flying.stream().noneMatch(attempt -> attempt.route.equals(route))
                && !isOver()) {
            woken |= asWoken;
            waves++;
            awaitWave(board(convoy, route, false));
            if (isInOutage()) {
                waitInOutage();
            }
        }
    }

    /** Another of the client's bids has a receipt. */
    void wake() {
        if (!woken && (isStranded() || (!isInOutage() && transport.monotonicNs() - askedNs > routes.trustNs()))) {
            woken = true;
            sendOne();
        }
    }

    /** Whether no validator has the entries, and none that was asked shows any life. */
    private boolean isStranded() {
        long nowNs = transport.monotonicNs();
        return flying.stream().allMatch(attempt -> attempt.notices == 0 && attempt.route.isSilent(nowNs));
    }

    private void sendOne() {
        routes.backlog.remove(turn);
        // One that begins after the close only asks for receipts, and has little time for that.
        if (burst && deadline.beganBeforeTheClose() && !isOver() && !place.take()) {
            schedule(Long.MAX_VALUE, this::sendOne);
            return;
        }
        if (isInOutage()) {
            sendInOutage();
            return;
        }
        boolean mayDial = routes.mayDialFreely();
        long withinNs = waves == 0 && !burst ? routes.worthLeavingNs() : 0;
        if (isOver() || send(1, withinNs, route -> mayDial || route.isLinked())) {
            return;
        }
        if (asked().size() < routes.cluster().size()) {
            seek();
        } else {
            tried = ValidatorSet.NONE;
            pause(0);
        }
    }

    private void sendInOutage() {
        if (isOver()) {
            return;
        }
        long nowNs = transport.monotonicNs();
        // A refusal is quick and earns no blame, so its sender would otherwise be the best choice every time.
        tried = refusers;
        long holders = holders();
        boolean isDialsTurn = waves > 0 && transport.random().nextInt(TRIES_PER_DIAL) == 0;
        boolean mayDial = (isDialsTurn || routes.hasOnlySilentConnections()) && !routes.isServedSlowly();
        boolean cornered = isCornered();
        if (holders <= routes.expendable()) {
            send(
                    1,
                    holders > 0 ? (nowNs - startNs) / 2 : 0,
                    route -> cornered ? !route.isLinked() : mayDial || route.isLinked());
        }
        askedNs = nowNs;
        waitInOutage();
    }

    /** So few may be liars or out of room, and an open connection would always be preferred to a new one. */
    private boolean isCornered() {
        return (busy.size() > 0 || refusers.size() > 0)
                && busy.size() <= routes.expendable()
                && routes.best(busy, route -> route.isLinked() && !refusers.has(route.validator))
                        .isEmpty();
    }

    private void waitInOutage() {
        seeking = false;
        long sinceNs = transport.monotonicNs() - askedNs;
        long usableNs = deadline.untilCloseNs() + sinceNs - routes.trustNs();
        schedule(routes.outage.gapNs(troubleNs(), usableNs, transport.random()) - sinceNs, () -> {
            woken = false;
            noteTrouble();
            sendOne();
        });
        routes.backlog.add(turn, this);
    }

    /** A bid's first request, its copies and one new connection are all to liars for one client in 50,000. */
    private void noteTrouble() {
        long nowNs = transport.monotonicNs();
        if (!burst && !isOver() && (turnedAway > COPIES + 1 || nowNs - startNs > troubleNs())) {
            routes.outage.seen(nowNs - startNs, nowNs);
        }
    }

    /** Longer than a few dead or dishonest validators can hold a bid. */
    private long troubleNs() {
        return routes.trustNs() * 3 / 2;
    }

    /** After the close a bid needs many validators' word, and a burst is few requests for its size. */
    private boolean isInOutage() {
        return !burst && routes.outage.isOn(transport.monotonicNs()) && deadline.untilCloseNs() > 0;
    }

    /** Sends a wave to the best of the wanted validators that are not silent and lack the entries, if there is one. */
    private boolean send(int copies, long withinNs, Predicate<Route> wanted) {
        long nowNs = transport.monotonicNs();
        long extraNs = Long.MAX_VALUE;
        for (int sent = 0; sent < copies; sent++) {
            Optional<Route> next = routes.best(asked(), wanted.and(route -> !route.isSilent(nowNs)));
            if (next.isPresent()) {
                waves += sent == 0 ? 1 : 0;
                Convoy convoy = new Convoy();
                extraNs = Math.min(extraNs, board(convoy, next.get(), withinNs > 0));
                if (withinNs == 0 && !burst) {
                    routes.backlog.fill(convoy, errands, next.get());
                }
                convoy.submit(errands, next.get().validator, withinNs);
            } else if (sent == 0) {
                return false;
            }
        }
        awaitWave(extraNs);
        return true;
    }

    /** Returns how much longer than usual the answer may take. */
    private long board(Convoy convoy, Route route, boolean choosy) {
        Attempt attempt = new Attempt(this, routes, route, parcels.open(), waves, choosy);
        flying.add(attempt);
        convoy.add(turn, attempt.asked, attempt);
        // A copy can take room for good, and those of bursts add up to a good part of a shard.
        return routes.carry(route, attempt.asked.size()) + (burst ? deadline.spareNs() : 0);
    }

    private void awaitWave(long extraNs) {
        noticed = false;
        seeking = false;
        askedNs = transport.monotonicNs();
        receiptDueNs = askedNs + extraNs + deadline.grown(routes.wordNs(), 1);
        whenLate(extraNs + deadline.grown(routes.noticeNs(), 4), true);
    }

    /** Never blames a validator for this machine's own delay in reading or verifying its answer. */
    private void whenLate(long delayNs, boolean mayBeBehind) {
        long dueNs = transport.monotonicNs() + delayNs;
        schedule(delayNs, () -> {
            long nowNs = transport.monotonicNs();
            if (isOver()) {
                return;
            }
            if (noticed && receiptDueNs - nowNs > 0) {
                whenLate(receiptDueNs - nowNs, true);
            } else if ((mayBeBehind && nowNs - dueNs > BEHIND_NS)
                    || flying.stream().anyMatch(attempt -> attempt.replied)) {
                whenLate(BEHIND_NS, false);
            } else {
                onLate(nowNs);
            }
        });
    }

    private void onLate(long nowNs) {
        flying.forEach(attempt -> attempt.route.blame(Grade.SLOW, nowNs));
        tried = nowNs - startNs < LONG_NS ? tried : ValidatorSet.NONE;
        long holders = holders();
        int copies = burst ? 1 : nowNs - startNs < routes.trustNs() ? COPIES / 2 : COPIES;
        boolean excused = flying.stream().anyMatch(attempt -> attempt.notices > 2);
        noteTrouble();
        if (isInOutage()) {
            waitInOutage();
        } else if (holders > routes.expendable()) {
            // One of them is honest and alive, and will give the receipt if anyone can.
            whenLate(LONG_NS, true);
        } else if (holders > 0 && deadline.untilCloseNs() <= 0) {
            // The last batches' receipts wait for the cut, which a crowd of copies would delay.
            schedule(LONG_NS / 2, this::sendOne);
        } else if (!noticed || !send(copies, excused ? (nowNs - startNs) / 2 : 0, Route::isOpen)) {
            seek();
        }
    }

    private void seek() {
        if (!send(1, 0, route -> route.isHeardSince(startNs))) {
            whenLate(deadline.grown(noticed ? routes.wordNs() : routes.pongNs(), noticed ? 1 : 4), true);
            routes.seekLife(asked());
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

    void onNotice(Attempt attempt) {
        long nowNs = transport.monotonicNs();
        if (attempt.notices == 1) {
            noticed = true;
            seeking = false;
            boolean first = holders() == 1 && !parcels.open().isEmpty();
            routes.noticed(attempt.route, nowNs - attempt.sentNs, attempt.isTypical() && first);
        } else {
            // The second buys only the time until the third, since its sender may be about to die.
            long allowedNs = attempt.notices == 2
                    ? Math.min(routes.trustNs(), nowNs - startNs + 2 * routes.noticeNs())
                    : Math.max(routes.trustNs(), routes.receiptNs());
            receiptDueNs = startNs + Math.max(allowedNs, receiptDueNs - startNs);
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

    boolean isBurst() {
        return burst;
    }

    private void weigh(Attempt attempt, Answers answers) {
        Route route = attempt.route;
        long nowNs = transport.monotonicNs();
        Parcels.Findings found =
                parcels.hear(route.validator, attempt.asked, answers, nowNs - startNs < LISTING_LAG_NS);
        if (found.refused) {
            refusers = refusers.with(route.validator);
        }
        if (found.failed || found.pending || (found.retryAfterMs >= 0 && !attempt.choosy)) {
            turnedAway++;
            noteTrouble();
        }
        if (found.failed || found.pending) {
            route.blame(found.failed ? Grade.FAILED : Grade.SLOW, nowNs);
        } else if (found.full) {
            route.blame(Grade.SLOW, nowNs);
        } else if (found.served) {
            servedNs = attempt.repliedNs;
            route.pardon();
            attempt.measure();
            if (servedNs - attempt.sentNs <= routes.trustNs()) {
                routes.outage.end();
            }
            routes.backlog.wake();
        }
        if (found.retryAfterMs >= 0) {
            onBusy(attempt, MILLISECONDS.toNanos(found.retryAfterMs));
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
        flying.remove(attempt);
        if (attempt.choosy && attempt.wave > 1) {
            // It bears out the word that the whole cluster is slow.
            noticed = true;
            return;
        }
        attempt.route.blame(Grade.BUSY, transport.monotonicNs());
        if (busy.has(validator)) {
            tried = tried.with(validator);
            if (!examined) {
                examined = true;
                parcels.examine(parcels.open(), _ -> isOver());
            }
        }
        busy = busy.with(validator);
        // One that says so promptly lacks room and not time, so a handshake is no burden.
        if (attempt.wasPrompt()
                && !attempt.choosy
                && flying.isEmpty()
                && isCornered()
                && !isOver()
                && send(1, 0, route -> !route.isLinked())) {
            return;
        }
        goOn(false, !attempt.choosy && !routes.hasRoom(asked()), hintNs);
    }

    private void moveOn(Attempt attempt) {
        flying.remove(attempt);
        tried = tried.with(attempt.route.validator);
        boolean refused = refusers.has(attempt.route.validator);
        goOn(refused, !refused && tried.size() > 1 && routes.haveMostFailed(), 0);
    }

    /** Nothing is sent while a request of the latest wave is still out with the timer on it. */
    private void goOn(boolean wasRefused, boolean afterPause, long hintNs) {
        if (isOver() || flying.stream().anyMatch(other -> other.wave == waves)) {
            return;
        }
        // A refusal says nothing of the outage, and no validator can give a second. Waiting after each would let liars
        // use up the time.
        if (isInOutage() && turnedAway > 0 && !wasRefused) {
            waitInOutage();
        } else if (afterPause) {
            pause(hintNs);
        } else {
            sendOne();
        }
    }

    /** For when no validator is worth asking. Refusing the same entries again and again would keep them from their work. */
    private void pause(long hintNs) {
        seeking = false;
        long waitNs =
                Math.clamp(deadline.grown(Math.min(hintNs, deadline.untilCloseNs() / 4), 1), 2 * BEHIND_NS, LONG_NS);
        schedule(transport.random().nextLong(waitNs / 2, waitNs), () -> {
            if (hintNs > 0) {
                // Validators are also busy for an account that has no room, which may last.
                place.leave();
            }
            sendOne();
        });
    }

    private void schedule(long delayNs, Runnable action) {
        routes.backlog.remove(turn);
        deadline.schedule(delayNs, action);
    }

    private long holders() {
        return flying.stream().filter(attempt -> attempt.notices > 0).count();
    }

    private ValidatorSet asked() {
        ValidatorSet asked = tried;
        for (Attempt attempt : flying) {
            asked = asked.with(attempt.route.validator);
        }
        return asked;
    }

    private boolean isOver() {
        boolean over = parcels.settle(!flying.isEmpty(), () -> deadline.giveUpNs(holders() > 0));
        if (over) {
            routes.backlog.remove(turn);
            deadline.cancel();
            place.leave();
        }
        return over;
    }
}
