package gavel.core.book;

import gavel.core.host.Host;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Lets a worker file entries while the core's thread is not using the book. This is the one thing that a job changes.
 *
 * <p>The core takes the lock when it first needs the book, and keeps it until the events that are waiting have run. So no event
 * sees the book change under it. The worker holds it for a few entries at a time, and the core is next.
 */
public final class BookLock {
    private final Host host;
    private final ReentrantLock lock = new ReentrantLock(true);
    private boolean isHeldByTheCore;

    public BookLock(Host host) {
        this.host = host;
    }

    /** The core's only way to a part of the book. Ask again in each event. */
    public <T> Supplier<T> guard(T part) {
        return () -> {
            takeForTheCore();
            return part;
        };
    }

    public void onWorker(Runnable step) {
        try {
            // A core that has stopped never lets go.
            lock.lockInterruptibly();
        } catch (InterruptedException e) {

            throw new IllegalStateException("the process is stopping", e);
        }
        try {
            step.run();
        } finally {
            lock.unlock();
        }
    }

    @SuppressWarnings("LockNotBeforeTry") // A later event lets go.
    public void takeForTheCore() {
        if (!isHeldByTheCore) {
            lock.lock();
            isHeldByTheCore = true;
            host.after(Duration.ZERO, () -> {
                isHeldByTheCore = false;
                lock.unlock();
            });
        }
    }
}
