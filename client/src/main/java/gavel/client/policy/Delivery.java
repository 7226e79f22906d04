package gavel.client.policy;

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
 *       validator at a time, ever more seldom, until one has a quick receipt.
 * </ul>
 */
public final class Delivery {
    /** A request is answered whole, and a validator lets so many entries of one account wait, so they go by themselves. */
    public static final int BURST = 16;

    /** With the first request that makes five, which are all to liars three times in 10,000. */
    private static final int COPIES = 4;

    /** A receipt can follow the close, and this machine's clock may be a little fast. */
    private static final long GRACE_NS = MILLISECONDS.toNanos(3_000);

    /** A validator that has taken the entries holds them until the cut says whether they count, for 8 s at most. */
    private static final long FOR_THE_CUT_NS = MILLISECONDS.toNanos(9_000);

    /** A listing reaches validators one by one, so for this long not knowing the auction is no refusal. */
    private static final long LISTING_LAG_NS = MILLISECONDS.toNanos(2_000);

    /** A timer that fires this late shows that the thread is behind, so the answer may be waiting in its socket. */
    private static final long BEHIND_NS = MILLISECONDS.toNanos(10);

    /** Far longer than a calm cluster takes. No wait grows past it, so bids are back soon after an outage. */
    private static final long LONG_NS = MILLISECONDS.toNanos(1_000);

    /** In an outage, one try in this many may be to a new validator. A handshake costs as much as five requests. */
    private static final int TRIES_PER_DIAL = 4;

    private final Routes routes;
    private final Transport transport;
    private final Errands errands;
    private final Parcels parcels;
    private final long startNs;
    private final long closesAtNs;
    private final boolean burst;
    private final List<Attempt> flying = new ArrayList<>(1);

    /** Those that have answered with no receipt, in this round of all validators. */
    private ValidatorSet tried = ValidatorSet.NONE;

    private ValidatorSet busy = ValidatorSet.NONE;
    private ValidatorSet refusers = ValidatorSet.NONE;
    private Timer timer = Timer.NONE;
    private long graceNs = GRACE_NS;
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

    /** One request to one validator. */
    private final class Attempt implements Errands.Listener {
        final Route route;
        final List<Parcel> asked = parcels.open();
        final int wave = waves;
        final long sentNs = transport.monotonicNs();

        /** Whether its waits are the cluster's own, with no handshake or burst in them. */
        final boolean typical;

        /** Whether the validator is to take the entries only if it is quick. */
        final boolean choosy;

        int notices;
        boolean replied;
        long repliedNs;

        Attempt(Route route, boolean choosy) {
            this.choosy = choosy;
            this.route = route;
            this.typical = route.isOpen() && !burst;
        }

        @Override
        public void onNotice() {
            long nowNs = transport.monotonicNs();
            if (notices++ == 0) {
                boolean first = flying.stream().allMatch(other -> other.equals(this) || other.notices == 0);
                noticed = true;
                seeking = false;
                routes.noticed(
                        route,
                        nowNs - sentNs,
                        typical && first && !parcels.open().isEmpty());
            } else {
                // The second buys only the time until the third, since its sender may be about to die.
                long allowedNs = notices == 2
                        ? Math.min(routes.trustNs(), nowNs - startNs + 2 * routes.noticeNs())
                        : Math.max(routes.trustNs(), routes.receiptNs());
                receiptDueNs = startNs + Math.max(allowedNs, receiptDueNs - startNs);
            }
        }

        @Override
        public void onAnswers(Answers answers) {
            end();
            route.heard(repliedNs);
            if (answers.answers().size() != asked.size()
                    || answers.certificates().size() > asked.size()) {
                disbelieve();
            } else if (!asked.stream().allMatch(parcel -> parcel.fate().isDone())) {
                errands.verify(answers.certificates(), valid -> {
                    if (valid) {
                        weigh(this, answers);
                    } else {
                        disbelieve();
                    }
                });
            } else if (wave == 1 && repliedNs - servedNs < routes.roundTripNs()) {
                // Its copies were no quicker, so the wait was the cluster's.
                measure();
            }
        }

        @Override
        public void onFailure(boolean mayHaveArrived) {
            end();
            if (mayHaveArrived) {
                parcels.mayHaveBeenTaken();
            }
            fail();
        }

        private void measure() {
            if (typical) {
                routes.receiptTook(route, repliedNs - sentNs, wave > 1, notices > 1);
            }
        }

        private void end() {
            replied = true;
            repliedNs = transport.monotonicNs();
            route.used(-asked.size(), repliedNs);
        }

        /** Its answer is false, so nothing says what it did with the entries. */
        private void disbelieve() {
            parcels.mayHaveBeenTaken();
            fail();
        }

        private void fail() {
            route.blame(Grade.FAILED, transport.monotonicNs());
            moveOn(this);
        }
    }

    private Delivery(Routes routes, Errands errands, List<Parcel> parcels) {
        this.routes = routes;
        this.transport = routes.transport();
        this.errands = errands;
        this.parcels = new Parcels(routes, errands, parcels);
        this.burst = parcels.size() >= BURST;
        this.startNs = transport.monotonicNs();
        this.servedNs = startNs;
        this.closesAtNs = startNs + Math.max(0, untilCloseNs());
    }

    /** Gives each parcel a fate, within 14 s of the close. */
    public static void start(Routes routes, Errands errands, List<Parcel> parcels) {
        new Delivery(routes, errands, parcels).sendOne();
    }

    private void sendOne() {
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
        long holders = flying.stream().filter(attempt -> attempt.notices > 0).count();
        boolean mayDial = waves > 0 && transport.random().nextInt(TRIES_PER_DIAL) == 0;
        // So few may be liars or out of room, and an open connection would always be preferred to a new one.
        boolean cornered = (busy.size() > 0 || refusers.size() > 0)
                && busy.size() <= routes.expendable()
                && routes.best(busy, route -> route.isLinked() && !refusers.has(route.validator))
                        .isEmpty();
        if (holders <= routes.expendable()) {
            send(
                    1,
                    holders > 0 ? (nowNs - startNs) / 2 : 0,
                    route -> cornered ? !route.isLinked() : mayDial || route.isLinked());
        }
        askedNs = nowNs;
        waitInOutage();
    }

    private void waitInOutage() {
        seeking = false;
        long gapNs = routes.outage.gapNs(troubleNs(), untilCloseNs());
        long dueNs = askedNs + transport.random().nextLong(gapNs / 2, gapNs * 3 / 2);
        schedule(dueNs - transport.monotonicNs(), () -> {
            noteTrouble();
            sendOne();
        });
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
        return !burst && routes.outage.isOn(transport.monotonicNs()) && untilCloseNs() > 0;
    }

    /** Sends a wave to the best of the wanted validators that are not silent and lack the entries, if there is one. */
    private boolean send(int copies, long withinNs, Predicate<Route> wanted) {
        long nowNs = transport.monotonicNs();
        long extraNs = Long.MAX_VALUE;
        for (int sent = 0; sent < copies; sent++) {
            Optional<Route> next = routes.best(asked(), wanted.and(route -> !route.isSilent(nowNs)));
            if (next.isPresent()) {
                waves += sent == 0 ? 1 : 0;
                Attempt attempt = new Attempt(next.get(), withinNs > 0);
                flying.add(attempt);
                extraNs = Math.min(extraNs, routes.carry(attempt.route, attempt.asked.size()));
                errands.submit(attempt.route.validator, Parcel.bytes(attempt.asked), withinNs, attempt);
            } else if (sent == 0) {
                return false;
            }
        }
        noticed = false;
        seeking = false;
        askedNs = nowNs;
        receiptDueNs = nowNs + extraNs + grown(routes.wordNs(), 1);
        whenLate(extraNs + grown(routes.noticeNs(), 4), true);
        return true;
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
        long holders = flying.stream().filter(attempt -> attempt.notices > 0).count();
        int copies = burst ? 1 : nowNs - startNs < routes.trustNs() ? COPIES / 2 : COPIES;
        boolean excused = flying.stream().anyMatch(attempt -> attempt.notices > 2);
        noteTrouble();
        if (isInOutage()) {
            waitInOutage();
        } else if (holders > routes.expendable()) {
            // One of them is honest and alive, and will give the receipt if anyone can.
            whenLate(LONG_NS, true);
        } else if (holders > 0 && untilCloseNs() <= 0) {
            // The last batches' receipts wait for the cut, which a crowd of copies would delay.
            schedule(LONG_NS / 2, this::sendOne);
        } else if (!noticed || !send(copies, excused ? (nowNs - startNs) / 2 : 0, Route::isOpen)) {
            seek();
        }
    }

    private void seek() {
        if (!send(1, 0, route -> route.isHeardSince(startNs))) {
            whenLate(grown(noticed ? routes.wordNs() : routes.pongNs(), noticed ? 1 : 4), true);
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
        } else if (found.served) {
            servedNs = attempt.repliedNs;
            route.pardon();
            attempt.measure();
            if (servedNs - attempt.sentNs <= routes.trustNs()) {
                routes.outage.end();
            }
        }
        if (found.retryAfterMs >= 0) {
            onBusy(attempt, MILLISECONDS.toNanos(found.retryAfterMs));
        } else if (found.suspects.isEmpty()) {
            moveOn(attempt);
        } else {
            parcels.examine(found.suspects, sound -> {
                if (sound) {
                    attempt.fail();
                } else {
                    moveOn(attempt);
                }
            });
        }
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
        goOn(false, !attempt.choosy && !routes.hasRoom(asked()), hintNs);
    }

    private void moveOn(Attempt attempt) {
        flying.remove(attempt);
        tried = tried.with(attempt.route.validator);
        goOn(refusers.has(attempt.route.validator), tried.size() > 1 && routes.haveMostFailed(), 0);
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
        long waitNs = Math.clamp(grown(Math.min(hintNs, untilCloseNs() / 4), 1), 2 * BEHIND_NS, LONG_NS);
        schedule(transport.random().nextLong(waitNs / 2, waitNs), this::sendOne);
    }

    /** A wait grows to such a part of the time so far, but not past half the time that is left until the close. */
    private long grown(long waitNs, int part) {
        long grownNs = Math.min(LONG_NS, (transport.monotonicNs() - startNs) / part);
        long leftNs = untilCloseNs();
        return Math.max(waitNs, leftNs > 0 ? Math.min(grownNs, leftNs / 2) : grownNs);
    }

    private void schedule(long delayNs, Runnable action) {
        timer.cancel();
        timer = transport.after(Math.max(0, Math.min(delayNs, closesAtNs + graceNs - transport.monotonicNs())), action);
    }

    private ValidatorSet asked() {
        ValidatorSet asked = tried;
        for (Attempt attempt : flying) {
            asked = asked.with(attempt.route.validator);
        }
        return asked;
    }

    private long untilCloseNs() {
        return errands.closeNs() - transport.wallNs();
    }

    private boolean isOver() {
        if (transport.monotonicNs() - closesAtNs >= graceNs
                && flying.stream().anyMatch(attempt -> attempt.notices > 0)) {
            graceNs = FOR_THE_CUT_NS;
        }
        boolean over = parcels.settle(!flying.isEmpty(), closesAtNs + graceNs);
        if (over) {
            timer.cancel();
        }
        return over;
    }
}
