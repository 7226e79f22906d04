package gavel.client.ask;

import gavel.client.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** Follows a list from its first page to its last. */
public final class Paging {
    private Paging() {}

    /** A list whose pages are numbered from 0. */
    public static <P, T> CompletableFuture<List<T>> list(
            Function<Integer, CompletableFuture<P>> fetch,
            Function<P, List<T>> items,
            Function<P, Optional<Integer>> next) {
        List<T> all = new ArrayList<>();
        return Futures.map(each(0, fetch, page -> all.addAll(items.apply(page)), next), _ -> List.copyOf(all));
    }

    /** Asks about {@code count} things, at most {@code size} at a time, and joins the answers. */
    public static <T> CompletableFuture<List<T>> inRuns(
            int count, int size, BiFunction<Integer, Integer, CompletableFuture<List<T>>> fetch) {
        record Run<T>(List<T> answers, int end) {}
        if (count == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        return list(
                from -> {
                    int end = Math.min(count, from + size);
                    return Futures.map(fetch.apply(from, end), answers -> new Run<>(answers, end));
                },
                Run::answers,
                run -> Optional.of(run.end()).filter(end -> end < count));
    }

    public static <C, P> CompletableFuture<Void> each(
            C from, Function<C, CompletableFuture<P>> fetch, Consumer<P> sink, Function<P, Optional<C>> next) {
        return Futures.then(fetch.apply(from), page -> {
            sink.accept(page);
            return next.apply(page)
                    .map(more -> each(more, fetch, sink, next))
                    .orElseGet(() -> CompletableFuture.allOf());
        });
    }
}
