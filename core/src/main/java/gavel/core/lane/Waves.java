package gavel.core.lane;

import java.time.Duration;
import gavel.core.host.Host;
import gavel.core.host.Mark;
import gavel.core.host.Threshold;
import java.util.concurrent.TimeUnit;

/**
 * Says in which ticks this process proposes. A batch costs every process the same signatures and bookkeeping however few
 * entries it has. So until the close is near, all owners propose in every third tick, and the two between carry the
 * votes and the acks. Only speed depends on it.
 */
public final class Waves {
    private static final long PERIOD_NS = Long.getLong("gavel.waveMs", 80) * 1_000_000;

    private final Host host;
    private final long closeNs;
    private long wave = -1;

    public Waves(Host host, long closeNs) {
        this.host = host;
        this.closeNs = closeNs;
    }

    /**
     * Whether this tick may propose. Call it once in each.
     *
     * @param waitingEntries a burst goes at once, since it is worth a batch and needs every tick to drain
     */
    public boolean takeTurn(int waitingEntries) {
        if (untilTurn(waitingEntries).isPositive()) {
            if (waitingEntries > 0) {
                host.mark(Mark.AWAITED_A_WAVE);
            }
            return false;
        }
        return true;
    }

    /** A batch has left, and has used up this wave. */
    public void proposed() {
        wave = host.wallNs() / PERIOD_NS;
    }

    /** Zero if a tick may propose now. */
    public Duration untilTurn(int waitingEntries) {
        long wallNs = host.wallNs();
        boolean waits = wallNs / PERIOD_NS == wave
                && waitingEntries < host.threshold(Threshold.SLICE)
                && wallNs < closeNs - ns(Threshold.WAVES_END_MS);
        return Duration.ofNanos(waits ? PERIOD_NS - wallNs % PERIOD_NS : 0);
    }

    private long ns(Threshold ms) {
        return TimeUnit.MILLISECONDS.toNanos(host.threshold(ms));
    }
}
