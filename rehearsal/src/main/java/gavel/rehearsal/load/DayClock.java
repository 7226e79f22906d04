package gavel.rehearsal.load;

import gavel.client.clock.Times;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Time relative to the close. It follows the wall clock, as the validators' stamps and their close do. It never goes back,
 * so that the record keeps the order of events.
 */
public final class DayClock {
    /** A sleep is timed by another clock, which may run at another rate. */
    private static final long LONGEST_SLEEP_US = 1_000_000;

    private final long closeNs;
    private final LongSupplier wallNs;
    private final AtomicLong latestNs = new AtomicLong(Long.MIN_VALUE);

    public DayClock(long closeNs) {
        this(closeNs, Times::nowNs);
    }

    DayClock(long closeNs, LongSupplier wallNs) {
        this.closeNs = closeNs;
        this.wallNs = wallNs;
    }

    long closeNs() {
        return closeNs;
    }

    public long nowUs() {
        return stampUs(latestNs.accumulateAndGet(wallNs.getAsLong(), Math::max));
    }

    public long nowMs() {
        return Math.floorDiv(nowUs(), 1000);
    }

    /** A validator's stamp as a time of this day. */
    public long stampUs(long stampNs) {
        return Math.floorDiv(stampNs - closeNs, 1000);
    }

    public void sleepUntilMs(long atMs) throws InterruptedException {
        for (long leftUs = atMs * 1000 - nowUs(); leftUs > 0; leftUs = atMs * 1000 - nowUs()) {
            LockSupport.parkNanos(Math.min(leftUs, LONGEST_SLEEP_US) * 1000);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
