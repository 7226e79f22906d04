package gavel.client.trader;

import gavel.client.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the work of many threads one after another, inside a transaction that all who are waiting share. So they share
 * its lock and its write to disk too. It has a thread of its own, since interrupting a caller would close the files.
 */
final class Turns {
    private record Turn<T>(Supplier<T> work, CompletableFuture<T> result) {
        /** Returns what hands the outcome to the caller, who must not have it before the transaction has ended. */
        Runnable take() {
            try {
                T value = work.get();
                return () -> result.complete(value);
            } catch (RuntimeException e) {
                return () -> result.completeExceptionally(e);
            }
        }
    }

    private final Consumer<Runnable> transaction;
    /** One at most for each calling thread. */
    private final BlockingQueue<Turn<?>> waiting = new LinkedBlockingQueue<>();

    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("gavel-outbox").daemon().factory());

    /** @param transaction runs what it is given. If it throws, every turn in it fails */
    Turns(Consumer<Runnable> transaction) {
        this.transaction = transaction;
    }

    <T> T take(Supplier<T> work) {
        Turn<T> turn = new Turn<>(work, new CompletableFuture<>());
        waiting.add(turn);
        thread.execute(this::serve);
        return Futures.join(turn.result());
    }

    private void serve() {
        List<Turn<?>> turns = new ArrayList<>();
        if (waiting.drainTo(turns) == 0) {
            return;
        }
        List<Runnable> outcomes = new ArrayList<>();
        try {
            transaction.accept(() -> turns.forEach(turn -> outcomes.add(turn.take())));
            outcomes.forEach(Runnable::run);
        } catch (RuntimeException | Error e) {
            turns.forEach(turn -> turn.result().completeExceptionally(e));
        }
    }
}
