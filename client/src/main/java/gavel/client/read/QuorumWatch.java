package gavel.client.read;

import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.protocol.api.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Follows whether a shard can give receipts, at one request for each look while it can. It finds 2q - n validators that say
 * so, and then asks them in turn. One of them is honest, so liars can hide news for no longer than one such round. Thread-safe.
 */
public final class QuorumWatch {
    private final Reader reader;
    private final int shard;
    private final Deque<Integer> witnesses = new ArrayDeque<>();

    public QuorumWatch(Reader reader, int shard) {
        this.reader = reader;
        this.shard = shard;
    }

    /** The validator whose turn it is, and who says that it is ready. It fails if fewer than 2q - n say so. */
    public CompletableFuture<Integer> look() {
        return nextWitness().map(this::ask).orElseGet(this::findWitnesses);
    }

    private CompletableFuture<Integer> ask(int witness) {
        return reader.status(witness, shard)
                .thenApply(Status::ready)
                .orTimeout(Inquiry.PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> false)
                .thenCompose(ready -> ready ? CompletableFuture.completedFuture(witness) : findWitnesses());
    }

    private CompletableFuture<Integer> findWitnesses() {
        choose(List.of());
        return reader.readyValidators(shard).thenApply(this::choose).thenApply(Optional::orElseThrow);
    }

    private synchronized Optional<Integer> choose(List<Integer> validators) {
        witnesses.clear();
        witnesses.addAll(validators);
        return nextWitness();
    }

    private synchronized Optional<Integer> nextWitness() {
        Optional<Integer> next = Optional.ofNullable(witnesses.poll());
        next.ifPresent(witnesses::add);
        return next;
    }
}
