package gavel.core.refill;

import gavel.core.host.Host;
import gavel.core.host.Timer;
import gavel.core.lane.ShardLimits;
import java.util.function.IntSupplier;

/**
 * The heap that a settled auction may be read into, in entries. Lanes that have been stopped stay in memory until their
 * last timers have run, and reading others takes a single event, in which none can.
 */
final class RefillRoom {

    private final Host host;
    private final IntSupplier entriesLeft;
    private int lingering;

    /** @param entriesLeft what the auctions in memory leave of the heap */
    RefillRoom(Host host, IntSupplier entriesLeft) {
        this.host = host;
        this.entriesLeft = entriesLeft;
    }

    /** Lanes of this weight have been stopped. */
    void letGo(int weight) {
        lingering += weight;
        host.after(Timer.REFILL_LINGER.duration(), () -> lingering -= weight);
    }

    /** Whether so little is left of stopped lanes that it is not worth waiting for. */
    boolean isClear() {
        return lingering <= slack() / 4;
    }

    /** Whether no other auction takes much of it. */
    boolean isFree() {
        return most() >= ShardLimits.entriesIn(host.heapBytes());
    }

    int most() {
        return entriesLeft.getAsInt() + slack();
    }

    int mostToLoad() {
        return most() - lingering;
    }

    private int slack() {
        return ShardLimits.slackIn(host.heapBytes());
    }
}
