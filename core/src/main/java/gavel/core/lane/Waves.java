package gavel.core.lane;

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
    private static final int TICKS_IN_A_WAVE = 3;

    private final Host host;
    private final long closeNs;
    private long wave = -1;
    private long proposedNs;

    public Waves(Host host, long closeNs) {
        this.host = host;
        this.closeNs = closeNs;
    }

    /**
     * Whether the tick with this number may propose. Call it once in each.
     *
     * @param hasOtherNews whether the tick has votes or acks. Without them no further tick need come, so nothing is held back
     * @param waitingEntries a burst goes at once, since it is worth a batch and needs every tick to drain
     */
    public boolean takeTurn(long number, boolean hasOtherNews, int waitingEntries) {
        long nowNs = host.monotonicNs();
        boolean proposes = number / TICKS_IN_A_WAVE != wave
                || !hasOtherNews
                || waitingEntries >= host.threshold(Threshold.SLICE)
                || nowNs - proposedNs >= longestWaitNs()
                || host.wallNs() >= closeNs - ns(Threshold.WAVES_END_MS);
        if (proposes) {
            wave = number / TICKS_IN_A_WAVE;
            proposedNs = nowNs;
        } else if (waitingEntries > 0) {
            host.mark(Mark.AWAITED_A_WAVE);
        }
        return proposes;
    }

    /** Ticks may be slow, and a liar that feeds only this process can keep it ticking on one number. */
    private long longestWaitNs() {
        return ns(Threshold.TICK_PATIENCE_MS) + (TICKS_IN_A_WAVE - 1) * ns(Threshold.TICK_SPACING_MS);
    }

    private long ns(Threshold ms) {
        return TimeUnit.MILLISECONDS.toNanos(host.threshold(ms));
    }
}
