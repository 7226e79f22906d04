package gavel.client.trader;

import gavel.client.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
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

    private final Rounds<Boolean> rounds = new Rounds<>(this::serve);

    /** @param transaction runs what it is given. If it throws, every turn in it fails */
    Turns(Consumer<Runnable> transaction) {
        this.transaction = transaction;
    }

    /** @param queued runs once no later turn can pass this one */
    <T> T take(Supplier<T> work, Runnable queued) {
        Turn<T> turn = new Turn<>(work, new CompletableFuture<>());
        waiting.add(turn);
        queued.run();
        var _ = rounds.next();
        return Futures.join(turn.result());
    }

    private boolean serve() {
        List<Turn<?>> turns = new ArrayList<>();
        if (waiting.drainTo(turns) == 0) {
            return true;
        }
        List<Runnable> outcomes = new ArrayList<>();
        try {
            transaction.accept(() -> turns.forEach(turn -> outcomes.add(turn.take())));
            outcomes.forEach(Runnable::run);
        } catch (RuntimeException | Error e) {
            turns.forEach(turn -> turn.result().completeExceptionally(e));
        }
        return true;
    }
}
