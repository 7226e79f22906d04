package gavel.client.bidding;

import gavel.protocol.Cluster;
import gavel.protocol.lane.CertifiedHeader;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Verifies each certificate once for all the clients of a process, off their event loops. Certificates that
 * wait together are verified together. Thread-safe.
 */
public final class Certificates implements AutoCloseable {
    /** A certificate is wanted for about a round trip, so forgetting all now and then costs a few second checks. */
    private static final int MOST_REMEMBERED = 4096;

    private static final int MOST_AT_ONCE = 8;

    private record Waiting(Function<Checks, BooleanSupplier> check, CompletableFuture<Boolean> verdict) {}

    private record Certified(int shard, Digest statement, Certificate certificate) {}

    private final Cluster cluster;
    private final ExecutorService workers;
    private final Map<Object, CompletableFuture<Boolean>> verdicts = new ConcurrentHashMap<>();

    /** Bounded by the requests in flight, each of which waits for its certificates. */
    private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();

    public Certificates(Cluster cluster, int threads) {
        this.cluster = cluster;
        this.workers = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().name("gavel-verify-", 1).daemon().factory());
    }

    CompletableFuture<Boolean> verify(CertifiedHeader certified) {
        return verify(certified, certified::check);
    }

    public CompletableFuture<Boolean> verify(int shard, Digest statement, Certificate certificate) {
        return verify(
                new Certified(shard, statement, certificate),
                checks -> checks.certificate(shard, statement, certificate));
    }

    private CompletableFuture<Boolean> verify(Object certified, Function<Checks, BooleanSupplier> check) {
        CompletableFuture<Boolean> fresh = new CompletableFuture<>();
        CompletableFuture<Boolean> known = verdicts.putIfAbsent(certified, fresh);
        if (known != null) {
            return known;
        }
        if (verdicts.size() > MOST_REMEMBERED) {
            verdicts.clear();
        }
        waiting.add(new Waiting(check, fresh));
        workers.execute(this::verifyWaiting);
        return fresh;
    }

    @Override
    public void close() {
        workers.shutdown();
    }

    private void verifyWaiting() {
        Checks checks = new Checks(cluster);
        List<Runnable> replies = new ArrayList<>();
        for (Waiting next; replies.size() < MOST_AT_ONCE && (next = waiting.poll()) != null; ) {
            BooleanSupplier valid = next.check().apply(checks);
            CompletableFuture<Boolean> verdict = next.verdict();
            replies.add(() -> verdict.complete(valid.getAsBoolean()));
        }
        replies.forEach(Runnable::run);
    }
}
