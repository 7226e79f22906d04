package gavel.node.api;

import gavel.core.Validator;
import gavel.core.host.Archived;
import gavel.core.host.Self;
import gavel.node.host.Niceness;
import gavel.node.port.FairQueue;
import gavel.node.port.HttpsServer;
import gavel.node.port.ReadBudget;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Placements;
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
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The threads behind the routes, each reached through a queue that is fair between connections. Readers get few of their
 * own, and short turns on the core's. Each queue of reads has a share of the {@link ReadBudget}. Shares, rows and exports
 * have threads apart, so a crowd that reads them delays neither bids nor the small reads that a bidder needs first.
 */
final class Backend implements AutoCloseable {
    private static final int POLL_MS = 50;

    static final Duration TURN = Duration.ofNanos(500_000);

    private final Validator validator;
    private final Executor coreThread;
    private final List<ExecutorService> pools = new ArrayList<>();
    private final ReadBudget budget;
    private final FairQueue core;
    private final FairQueue orders;
    private final FairQueue quick;
    private final FairQueue slow;
    private final FairQueue bulk;
    private final FairQueue strangersBulk;
    private final FairQueue signatures;
    private final Loads loads;

    /** Even overfull, it leaves some of the core's 16,384 places to the core's own readers. */
    private final Places ledgerReaders = new Places(8_000);

    private volatile boolean recovered;

    Backend(Validator validator, Executor coreThread, ReadBudget budget) {
        this.validator = validator;
        this.coreThread = coreThread;
        this.budget = budget;
        this.core = readsOnCore(TURN, HttpsServer.MOST_WAITING_READS);
        this.orders = queueForCore(TURN, HttpsServer.MOST_WAITING_READS);
        this.quick = readers("api-quick-", 1, Niceness.READS);
        this.slow = readers("api-slow-", 2, Niceness.SPARE_TIME);
        this.bulk = readers("api-bulk-", 2, Niceness.SPARE_TIME);
        this.strangersBulk = readers("api-strangers-", 2, Niceness.SPARE_TIME);
        this.signatures = beforeBids("api-signatures-", Niceness.READS);
        this.loads = new Loads(
                this,
                budget.pace(pool("api-loads-", 1, Niceness.READS)),
                budget.pace(pool("api-past-", 1, Niceness.SPARE_TIME)));
    }

    ReadBudget budget() {
        return budget;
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

    /** The same for an order that the exchange has signed, which waits for no read. */
    FairQueue orders() {
        return orders;
    }

    Places ledgerReaders() {
        return ledgerReaders;
    }

    Loads loads() {
        return loads;
    }

    /** Another way to the core's thread, for work that must not wait behind reads. */
    FairQueue queueForCore(Duration turn, long mostWeight) {
        return new FairQueue(coreThread, 1, turn, mostWeight);
    }

    /** The same for reads, within the budget. */
    FairQueue readsOnCore(Duration turn, long mostWeight) {
        return new FairQueue(budget.pace(coreThread), 1, turn, mostWeight);
    }

    /** A thread of its own, for a route that keeps state there. */
    ReadingThread readingThread(String name, long mostWeight) {
        return new ReadingThread(new FairQueue(budget.pace(pool(name, 1, Niceness.READS)), 1, TURN, mostWeight));
    }

    /** A thread of its own that yields the processor, for arithmetic that anyone can ask for. */
    FairQueue queueForOneYieldingThread(String name) {
        return readers(name, 1, Niceness.SPARE_TIME);
    }

    /** For a short step that serves no one request. */
    void onCore(Runnable step) {
        coreThread.execute(step);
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
        return !recovered || isSuperseded();
    }

    /** For the core's thread alone. */
    void requireRecovered() {
        if (isRecovering()) {
            throw new Problem(Problem.Kind.NOT_READY, "it is still catching up with its peers");
        }
    }

    /** For any thread. */
    Placements placements() {
        return validator.log().ledger().placements();
    }

    void requireHere(String account, Digest auction) {
        requireHere(account, placements().of(auction));
        requirePart(auction);
    }

    private void requirePart(Digest auction) {
        if (validator.self().shard() >= placements().of(auction).shards()) {
            throw new Problem(Problem.Kind.WRONG_SHARD, "that auction has no such shard");
        } else if (!validator.log().involves(auction)) {
            throw new Problem(
                    Problem.Kind.ARCHIVED, "the shard that had its bids was taken away, and its archives have them");
        }
    }

    void requireHere(String account, Cluster placed) {
        int shard = placed.shardOf(account);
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
        request.on(signatures, step);
    }

    /** For a large read of an auction's bids, shares or rows. */
    void inBulk(Request request, Digest auction, Archived.Part part, Runnable step) {
        onReader(request.caller().isUnknown() ? strangersBulk : bulk, request, () -> {
            requireUnarchived(auction, part);
            step.run();
        });
    }

    /** Throws if the administrator has moved that part of the auction away. It reads the store. */
    void requireUnarchived(Digest auction, Archived.Part part) {
        var _ = unlessArchived(auction, part, () -> true);
    }

    /** The same, also if that happens during {@code read}. */
    <T> T unlessArchived(Digest auction, Archived.Part part, Supplier<T> read) {
        requirePart(auction);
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

    /** Its ledger and entries are frozen. For any thread. */
    private boolean isSuperseded() {
        Self self = validator.self();
        return !validator
                .moves()
                .address(self.validator(), self.shard())
                .equals(self.host().address());
    }

    private void onReader(FairQueue readers, Request request, Runnable step) {
        if (recovered && !isSuperseded()) {
            request.on(readers, step);
        } else {
            onCore(request, () -> request.on(readers, step));
        }
    }

    /** Threads of their own, within the budget. */
    FairQueue readers(String name, int threads, int niceness) {
        return new FairQueue(budget.pace(pool(name, threads, niceness)), threads, TURN, HttpsServer.MOST_WAITING_READS);
    }

    /** A thread of its own for a step that a new client's bid waits for. */
    FairQueue beforeBids(String name, int niceness) {
        return new FairQueue(budget.paceBeforeBids(pool(name, 1, niceness)), 1, TURN, HttpsServer.MOST_WAITING_READS);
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
