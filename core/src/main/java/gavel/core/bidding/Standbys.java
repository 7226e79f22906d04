package gavel.core.bidding;

import gavel.core.host.Mark;
import gavel.core.host.Self;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.core.lane.Ticker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Requests that their clients have also sent to another validator, their owner. They wait here unread while that one gives
 * the receipts, and are taken only if it falls behind in the ticks. So a validator that stalls costs its clients two ticks, and one
 * that does not costs its standbys no arithmetic. Only speed depends on it. See journal/standbys.md.
 */
final class Standbys {
    /** The owner's wait for a tick, the three that a receipt takes, those that show a stall, and one to spare. */
    private static final int TICKS_HELD = 8;

    private record Waiting(int owner, int entries, long lastTick, long sinceNs, Consumer<Boolean> then) {}

    private final Self self;
    private final Ticker ticker;

    /** The oldest first. */
    private final Queue<Waiting> held = new ArrayDeque<>();

    private int heldEntries;
    private long ticks;

    Standbys(Self self, Ticker ticker) {
        this.self = self;
        this.ticker = ticker;
    }

    /** Tells {@code then} once whether to take the entries. */
    void add(int owner, int entries, Consumer<Boolean> then) {
        if (owner < 1
                || owner > self.cluster().size()
                || heldEntries + entries > self.host().threshold(Threshold.WAITING)) {
            then.accept(false);
        } else if (ticker.lags(owner)) {
            then.accept(takesOver());
        } else {
            held.add(new Waiting(owner, entries, ticks + TICKS_HELD, self.host().monotonicNs(), then));
            heldEntries += entries;
        }
    }

    /** A tick begins, whose batch can have what is taken now. */
    void onTick() {
        expire();
        ticks++;
        for (int left = held.size(); left > 0; left--) {
            Waiting next = held.remove();
            if (ticker.lags(next.owner())) {
                end(next, takesOver());
            } else if (ticks >= next.lastTick()) {
                end(next, false);
            } else {
                held.add(next);
            }
        }
    }

    /** Lets go what no tick has come for. */
    void expire() {
        while (!held.isEmpty() && self.host().monotonicNs() - held.element().sinceNs() > Timer.STRAIN.ns()) {
            end(held.remove(), false);
        }
    }

    /** Bidding is over here. */
    void end() {
        while (!held.isEmpty()) {
            end(held.remove(), false);
        }
    }

    /** A process that is slow itself would only add to everyone's load. */
    private boolean takesOver() {
        boolean isQuick = self.strain().receiptsTakeNs() <= Timer.STRAIN.ns();
        if (isQuick) {
            self.host().mark(Mark.STOOD_IN);
        }
        return isQuick;
    }

    private void end(Waiting request, boolean takes) {
        heldEntries -= request.entries();
        request.then().accept(takes);
    }
}
