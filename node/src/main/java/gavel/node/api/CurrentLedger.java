package gavel.node.api;

import gavel.core.log.Freshness;
import gavel.protocol.api.Urls;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Keeps a route from answering out of a ledger that lacks an order which someone has seen confirmed. */
final class CurrentLedger {
    private CurrentLedger() {}

    /**
     * Runs {@code step} on the core's thread, once the ledger shows every order confirmed before the request. If that
     * cannot be known for want of a quorum, the reply says so.
     */
    static void read(Backend backend, Request request, Runnable step) {
        read(backend, request, step, () -> {
            request.incoming().markWithoutQuorum();
            step.run();
        });
    }

    /** The same, but with no quorum the request fails. */
    static void readWithQuorum(Backend backend, Request request, Runnable step) {
        read(backend, request, step, () -> {
            throw new Problem(Problem.Kind.NOT_READY, "with no quorum, it cannot tell whether this key may still read");
        });
    }

    private static void read(Backend backend, Request request, Runnable step, Runnable withoutQuorum) {
        Consumer<Freshness> answer = freshness -> {
            switch (freshness) {
                case CURRENT -> request.guard(step);
                case WITHOUT_QUORUM -> request.guard(withoutQuorum);
                case BEHIND ->
                    request.fail(new Problem(Problem.Kind.NOT_READY, "it cannot tell that its log is up to date"));
            }
        };
        backend.onCore(request, () -> {
            backend.ledgerReaders()
                    .take(request.caller())
                    .ifPresentOrElse(
                            leave -> Backend.change(
                                    () -> backend.validator().log().whenCurrent(freshness -> {
                                        leave.run();
                                        answer.accept(freshness);
                                    })),
                            request::refuseAsBusy);
        });
    }

    /**
     * Runs {@code read}, unless the process still recovers and the reader asks for its word all the same. Then {@code recall} runs on
     * the core's thread, and the reply is marked. Recovery takes a quorum, and an urgent order must find its auction without one.
     * It is for public facts only, since a ledger from an old disk may lack a revocation.
     */
    static void orWhileRecovering(Backend backend, Request request, Runnable read, Runnable recall) {
        if (request.number(Urls.RECOVERING, 1).orElse(0) == 0) {
            read.run();
            return;
        }
        request.on(backend.core(), () -> {
            if (backend.isRecovering()) {
                request.incoming().markWithoutQuorum();
                recall.run();
            } else {
                read.run();
            }
        });
    }

    /** Like {@link #read}, but also waits until {@code condition} holds there, or the wait is over. */
    static void readWhen(Backend backend, Request request, BooleanSupplier condition, int waitMs, Runnable step) {
        read(backend, request, () -> backend.onCoreWhen(request, condition, waitMs, step));
    }
}
