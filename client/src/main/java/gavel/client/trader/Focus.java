package gavel.client.trader;

import gavel.client.Futures;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The one request of a process that gives no other. If that only withdraws, a folder that is far behind makes do with a
 * {@link NarrowRead}. Thread-safe.
 */
final class Focus {
    /** @param names of the bids to withdraw. There are none for an empty book */
    record Withdrawal(Digest auction, List<BidName> names) {}

    private final Set<Digest> narrowed = ConcurrentHashMap.newKeySet();
    private volatile CompletableFuture<Optional<Withdrawal>> withdrawal =
            CompletableFuture.completedFuture(Optional.empty());

    void set(Digest auction, CompletableFuture<Request> request) {
        withdrawal = request.handle((given, _) -> switch (given) {
            case Request.Withdraw(List<BidName> names) -> Optional.of(new Withdrawal(auction, names));
            case Request.Book(List<Wish> rows) when rows.isEmpty() -> Optional.of(new Withdrawal(auction, List.of()));
            case null, default -> Optional.empty();
        });
    }

    /** Waits until the request is known. */
    Optional<Withdrawal> withdrawal() {
        return Futures.join(withdrawal);
    }

    void narrow(Digest listing) {
        narrowed.add(listing);
    }

    /** The next read is whole. */
    void widen() {
        withdrawal = CompletableFuture.completedFuture(Optional.empty());
        narrowed.clear();
    }

    /** Whether the folder may lack bids that stand, so that it cannot tell its free funds. */
    boolean isNarrow() {
        return !narrowed.isEmpty();
    }

    boolean isNarrow(Digest listing) {
        return narrowed.contains(listing);
    }

    /** What the trader is told of such a read. */
    Optional<String> note(Digest listing) {
        return Optional.of(listing)
                .filter(this::isNarrow)
                .flatMap(_ -> withdrawal())
                .map(it -> "the folder is far behind, so it has read only "
                        + (it.names().isEmpty()
                                ? "the last book and the latest entries. An empty book also ends the bids that it does not list or count"
                                : "the lots that you named"));
    }
}
