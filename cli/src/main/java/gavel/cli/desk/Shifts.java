package gavel.cli.desk;

import gavel.client.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Which {@link Desk} answers. Each is for one cluster, so a handover brings the next. Thread-safe. */
final class Shifts {
    /** An idle desk asks this often whether the cluster has handed over, since the old one may then be stopped. */
    private static final Duration PAUSE = Duration.ofMinutes(1);

    private final Semaphore doubts = new Semaphore(0);
    private CompletableFuture<Desk> next = new CompletableFuture<>();
    private volatile CompletableFuture<Desk> current = next;

    synchronized void begin(Desk desk) {
        next.complete(desk);
        current = next;
        next = new CompletableFuture<>();
    }

    Desk current() {
        return current.join();
    }

    /** Waits for the desk that replaces one which has heard of a handover. */
    Desk after(Desk old) {
        doubts.release();
        return Futures.await(following(old).copy());
    }

    /** Returns when it is time to ask about a handover. */
    void awaitDoubt() throws InterruptedException {
        if (doubts.tryAcquire(PAUSE.toSeconds(), TimeUnit.SECONDS)) {
            doubts.drainPermits();
        }
    }

    private synchronized CompletableFuture<Desk> following(Desk old) {
        return current().equals(old) ? next : current;
    }
}
