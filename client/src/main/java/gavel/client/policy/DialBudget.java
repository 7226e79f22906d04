package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * All of one client's handshakes pass here, whatever wants them. One costs a validator as much as several bids, so around a close it
 * waits its turn in a tight {@link Budget}, and the client makes do with the connections that it has. See journal/standbys.md.
 */
public final class DialBudget {
    /** A client that has just started needs much of this for its own part. */
    private static final long SLOW_HANDSHAKE_NS = MILLISECONDS.toNanos(1_500);

    /** With seven gone, so many in a row are theirs for one client in forty. */
    private static final int UNANSWERED_HANDSHAKES = 3;

    /** Among so many there is nearly always an honest validator that works. */
    private static final int FREE_CONNECTIONS = 5;

    /** So near the close of a slow cluster, a handshake would come too late for its bid, and delay everyone's result. */
    private static final long HUSH_BEFORE_NS = SECONDS.toNanos(2);

    private static final long HUSH_AFTER_NS = SECONDS.toNanos(3);

    /** A dial that has no turn by then fails, as one that is not answered does. */
    private static final long LONGEST_WAIT_NS = SECONDS.toNanos(5);

    /** A hush that was longer ago than this was another close's. */
    private static final long SAME_CLOSE_NS = SECONDS.toNanos(30);

    private static final long LOOK_NS = MILLISECONDS.toNanos(250);
    private static final long ALIVE_NS = SECONDS.toNanos(10);

    /** One handshake. Its owner must tell how it ends. */
    public final class Dial {
        private final int validator;
        private final Consumer<Dial> begin;
        private final Runnable giveUp;
        private long sinceNs = transport.monotonicNs();

        private Dial(int validator, Consumer<Dial> begin, Runnable giveUp) {
            this.validator = validator;
            this.begin = begin;
            this.giveUp = giveUp;
        }

        public void ended(boolean opened) {
            boolean wasSlow = transport.monotonicNs() - sinceNs > SLOW_HANDSHAKE_NS;
            if (!underWay.remove(this)) {
                return;
            }
            if (opened) {
                timedOut = ValidatorSet.NONE;
                if (wasSlow) {
                    budget.onSlowSign();
                } else {
                    promptNs = transport.monotonicNs();
                }
            } else if (wasSlow) {
                timedOut = timedOut.with(validator);
            }
        }
    }

    private final Routes routes;
    private final Transport transport;
    private final Budget budget;
    private final List<Dial> underWay = new ArrayList<>(0);
    private final Deque<Dial> waiting = new ArrayDeque<>(0);

    /** Those whose dials have timed out since one last opened. */
    private ValidatorSet timedOut = ValidatorSet.NONE;

    private long promptNs;
    private boolean wasHushed;
    private long hushedNs;
    private boolean looking;

    DialBudget(Routes routes, Transport transport) {
        this.routes = routes;
        this.transport = transport;
        this.promptNs = transport.monotonicNs();
        this.budget = routes.budget;
    }

    /** Exactly one of the two actions runs, the first perhaps at once. */
    public void request(int validator, Consumer<Dial> begin, Runnable giveUp) {
        waiting.addLast(new Dial(validator, begin, giveUp));
        serve();
    }

    void onQuickReceipt() {
        timedOut = ValidatorSet.NONE;
        promptNs = transport.monotonicNs();
    }

    boolean areDialsUnanswered() {
        long nowNs = transport.monotonicNs();
        ValidatorSet unanswered = timedOut;
        for (Dial dial : underWay) {
            if (nowNs - dial.sinceNs > SLOW_HANDSHAKE_NS && dial.sinceNs - promptNs >= 0) {
                unanswered = unanswered.with(dial.validator);
            }
        }
        return unanswered.size() >= UNANSWERED_HANDSHAKES;
    }

    /** The newest goes first, since whoever wanted an older one has most likely had its answer elsewhere. */
    private void serve() {
        while (!waiting.isEmpty() && takeTurn()) {
            Dial next = waiting.removeLast();
            next.sinceNs = transport.monotonicNs();
            underWay.add(next);
            budget.countDial();
            next.begin.accept(next);
        }
        while (!waiting.isEmpty() && transport.monotonicNs() - waiting.getFirst().sinceNs >= LONGEST_WAIT_NS) {
            waiting.removeFirst().giveUp.run();
        }
        if (!waiting.isEmpty() && !looking) {
            looking = true;
            var _ = transport.after(LOOK_NS, () -> {
                looking = false;
                serve();
            });
        }
    }

    /** Whether a dial would have to wait for its turn. */
    boolean isSpent() {
        return isRationed() && (isHushed() || (!hasFreeConnections() && budget.isInDebt()));
    }

    private boolean isRationed() {
        return routes.isSlow() && !transport.isClosed();
    }

    private boolean isHushed() {
        return (budget.isAroundAClose(HUSH_BEFORE_NS, HUSH_AFTER_NS) && routes.isHeldInASlowCluster())
                || (budget.isAroundAClose(0, HUSH_AFTER_NS) && isConnected());
    }

    /** Those that have just broken count too. Five in a row are seldom dead or liars, and after a crash most clients have lost one. */
    private boolean hasFreeConnections() {
        long nowNs = transport.monotonicNs();
        int broken = isConnected() ? routes.count(route -> route.hasJustBroken(nowNs)) : 0;
        return routes.count(Route::isOpen) + broken + underWay.size() < FREE_CONNECTIONS && !areDialsUnanswered();
    }

    private boolean isConnected() {
        long nowNs = transport.monotonicNs();
        return routes.count(route -> route.isHeardSince(nowNs - ALIVE_NS)) > 0;
    }

    private boolean takeTurn() {
        if (!isRationed()) {
            return true;
        }
        boolean hushed = isHushed();
        if (wasHushed && !hushed && transport.monotonicNs() - hushedNs < SAME_CLOSE_NS) {
            budget.defer();
        }
        wasHushed = hushed;
        hushedNs = transport.monotonicNs();
        if (isSpent()) {
            return false;
        }
        if (!hasFreeConnections()) {
            budget.borrowForADial(isConnected());
        }
        return true;
    }
}
