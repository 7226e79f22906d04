package gavel.rehearsal.load;

import gavel.client.Times;
import java.util.concurrent.locks.LockSupport;

/** Time relative to the close. It is set once from the wall clock, and after that never jumps. */
public final class DayClock {
    private final long closeNs;
    private final long closeNanoTime;

    public DayClock(long closeNs) {
        this.closeNs = closeNs;
        closeNanoTime = System.nanoTime() + (closeNs - Times.nowNs());
    }

    public long nowUs() {
        return Math.floorDiv(System.nanoTime() - closeNanoTime, 1000);
    }

    public long nowMs() {
        return Math.floorDiv(nowUs(), 1000);
    }

    /** A validator's stamp as a time of this day. */
    long stampUs(long stampNs) {
        return Math.floorDiv(stampNs - closeNs, 1000);
    }

    public void sleepUntilMs(long atMs) throws InterruptedException {
        for (long leftUs = atMs * 1000 - nowUs(); leftUs > 0; leftUs = atMs * 1000 - nowUs()) {
            LockSupport.parkNanos(leftUs * 1000);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
