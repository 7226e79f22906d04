package gavel.cli;

import gavel.client.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Which desk or board answers. Each is for one cluster, so a handover brings the next. Thread-safe. */
public final class Shifts<T> {
    /** An idle one asks this often whether the cluster has handed over, since the old one may then be stopped. */
    private static final Duration PAUSE = Duration.ofMinutes(1);

    private final Semaphore doubts = new Semaphore(0);
    private CompletableFuture<T> next = new CompletableFuture<>();
    private volatile CompletableFuture<T> current = next;

    public synchronized void begin(T server) {
        next.complete(server);
        current = next;
        next = new CompletableFuture<>();
    }

    public T current() {
        return current.join();
    }

    /** Waits for the one that replaces one which has heard of a handover. */
    public T after(T old) {
        doubts.release();
        return Futures.await(following(old).copy());
    }

    /** Returns when it is time to ask about a handover. */
    void awaitDoubt() throws InterruptedException {
        if (doubts.tryAcquire(PAUSE.toSeconds(), TimeUnit.SECONDS)) {
            doubts.drainPermits();
        }
    }

    private synchronized CompletableFuture<T> following(T old) {
        return current().equals(old) ? next : current;
    }
}
