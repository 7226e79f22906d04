package gavel.node.api;

import gavel.core.Validator;
import gavel.core.refill.Refill;
import gavel.protocol.Cluster;
import gavel.protocol.ledger.Ledger;
import gavel.wire.Digest;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The threads behind the routes. Readers get few of their own, so that a crowd at the close cannot take the processors
 * from the opening, and costly reads wait apart from cheap ones. Nothing runs here before recovery has ended.
 */
final class Backend implements AutoCloseable {
    private static final int POLL_MS = 50;

    private final Validator validator;
    private final Executor core;
    private final ExecutorService quick = pool("api-quick-", 1, 50_000);
    private final ExecutorService slow = pool("api-slow-", 2, 4_096);
    private volatile boolean recovered;

    Backend(Validator validator, Executor core) {
        this.validator = validator;
        this.core = core;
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
    Executor core() {
        return core;
    }

    void onCore(Request request, Runnable step) {
        request.on(core, () -> {
            // A log that was handed over is final, so no peer could add to it, and one process can serve its past
            // alone.
            if (!validator.self().active() && ledger().successor().isEmpty()) {
                throw new Problem(Problem.Kind.NOT_READY, "it is still catching up with its peers");
            }
            recovered = true;
            step.run();
        });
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

    /** For a read that is nearly always from memory. */
    void quickly(Request request, Runnable step) {
        onReader(quick, request, step);
    }

    /** For a read of the disk, or arithmetic. */
    void slowly(Request request, Runnable step) {
        onReader(slow, request, step);
    }

    /** The same for a read of an auction's bids, shares or rows, which the administrator may have moved away. */
    void slowly(Request request, Digest auction, Runnable step) {
        slowly(request, () -> {
            if (Refill.ARCHIVED.get(validator.self().store(), auction).isPresent()) {
                throw new Problem(Problem.Kind.ARCHIVED, "its bids are archived; an administrator can bring them back");
            }
            step.run();
        });
    }

    /** Waits for the reads under way, since the store may close next. */
    @Override
    public void close() {
        quick.shutdownNow();
        slow.shutdownNow();
        quick.close();
        slow.close();
    }

    private void onReader(Executor readers, Request request, Runnable step) {
        if (recovered) {
            request.on(readers, () -> {
                try {
                    request.guard(step);
                } catch (RuntimeException bug) {
                    request.onLoop(() -> request.http().fail(bug));
                }
            });
        } else {
            onCore(request, () -> onReader(readers, request, step));
        }
    }

    private static ExecutorService pool(String name, int threads, int waiting) {
        return new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(waiting),
                Thread.ofPlatform().name(name, 1).daemon().factory());
    }
}
