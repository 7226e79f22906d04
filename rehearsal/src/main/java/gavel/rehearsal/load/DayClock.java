package gavel.rehearsal.load;

import gavel.client.Times;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Time relative to the close. It is set once from the wall clock, and after that never jumps. */
public final class DayClock {
    private static final int READINGS = 10;

    private final long closeNs;
    private final long closeNanoTime;

    public DayClock(long closeNs) {
        this.closeNs = closeNs;
        closeNanoTime = closeNs - wallAheadNs(Times::nowNs, System::nanoTime);
    }

    /** A pause between reading the two clocks would put the whole day out by as much, so the quickest reading counts. */
    static long wallAheadNs(LongSupplier wallNs, LongSupplier monotonicNs) {
        long quickestNs = Long.MAX_VALUE;
        long aheadNs = 0;
        for (int reading = 0; reading < READINGS; reading++) {
            long beforeNs = monotonicNs.getAsLong();
            long readNs = wallNs.getAsLong();
            long tookNs = monotonicNs.getAsLong() - beforeNs;
            if (tookNs < quickestNs) {
                quickestNs = tookNs;
                aheadNs = readNs - (beforeNs + tookNs / 2);
            }
        }
        return aheadNs;
    }

    long closeNs() {
        return closeNs;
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
