package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gavel.protocol.api.Answers;
import java.util.List;
import java.util.Optional;

/**
 * Carries one request's entries to validators, always the same bytes, until each has a fate. It keeps listening to all that it has asked.
 * A request that ends in vain is passed on, one for one. All else waits for a turn of the {@link Pacer}, and the gaps grow with its age:
 *
 * <ul>
 *   <li>While no validator says that it has the entries, a turn tries one more.
 *   <li>While one does, a turn <em>offers</em> them to two others. One that could do no better declines, which costs no packet.
 *       A holder's word puts that off, but never past the last call, when five validators have had the entries.
 * </ul>
 */
public final class Delivery {
    /** A request is answered whole, and a validator lets so many entries of one account wait, so they go by themselves. */
    public static final int BURST = 16;

    /** A listing reaches validators one by one, so for this long not knowing the auction is no refusal. */
    private static final long LISTING_LAG_NS = MILLISECONDS.toNanos(2_000);

    /** Validators count the entries in each other's lanes within about so long of their receipts. */
    private static final long COUNTING_LAG_NS = MILLISECONDS.toNanos(500);

    private static final long SLOW_MS = 400;

    final Errands errands;
    final long number;
    final long startNs;
    final boolean isBurst;
    final Parcels parcels;
    final Deadline deadline;
    final Trail trail = Trail.begin();

    private final Routes routes;
    private final Tries tries;
    private final Window.Place place;
    private Timer turn = Timer.NONE;
    private long servedNs;
    private int turns;
    private int failures;
    private boolean hasOffered;
    private boolean hadItsLastCall;

    /** Others' receipts cut its wait short only from this age, since its trouble may be its own. */
    private long followsFromNs;

    private Delivery(Routes routes, Errands errands, List<Parcel> parcels) {
        this.routes = routes;
        this.errands = errands;
        this.number = routes.courier.deliveries++;
        this.startNs = routes.nowNs();
        this.servedNs = startNs;
        this.isBurst = parcels.size() >= BURST;
        this.parcels = new Parcels(routes, errands, parcels);
        this.deadline = new Deadline(routes, errands.closeNs());
        this.tries = new Tries(this, routes);
        this.place = routes.window.new Place(Parcel.queue(parcels, errands.auction()), parcels.size(), this::goOn);
        trail.note("closeInMs", deadline.leftNs() / 1_000_000);
        trail.note("entries", parcels.size());
    }

    /** Gives each parcel a fate, within 9 s of the close, or of now if that is later. */
    public static void start(Routes routes, Errands errands, List<Parcel> parcels) {
        new Delivery(routes, errands, parcels).goOn();
    }

    long ageNs() {
        return routes.nowNs() - startNs;
    }

    private void goOn() {
        if (isOver()) {
            return;
        }
        // One that begins after the close only asks for receipts, and has little time for that.
        if (isBurst && deadline.beganBeforeTheClose() && !place.take()) {
            routes.courier.seeking.remove(this);
            await(Long.MAX_VALUE, Long.MAX_VALUE, this::goOn);
            return;
        }
        if (!tries.hasBegun) {
            tries.first(turns > 0);
        } else if (tries.isOffering()) {
            hasOffered = true;
            hadItsLastCall = deadline.isTheLastCall();
            tries.offer(hadItsLastCall, hadItsLastCall || (failures == 0 && tries.heldNs() > Pacer.TROUBLE_NS));
        } else {
            tries.further();
        }
        awaitTurn();
    }

    private void onTurn() {
        if (tries.count(attempt -> attempt.hasReplied) > 0) {
            // This machine is still verifying an answer.
            await(Pacer.BEHIND_NS, Pacer.BEHIND_NS, () -> {
                if (!isOver()) {
                    onTurn();
                }
            });
            return;
        }
        tries.flying.stream().filter(Attempt::isAwaited).forEach(attempt -> routes.demote(attempt.route));
        turns++;
        tries.needsWitnesses = false;
        tries.latestNs = routes.nowNs();
        routes.pacer.onWaiting(startNs).ifPresent(routes.pace::onWaited);
        routes.courier.late.add(this);
        goOn();
    }

    /** The whole schedule: each gap is about as long as the wait so far, or half that while a validator owes its notice. */
    private void awaitTurn() {
        long sinceNs = routes.nowNs() - tries.latestNs;
        long agedNs = ageNs() - sinceNs;
        boolean isHeld = tries.isHeld() && !tries.needsWitnesses;
        boolean isAwaited = tries.count(Attempt::isAwaited) > 0;
        long leastNs = isHeld ? routes.pace.calmReceiptNs() : routes.pace.calmNoticeNs() / 2;
        long gapNs;
        if (isHeld && (hadItsLastCall || deadline.isTooLateForOffers(sinceNs))) {
            // An offer would now come too late, and the last batches' receipts wait for the cut.
            gapNs = Math.max(0, deadline.leftNs() + sinceNs) + deadline.forTheCutNs();
            leastNs = gapNs;
        } else if (isHeld) {
            long heldNs = tries.heldNs() - sinceNs;
            leastNs = Math.max(leastNs, hasOffered ? 0 : deadline.excuseNs(tries.heldNs()) - heldNs);
            gapNs = Math.max(leastNs, heldNs);
        } else if (failures > 0 && !isAwaited) {
            gapNs = Math.max(2 * routes.pace.calmNoticeNs(), agedNs);
        } else {
            gapNs = Math.max(deadline.noticeNs() - (turns == 0 ? 0 : routes.pace.roundTripNs / 2), agedNs / 2);
        }
        // A copy can take room for good, and those of bursts add up to a good part of a shard.
        long spareNs = isBurst && isAwaited ? deadline.spareNs() : 0;
        long delayNs = Math.max(leastNs, Math.min(gapNs, Pacer.LONGEST_GAP_NS)) + tries.extraNs + spareNs - sinceNs;
        long callNs = isBurst ? delayNs : deadline.untilNextCallNs(isHeld, delayNs);
        await(delayNs, Math.max(callNs, Math.min(delayNs, leastNs - sinceNs)), this::onTurn);
    }

    private void await(long delayNs, long latestNs, Runnable action) {
        turn.cancel();
        turn = routes.pacer.turn(delayNs, Math.min(latestNs, deadline.giveUpNs(false) - routes.nowNs()), action);
    }

    void onNews() {
        if (!isOver() && tries.onNews()) {
            awaitTurn();
        }
    }

    /** Joins a new bid's request, unless a validator may have the entries. */
    Optional<Attempt> goAlongWith(Attempt first) {
        if (!first.delivery.errands.equals(errands) || isBurst || !tries.isStranded() || isOver()) {
            return Optional.empty();
        }
        Optional<Attempt> attempt = tries.goAlongTo(first.route);
        awaitTurn();
        return attempt;
    }

    /** A request that was sent then has a receipt. If it has passed this one, all that hold this one may be liars. */
    void onOthersReceipt(long sentNs) {
        boolean isPassed = tries.count(it -> it.isAwaited() && sentNs - it.sentNs < Pacer.TROUBLE_NS) == 0;
        if (ageNs() >= followsFromNs && !isBurst && (isPassed || tries.isStranded()) && !isOver() && tries.follow()) {
            followsFromNs = 3 * ageNs();
            awaitTurn();
        }
    }

    void onNotice(Attempt attempt) {
        if (attempt.reason == Sent.STANDBY) {
            routes.demote(tries.flying.getFirst().route);
        }
        if (!parcels.open().isEmpty()) {
            routes.courier.seeking.remove(this);
            awaitTurn();
        }
    }

    void onAnswers(Attempt attempt, Answers answers) {
        if (parcels.lackAFate(attempt.asked)) {
            errands.verify(answers.certificates(), valid -> {
                if (valid) {
                    weigh(attempt, answers);
                } else {
                    routes.strike(attempt.route);
                    onEnded(attempt, true);
                }
            });
            return;
        }
        tries.flying.remove(attempt);
        if (attempt.reason == Sent.FIRST_TRY && !isBurst && attempt.repliedNs - servedNs < routes.pace.roundTripNs) {
            // Its copies were no quicker, so the wait was the cluster's.
            routes.pace.onReceipt(attempt.repliedNs - attempt.sentNs);
        }
        var _ = isOver();
    }

    /** A request has ended with no answer, or was declined. */
    void onEnded(Attempt attempt, boolean mayHaveBeenTaken) {
        if (mayHaveBeenTaken) {
            parcels.mayHaveBeenTaken();
        }
        if (attempt.isAwaited()) {
            passOn(attempt, false);
        } else {
            tries.flying.remove(attempt);
            var _ = isOver();
        }
    }

    private void weigh(Attempt attempt, Answers answers) {
        Route route = attempt.route;
        Parcels.Findings found = parcels.hear(route.validator, attempt.asked, answers, ageNs() < LISTING_LAG_NS);
        tries.isKept |= attempt.asksToBeKept && found.pending;
        tries.refusers = found.refused ? tries.refusers.with(route.validator) : tries.refusers;
        if (found.served) {
            onServed(attempt);
        } else if (found.busy && !attempt.isAwaited()) {
            onEnded(attempt, false);
            return;
        }
        if (found.failed || found.pending || found.busy) {
            routes.strike(route);
        } else if (found.full) {
            routes.demote(route);
        }
        if (found.served && found.usedUp && deadline.leftNs() > 10 * COUNTING_LAG_NS) {
            // Asked at once, the next validator would take as many again.
            tries.flying.remove(attempt);
            if (!isOver()) {
                await(COUNTING_LAG_NS, COUNTING_LAG_NS, this::onTurn);
            }
        } else if (found.suspects.isEmpty()) {
            passOn(attempt, found.refused);
        } else {
            parcels.examine(found.suspects, sound -> {
                if (sound) {
                    routes.strike(route);
                }
                passOn(attempt, true);
            });
        }
        place.shrinkTo(parcels.countWithoutFate());
    }

    private void onServed(Attempt attempt) {
        servedNs = attempt.repliedNs;
        long waitNs = servedNs - attempt.sentNs;
        boolean wasQuick = isBurst || waitNs <= routes.pace.calmReceiptNs();
        // A copy's receipt may have been under way already, so it shows a slow cluster but never a quick one.
        if (!wasQuick || (attempt.reason == Sent.FIRST_TRY && !isBurst)) {
            routes.pace.onReceipt(waitNs);
        }
        if (attempt.reason != Sent.FIRST_TRY) {
            // The first validator may have named it falsely, to keep this client among liars.
            attempt.route.clear(servedNs);
        }
        routes.onReceipt(attempt.route, wasQuick);
        routes.courier.onReceipt(attempt.sentNs);
    }

    /** Nothing is sent while a later request is still out. */
    private void passOn(Attempt ended, boolean isRefused) {
        tries.flying.remove(ended);
        if (isOver() || tries.count(it -> it.isAwaited() && it.sentNs - ended.sentNs >= 0) > 0) {
            return;
        }
        if (!isRefused && ++failures == Tries.ENOUGH) {
            // Validators are also too busy for a sender of forgeries, so the client makes sure that it is not one.
            parcels.examine(parcels.open(), _ -> isOver());
        }
        tries.needsWitnesses = isRefused;
        hasOffered &= tries.isHeld();
        hadItsLastCall &= tries.isHeld();
        tries.passOn(ended, failures <= 1, turns == 0);
        awaitTurn();
        if (isBurst && !isRefused && tries.count(Attempt::isAwaited) == 0 && turns > 0) {
            // Validators are also busy for an account that has no room, which may last.
            routes.courier.seeking.remove(this);
            place.leave();
        }
    }

    private boolean isOver() {
        boolean hadDoubts = parcels.hasDoubts();
        boolean over = parcels.settle(!tries.flying.isEmpty(), () -> deadline.giveUpNs(tries.isHeld()));
        if (!hadDoubts) {
            prod(routes.pace.calmNoticeNs());
        }
        if (over) {
            trail.end("a bid", deadline.beganBeforeTheClose() ? SLOW_MS : Long.MAX_VALUE);
            turn.cancel();
            routes.courier.seeking.remove(this);
            routes.courier.late.remove(this);
            place.leave();
        }
        return over;
    }

    /** A refusal waits for word of the copies, and one that was declined says so only with other traffic. */
    private void prod(long gapNs) {
        if (parcels.hasDoubts()) {
            tries.flying.stream().filter(it -> !it.isAwaited()).forEach(it -> routes.ping(it.route));
            var _ = routes.pacer.turn(gapNs, () -> prod(2 * gapNs));
        }
    }
}
