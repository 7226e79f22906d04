package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * All of one client's handshakes pass here, whatever wants them. Each reader and each bid looks elsewhere when an answer is late, and
 * a handshake costs a validator as much as several bids. So around a close, a crowd that dialled freely would keep a cluster down that
 * had been slow for a moment. While there are signs of that, a client makes do with the connections that it has.
 * See journal/standbys.md.
 */
public final class DialBudget {
    /** An answer that needs no work, and takes so long, has waited in a queue. */
    static final long SLOW_NS = MILLISECONDS.toNanos(400);

    /** A client that has just started needs much of this for its own part. */
    private static final long SLOW_HANDSHAKE_NS = MILLISECONDS.toNanos(1_500);

    /** With seven gone, so many in a row are theirs for one client in forty. */
    private static final int UNANSWERED_HANDSHAKES = 3;

    /** Among so many there is nearly always an honest validator that works. */
    private static final int FREE_CONNECTIONS = 5;

    private static final long BEFORE_A_CLOSE_NS = SECONDS.toNanos(180);
    private static final long AFTER_A_CLOSE_NS = SECONDS.toNanos(120);

    /** So near the close of a slow cluster, a handshake would come too late for its bid, and delay everyone's result. */
    private static final long HUSH_BEFORE_NS = SECONDS.toNanos(2);

    private static final long HUSH_AFTER_NS = SECONDS.toNanos(3);

    /** A dial that has no turn by then fails, as one that is not answered does. */
    private static final long LONGEST_WAIT_NS = SECONDS.toNanos(5);

    private static final long LOOK_NS = MILLISECONDS.toNanos(250);
    private static final long ALIVE_NS = SECONDS.toNanos(10);

    /** The first gap between dials, for a client that has a live connection. Gaps double twice. Without one they are a quarter. */
    private static final long GAP_NS = SECONDS.toNanos(4);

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
                    onSlowSign();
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
    private final NavigableSet<Long> closesNs = new TreeSet<>();
    private final List<Dial> underWay = new ArrayList<>(0);
    private final Deque<Dial> waiting = new ArrayDeque<>(0);

    /** Those whose dials have timed out since one last opened. */
    private ValidatorSet timedOut = ValidatorSet.NONE;

    private long promptNs;
    private long slowUntilNs;
    private long nextTurnNs;
    private int turns;
    private boolean looking;

    DialBudget(Routes routes, Transport transport) {
        this.routes = routes;
        this.transport = transport;
        this.promptNs = transport.monotonicNs();
        this.slowUntilNs = promptNs;
        this.nextTurnNs = promptNs;
    }

    /** Exactly one of the two actions runs, the first perhaps at once. */
    public void request(int validator, Consumer<Dial> begin, Runnable giveUp) {
        waiting.addLast(new Dial(validator, begin, giveUp));
        serve();
    }

    /** Whether a close is near, and the whole cluster seems short of time. Nothing should then be sent that can wait. */
    public boolean isSlow() {
        return isNearAClose() && (slowUntilNs - transport.monotonicNs() > 0 || areDialsUnanswered());
    }

    /** Something that works has been slow. That is remembered until the next dial has had its turn. */
    public void onSlowSign() {
        long nowNs = transport.monotonicNs();
        slowUntilNs = nowNs + Patience.MEMORY_NS + Math.max(0, nextTurnNs - nowNs);
    }

    /** A bid has had its receipt in good time, so any slow sign was one validator's, or a lie. */
    void onQuickReceipt() {
        slowUntilNs = transport.monotonicNs();
        timedOut = ValidatorSet.NONE;
        promptNs = slowUntilNs;
    }

    void expect(long closeNs) {
        closesNs.headSet(transport.wallNs() - AFTER_A_CLOSE_NS).clear();
        closesNs.add(closeNs);
    }

    private boolean isNearAClose() {
        Long closeNs = closesNs.ceiling(transport.wallNs() - AFTER_A_CLOSE_NS);
        return closeNs != null && closeNs - transport.wallNs() < BEFORE_A_CLOSE_NS;
    }

    private boolean isAtAClose() {
        Long closeNs = closesNs.ceiling(transport.wallNs() - HUSH_AFTER_NS);
        return closeNs != null && closeNs - transport.wallNs() < HUSH_BEFORE_NS;
    }

    private boolean areDialsUnanswered() {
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
        return isRationed() && (isHushed() || (!hasFreeConnections() && transport.monotonicNs() - nextTurnNs < 0));
    }

    private boolean isRationed() {
        return isSlow() && !transport.isClosed();
    }

    private boolean isHushed() {
        return isAtAClose() && routes.isHeldInASlowCluster();
    }

    private boolean hasFreeConnections() {
        return routes.count(Route::isOpen) + underWay.size() < FREE_CONNECTIONS && !areDialsUnanswered();
    }

    private boolean takeTurn() {
        long nowNs = transport.monotonicNs();
        if (!isRationed()) {
            turns = nowNs - nextTurnNs > Patience.MEMORY_NS ? 0 : turns;
            return true;
        }
        if (isSpent()) {
            return false;
        }
        if (hasFreeConnections()) {
            return true;
        }
        boolean isConnected = routes.count(route -> route.isHeardSince(nowNs - ALIVE_NS)) > 0;
        long gapNs = (isConnected ? GAP_NS : GAP_NS / 4) << Math.min(turns++, 2);
        nextTurnNs = nowNs + transport.random().nextLong(gapNs / 2, gapNs * 3 / 2);
        return true;
    }
}
