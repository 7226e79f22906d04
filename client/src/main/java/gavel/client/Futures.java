package gavel.client;

import gavel.client.ask.SlowLine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What {@link CompletableFuture} lacks. */
public final class Futures {
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    private Futures() {}

    /** Every result, in order, once there are all. */
    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        CompletableFuture<List<T>> all = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
        var _ = all.whenComplete((_, _) -> futures.forEach(future -> future.cancel(false)));
        return all;
    }

    /** Blocks for the cluster's answer, for half a minute or while it is arriving. It throws {@link ClusterException} if none comes. */
    public static <T> T await(CompletableFuture<T> answer) {
        try {
            return SlowLine.orTimeout(answer, PATIENCE).join();
        } catch (CompletionException e) {
            throw switch (cause(e)) {
                case RuntimeException cause -> cause;
                case TimeoutException _ ->
                    new ClusterException(
                            false, "no answer came in " + PATIENCE.toSeconds() + " s: too few validators may be up");
                default -> e;
            };
        }
    }

    /** Blocks for as long as the work takes, and throws what it threw. */
    public static <T> T join(CompletableFuture<T> work) {
        try {
            return work.join();
        } catch (CompletionException e) {
            throw cause(e) instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Like {@code thenApply}, but cancelling or timing out the result cancels {@code source} too. */
    public static <T, R> CompletableFuture<R> map(CompletableFuture<T> source, Function<T, R> function) {
        return then(source, value -> CompletableFuture.completedFuture(function.apply(value)));
    }

    /** The same for {@code thenCompose}. Both run their function off the event loops. */
    @SuppressWarnings("FutureReturnValueIgnored") // The nested future is kept, so that it can be cancelled.
    public static <T, R> CompletableFuture<R> then(
            CompletableFuture<T> source, Function<T, CompletableFuture<R>> next) {
        CompletableFuture<CompletableFuture<R>> started = source.thenApplyAsync(next);
        CompletableFuture<R> result = started.thenCompose(Function.identity());
        var _ = result.whenComplete((_, _) -> {
            source.cancel(false);
            var _ = started.thenAccept(second -> second.cancel(false));
        });
        return result;
    }

    /** The result of {@code source}, or of {@code other} if it fails so. Cancelling the result cancels both. */
    public static <T> CompletableFuture<T> orElse(
            CompletableFuture<T> source, Predicate<Throwable> failure, Supplier<CompletableFuture<T>> other) {
        CompletableFuture<T> result = then(
                source.handle((_, error) -> error != null && failure.test(cause(error))),
                failed -> failed ? other.get() : source);
        var _ = result.whenComplete((_, _) -> source.cancel(false));
        return result;
    }

    public static Throwable cause(Throwable error) {
        return (error instanceof CompletionException || error instanceof ExecutionException) && error.getCause() != null
                ? error.getCause()
                : error;
    }
}
