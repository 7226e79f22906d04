package gavel.client.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * One client's one timer in a shard. Whatever it sends because it has waited takes a turn here, and the turns that are due run together.
 * Once its bids have had no receipt for a while, the timer rests between firings, for half as long as that has lasted.
 * So the longer a crowd waits, the less it sends. Only a verified receipt ends the rest. See journal/one-timer.md.
 */
public final class Pacer {
    /** Bids are back this soon after an outage of any length. */
    static final long LONGEST_GAP_NS = MILLISECONDS.toNanos(2_000);

    /** A few dead or dishonest validators do not hold a bid for so long. */
    static final long TROUBLE_NS = MILLISECONDS.toNanos(400);

    /** A timer that fires this late shows that the thread is behind, so the answers may be waiting in their sockets. */
    static final long BEHIND_NS = MILLISECONDS.toNanos(10);

    private final class Turn implements Timer {
        private final long earliestNs;
        private final long latestNs;
        private final Runnable action;

        Turn(long earliestNs, long latestNs, Runnable action) {
            this.earliestNs = earliestNs;
            this.latestNs = latestNs;
            this.action = action;
        }

        long inNs(long nowNs) {
            return Math.clamp(restUntilNs - nowNs, earliestNs - nowNs, latestNs - nowNs);
        }

        @Override
        public void cancel() {
            turns.remove(this);
        }
    }

    private final Transport transport;
    private final Set<Turn> turns = new LinkedHashSet<>(2);
    private Timer timer = Timer.NONE;
    private long firesNs;
    private long restUntilNs;
    private long receiptNs;

    Pacer(Transport transport) {
        this.transport = transport;
        this.restUntilNs = transport.monotonicNs();
        this.receiptNs = restUntilNs;
    }

    /** Runs {@code action} at the first firing after the delay, and never before this has returned. */
    public Timer turn(long delayNs, Runnable action) {
        return turn(delayNs, delayNs + LONGEST_GAP_NS, action);
    }

    /** The same for one that no rest may hold up past {@code latestNs} from now. */
    Timer turn(long delayNs, long latestNs, Runnable action) {
        long nowNs = transport.monotonicNs();
        Turn turn = new Turn(nowNs + Math.min(delayNs, latestNs), nowNs + latestNs, action);
        turns.add(turn);
        fireWithin(turn.inNs(nowNs), true);
        return turn;
    }

    /** A bid that began then has had a turn. Returns how long the client has been in trouble, if it is. */
    OptionalLong onWaiting(long startNs) {
        long nowNs = transport.monotonicNs();
        long waitedNs = Math.min(nowNs - startNs, nowNs - receiptNs);
        if (waitedNs <= TROUBLE_NS) {
            return OptionalLong.empty();
        }
        long gapNs = Math.min(waitedNs * 2 / 3, LONGEST_GAP_NS);
        restUntilNs = nowNs + Math.max(restUntilNs - nowNs, transport.random().nextLong(gapNs / 2, gapNs));
        return OptionalLong.of(waitedNs);
    }

    void onReceipt() {
        receiptNs = transport.monotonicNs();
        if (isResting()) {
            restUntilNs = receiptNs;
            fireWithin(0, true);
        }
    }

    private boolean isResting() {
        return restUntilNs - transport.monotonicNs() > 0;
    }

    private void fireWithin(long delayNs, boolean mayBeBehind) {
        long atNs = transport.monotonicNs() + Math.max(0, delayNs);
        if (timer.equals(Timer.NONE) || atNs - firesNs < 0) {
            timer.cancel();
            firesNs = atNs;
            timer = transport.after(Math.max(0, delayNs), () -> fire(mayBeBehind));
        }
    }

    private void fire(boolean mayBeBehind) {
        long nowNs = transport.monotonicNs();
        timer = Timer.NONE;
        if (mayBeBehind && nowNs - firesNs > BEHIND_NS) {
            fireWithin(BEHIND_NS, false);
            return;
        }
        List<Turn> due = turns.stream().filter(turn -> turn.inNs(nowNs) <= 0).toList();
        try {
            for (Turn turn : due) {
                if (turns.remove(turn)) {
                    turn.action.run();
                }
            }
        } finally {
            long afterNs = transport.monotonicNs();
            turns.stream().mapToLong(turn -> turn.inNs(afterNs)).min().ifPresent(ns -> fireWithin(ns, true));
        }
    }
}
