package gavel.client.read;

import gavel.client.Client;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.ask.Inquiry;
import gavel.wire.Digest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** An auction that has ended is final, so validators that hear no quorum are believed of it, unless it can still be curtailed. */
public final class Endings {
    private Endings() {}

    /**
     * The answer that enough validators agree on.
     *
     * @param hasEnded whether an answer says that this very auction has ended
     * @param current asks without that belief
     */
    public static <T> CompletableFuture<T> agreed(
            Client client,
            Inquiry<T> asked,
            Predicate<T> hasEnded,
            Function<T, Optional<Digest>> ifSettled,
            Supplier<Inquiry<T>> current) {
        AtomicBoolean wasBelieved = new AtomicBoolean();
        asked.lasting(answer -> {
            wasBelieved.set(true);
            return hasEnded.test(answer);
        });
        return Futures.then(asked.agreed(), answer -> {
            CompletableFuture<T> believed = CompletableFuture.completedFuture(answer);
            return ifSettled
                    .apply(answer)
                    .filter(_ -> wasBelieved.get() && hasEnded.test(answer))
                    .map(auction -> Futures.then(
                            client.reader().despite(new Doubt()).listing(auction),
                            listing ->
                                    listing.hasDivisibleLots() ? current.get().agreed() : believed))
                    .orElse(believed);
        });
    }
}
