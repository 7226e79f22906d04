package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Predicate;

/**
 * Rations one client's handshakes, each of which costs a validator as much as five bids. A client that knows few validators dials freely.
 * When more than that fail it, the trouble is nearly always everyone's, so its further dials come ever further apart, and none at the close.
 */
public final class Dials {
    /** A client that has just started needs much of this for its own part. */
    static final long SLOW_HANDSHAKE_NS = MILLISECONDS.toNanos(1_500);

    /** With a third of the validators at fault, so many are all theirs for one client in forty. */
    private static final int FEW = 3;

    private static final long FIRST_GAP_NS = MILLISECONDS.toNanos(250);
    private static final long LONGEST_GAP_NS = SECONDS.toNanos(8);

    /** So near the close of a slow cluster, a handshake would come too late for its bid, and delay everyone's result. */
    private static final long HUSH_BEFORE_NS = SECONDS.toNanos(2);

    private static final long HUSH_AFTER_NS = SECONDS.toNanos(3);

    /** A dial that has no turn by then fails, as one that is not answered does. */
    private static final long LONGEST_WAIT_NS = SECONDS.toNanos(5);

    private final Routes routes;
    private long gapNs = FIRST_GAP_NS;
    private long nextNs;
    private long freeUntilNs;
    private boolean hasHadItsTurn;

    Dials(Routes routes) {
        this.routes = routes;
        this.nextNs = longAgoNs();
        this.freeUntilNs = nextNs;
    }

    /** Every handshake passes here. Exactly one of the two actions runs, the first perhaps at once. */
    public void request(Runnable begin, Runnable giveUp) {
        await(routes.nowNs() + LONGEST_WAIT_NS, begin, giveUp);
    }

    void dial(Route route, boolean hasTurn) {
        hasHadItsTurn = hasTurn;
        routes.use(route.validator);
        hasHadItsTurn = false;
    }

    boolean knowsFew() {
        return routes.count(route -> route.isOpen() || route.hasJustEnded(routes.nowNs())) < FEW;
    }

    /**
     * Says whether a bid may dial now. Each handshake that is unanswered doubles the wait for the next.
     *
     * @param isCornered whether all of its connections say that they hold it, as only liars would, or all are silent in a quick cluster
     */
    boolean takeBidsTurn(boolean isCornered) {
        long waitNs = Math.min(routes.pace.handshakeNs() / 4 << routes.count(isDialling(0)), Pacer.LONGEST_GAP_NS);
        return routes.count(isDialling(0)) == routes.count(isDialling(waitNs))
                && (routes.count(Route::isOpen) == 0 || knowsFew() || takeTurn(isCornered));
    }

    /** How long a second connection to a silent validator must wait. If that is 0, it has taken its turn. */
    long takeRivalsTurn() {
        long nowNs = routes.nowNs();
        if (freeUntilNs - nowNs <= 0 && nextNs - nowNs <= 0) {
            gapNs = nowNs - nextNs > Pace.MEMORY_NS ? FIRST_GAP_NS : Math.min(gapNs, Deadline.LONG_NS);
            nextNs = nowNs + gapNs;
            gapNs *= 2;
            return 0;
        }
        return freeUntilNs - nowNs > 0 ? 0 : nextNs - nowNs;
    }

    /** One connection has proved dead, and they tend to die together. */
    void onDeath() {
        freeUntilNs = routes.nowNs() + Pacer.LONGEST_GAP_NS;
    }

    void onReceipt() {
        if (!routes.isSlow()) {
            gapNs = FIRST_GAP_NS;
            nextNs = longAgoNs();
        }
    }

    /** Says whether a dial may begin now, and if so puts the next one off. */
    private boolean takeTurn(boolean isCornered) {
        long nowNs = routes.nowNs();
        if (!isCornered && routes.count(Route::isOpen) > 1) {
            if (routes.isSlow() && nowNs - nextNs > Pace.MEMORY_NS) {
                // The whole crowd has just seen the same signs.
                nextNs = nowNs + routes.transport.random().nextLong(LONGEST_WAIT_NS);
            }
            if (routes.pace.isAround(HUSH_BEFORE_NS, HUSH_AFTER_NS) && (routes.isSlow() || routes.hasSeenACrash())) {
                return false;
            }
        }
        if (nowNs - nextNs < 0 && !(isCornered && gapNs == FIRST_GAP_NS)) {
            return false;
        }
        gapNs = nowNs - nextNs > Pace.MEMORY_NS ? FIRST_GAP_NS : gapNs;
        gapNs = Math.max(gapNs, routes.isSlow() && !isCornered ? Pacer.LONGEST_GAP_NS : 0);
        nextNs = nowNs + routes.transport.random().nextLong(gapNs / 2, gapNs);
        gapNs = Math.min(4 * gapNs, LONGEST_GAP_NS);
        return true;
    }

    private void await(long untilNs, Runnable begin, Runnable giveUp) {
        long nowNs = routes.nowNs();
        if (routes.count(Route::isOpen) == 0
                && routes.count(isDialling(SLOW_HANDSHAKE_NS).or(Route::hasTimedOut)) >= FEW) {
            routes.onOverdue();
        }
        boolean isFree = known() <= (routes.pace.isAround(HUSH_BEFORE_NS, HUSH_AFTER_NS) ? FEW : Tries.ENOUGH);
        if (hasHadItsTurn || isFree || !routes.isSlow() || routes.transport.isClosed() || takeTurn(false)) {
            Sent.DIAL.count();
            begin.run();
        } else if (nowNs - untilNs >= 0) {
            giveUp.run();
        } else {
            var _ = routes.pacer.turn(Pacer.TROUBLE_NS, Pacer.TROUBLE_NS, () -> await(untilNs, begin, giveUp));
        }
    }

    /** Those whose connections have just ended count, or seven crashes would make a whole crowd dial. */
    private int known() {
        return routes.count(route -> route.isLinked() || route.hasJustEnded(routes.nowNs()));
    }

    private long longAgoNs() {
        return routes.nowNs() - 2 * Pace.MEMORY_NS;
    }

    private Predicate<Route> isDialling(long forNs) {
        return route -> route.isLinked() && !route.isOpen() && routes.nowNs() - route.heardNs >= forNs;
    }
}
