package gavel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Follows a list from its first page to its last. */
final class Paging {
    private Paging() {}

    /** A list whose pages are numbered from 0. */
    static <P, T> CompletableFuture<List<T>> list(
            Function<Integer, CompletableFuture<P>> fetch,
            Function<P, List<T>> items,
            Function<P, Optional<Integer>> next) {
        List<T> all = new ArrayList<>();
        return Futures.map(each(0, fetch, page -> all.addAll(items.apply(page)), next), _ -> List.copyOf(all));
    }

    static <C, P> CompletableFuture<Void> each(
            C from, Function<C, CompletableFuture<P>> fetch, Consumer<P> sink, Function<P, Optional<C>> next) {
        return Futures.then(fetch.apply(from), page -> {
            sink.accept(page);
            return next.apply(page)
                    .map(more -> each(more, fetch, sink, next))
                    .orElseGet(() -> CompletableFuture.allOf());
        });
    }
}
