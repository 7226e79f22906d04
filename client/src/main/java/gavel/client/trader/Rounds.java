package gavel.client.trader;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Does one piece of work at a time, and lets all who ask meanwhile share the next. Thread-safe. */
final class Rounds<T> {

    private final Supplier<T> work;
    private @Nullable CompletableFuture<T> next;
    private boolean busy;

    Rounds(Supplier<T> work) {
        this.work = work;
    }

    /** The result of a round that begins after this call. */
    synchronized CompletableFuture<T> next() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        if (!busy) {
            busy = true;
            Thread.startVirtualThread(this::serve);
        }
        return next;
    }

    private void serve() {
        for (var round = take(); round.isPresent(); round = take()) {
            try {
                round.get().complete(work.get());
            } catch (RuntimeException | Error e) {
                round.get().completeExceptionally(e);
            }
        }
    }

    private synchronized Optional<CompletableFuture<T>> take() {
        Optional<CompletableFuture<T>> taken = Optional.ofNullable(next);
        next = null;
        busy = taken.isPresent();
        return taken;
    }
}
