package gavel.node.api;

import gavel.core.Validator;
import gavel.core.host.Archived;
import gavel.node.host.Niceness;
import gavel.node.port.FairQueue;
import gavel.node.port.HttpsServer;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The threads behind the routes, each reached through a queue that is fair between connections. Readers get few of their
 * own, and short turns on the core's. The threads for arithmetic and the disk yield the processor. Shares, rows and exports have threads apart, so a crowd
 * that reads them delays neither bids nor the small reads that a bidder needs first. Around a close,
 * strangers get only a small part of such a thread.
 */
final class Backend implements AutoCloseable {
    private static final int POLL_MS = 50;

    static final Duration TURN = Duration.ofNanos(500_000);
    private static final int NICENESS = 10;

    /** Share work has the same niceness, and a read's garbage and packets cost time at full priority. */
    private static final int RESTS_PER_STRANGERS_WORK = 15;

    private final Validator validator;
    private final Executor coreThread;
    private final List<ExecutorService> pools = new ArrayList<>();
    private final FairQueue core;
    private final FairQueue quick = readers("api-quick-", 1, 0);
    private final FairQueue slow = readers("api-slow-", 2, NICENESS);
    private final FairQueue bulk = readers("api-bulk-", 2, NICENESS);
    private final FairQueue strangersBulk = readers("api-strangers-", 2, NICENESS);
    private final Loads loads = new Loads(this, readers("api-loads-", 1, 0), readers("api-past-", 1, NICENESS));
    private final ReadingThread signatures;
    private final BooleanSupplier closeIsNear;
    private volatile boolean recovered;

    Backend(Validator validator, Executor coreThread, BooleanSupplier closeIsNear) {
        this.closeIsNear = closeIsNear;
        this.validator = validator;
        this.coreThread = coreThread;
        this.core = queueForCore(TURN, HttpsServer.MOST_WAITING_READS);
        this.signatures = readingThread("api-signatures-", HttpsServer.MOST_WAITING_READS);
    }

    Validator validator() {
        return validator;
    }

    Cluster cluster() {
        return validator.self().cluster();
    }

    /** For the core's thread alone. */
    Ledger ledger() {
        return validator.log().ledger();
    }

    /** The core's thread, whether or not recovery has ended. */
    FairQueue core() {
        return core;
    }

    Loads loads() {
        return loads;
    }

    /** Another way to the core's thread, for work that must not wait behind reads. */
    FairQueue queueForCore(Duration turn, long mostWeight) {
        return new FairQueue(coreThread, 1, turn, mostWeight);
    }

    /** A thread of its own, for a route that keeps state there. */
    ReadingThread readingThread(String name, long mostWeight) {
        return new ReadingThread(pool(name, 1, 0), validator::receiptsTakeNs, mostWeight);
    }

    /** A thread of its own that yields the processor, for arithmetic that anyone can ask for. */
    FairQueue queueForOneYieldingThread(String name) {
        return readers(name, 1, NICENESS);
    }

    void onCore(Request request, Runnable step) {
        request.on(core, () -> {
            requireRecovered();
            step.run();
        });
    }

    /**
     * Makes a call into the core that may change its state. A fault could leave that half changed, so it is thrown as an
     * error, which no request's guard catches and which stops the process.
     */
    static void change(Runnable call) {
        try {
            call.run();
        } catch (RuntimeException fault) {
            throw new AssertionError("the core's state may be half changed", fault);
        }
    }

    /** For the core's thread alone. */
    boolean isRecovering() {
        // A log that was handed over is final, so no peer could add to it, and one process can serve its past alone.
        recovered |= validator.self().active() || ledger().successor().isPresent();
        return !recovered;
    }

    /** For the core's thread alone. */
    void requireRecovered() {
        if (isRecovering()) {
            throw new Problem(Problem.Kind.NOT_READY, "it is still catching up with its peers");
        }
    }

    void requireHere(String account) {
        int shard = cluster().shardOf(account);
        if (shard != validator.self().shard()) {
            throw new Problem(Problem.Kind.WRONG_SHARD, account + " lives in shard " + shard);
        }
    }

    /** Runs {@code step} on the core's thread once {@code condition} holds there, or the wait is over. */
    void onCoreWhen(Request request, BooleanSupplier condition, int waitMs, Runnable step) {
        onCore(request, () -> {
            if (waitMs <= 0 || condition.getAsBoolean()) {
                step.run();
            } else {
                request.onLoop(
                        () -> request.after(POLL_MS, () -> onCoreWhen(request, condition, waitMs - POLL_MS, step)));
            }
        });
    }

    /** For a read from memory. Whatever it finds missing there is for {@link #loads}. */
    void quickly(Request request, Runnable step) {
        onReader(quick, request, step);
    }

    /** The same during recovery too, for what proves itself. */
    void quicklyAtAnyTime(Request request, Runnable step) {
        request.on(quick, step);
    }

    /** For a read of the disk, or arithmetic. */
    void slowly(Request request, Runnable step) {
        onReader(slow, request, step);
    }

    /** For the check of a proof or a pass, which a newcomer's first bid waits for. It works during recovery too. */
    void checkSignature(Request request, Runnable step) {
        signatures.run(request, 1, step);
    }

    /** For a large read of an auction's bids, shares or rows. */
    void inBulk(Request request, Digest auction, Archived.Part part, Runnable step) {
        boolean stranger = request.caller().isUnknown();
        onReader(stranger ? strangersBulk : bulk, request, () -> {
            long startNs = System.nanoTime();
            requireUnarchived(auction, part);
            step.run();
            if (stranger) {
                restWhileCloseIsNear(RESTS_PER_STRANGERS_WORK * (System.nanoTime() - startNs));
            }
        });
    }

    /** Throws if the administrator has moved that part of the auction away. It reads the store. */
    void requireUnarchived(Digest auction, Archived.Part part) {
        var _ = unlessArchived(auction, part, () -> true);
    }

    /** The same, also if that happens during {@code read}. */
    <T> T unlessArchived(Digest auction, Archived.Part part, Supplier<T> read) {
        return Archived.unless(validator.self().store(), auction, part, read)
                .orElseThrow(() -> new Problem(
                        Problem.Kind.ARCHIVED, "its bids are archived; an administrator can bring them back"));
    }

    /** Waits for the reads under way, since the store may close next. */
    @Override
    public void close() {
        pools.forEach(ExecutorService::shutdownNow);
        pools.forEach(ExecutorService::close);
    }

    private void restWhileCloseIsNear(long restNs) {
        long endNs = System.nanoTime() + restNs;
        while (endNs - System.nanoTime() > 0
                && closeIsNear.getAsBoolean()
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(Math.min(endNs - System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(POLL_MS)));
        }
    }

    private void onReader(FairQueue readers, Request request, Runnable step) {
        if (recovered) {
            request.on(readers, step);
        } else {
            onCore(request, () -> request.on(readers, step));
        }
    }

    private FairQueue readers(String name, int threads, int niceness) {
        return new FairQueue(pool(name, threads, niceness), threads, TURN, HttpsServer.MOST_WAITING_READS);
    }

    private Executor pool(String name, int threads, int niceness) {
        ThreadFactory named = Thread.ofPlatform().name(name, 1).daemon().factory();
        ThreadFactory nice = work -> named.newThread(() -> {
            Niceness.raise(niceness);
            work.run();
        });
        // Only a pool that has been shut down refuses work.
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                nice,
                new ThreadPoolExecutor.DiscardPolicy());
        // A thread inherits the niceness of the one that starts it.
        pool.prestartAllCoreThreads();
        pools.add(pool);
        return pool;
    }
}
