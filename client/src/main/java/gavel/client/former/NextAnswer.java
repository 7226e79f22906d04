package gavel.client.former;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gives each caller the answer to a question that was put after its call. Those who wait together share one. Thread-safe. */
final class NextAnswer<T> {
    private CompletableFuture<T> latest = CompletableFuture.completedFuture(null);
    private boolean begun = true;

    /** Runs {@code question}, which may block, on another thread once the last one is over. */
    synchronized CompletableFuture<T> get(Supplier<T> question) {
        if (begun) {
            begun = false;
            latest = latest.handleAsync(
                    (_, _) -> {
                        synchronized (this) {
                            begun = true;
                        }
                        return question.get();
                    },
                    Thread::startVirtualThread);
        }
        return latest;
    }
}
