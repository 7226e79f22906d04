package gavel.client.bidding;

import gavel.protocol.Cluster;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Scrutiny;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * The refusals that a client can check for itself, and so need not have other validators confirm. One thread does it, so
 * that a program which sends forgeries cannot take the processors from its receipts.
 */
public final class Flaws implements AutoCloseable {
    private final Cluster cluster;

    /** Its queue is bounded by the entries on their way, which wait for it. */
    private final ExecutorService worker = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("gavel-flaws").daemon().factory());

    public Flaws(Cluster cluster) {
        this.cluster = cluster;
    }

    /** What is wrong with the bytes of each entry, if anything is. */
    CompletableFuture<List<Optional<Reason>>> of(Digest auction, int shard, Entries entries) {
        return CompletableFuture.supplyAsync(
                () -> new Scrutiny(cluster.key(), auction, shard)
                        .of(entries).stream().map(Scrutiny.Finding::flaw).toList(),
                worker);
    }

    @Override
    public void close() {
        worker.shutdownNow();
    }
}
