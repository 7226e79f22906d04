package gavel.node.api;

import gavel.core.log.Freshness;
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
        Consumer<Freshness> answer = freshness -> {
            switch (freshness) {
                case CURRENT -> request.guard(step);
                case WITHOUT_QUORUM -> {
                    request.incoming().markWithoutQuorum();
                    request.guard(step);
                }
                case BEHIND ->
                    request.fail(new Problem(Problem.Kind.NOT_READY, "it cannot tell that its log is up to date"));
            }
        };
        backend.onCore(
                request, () -> Backend.change(() -> backend.validator().log().whenCurrent(answer)));
    }

    /** The same, but also waits until {@code condition} holds there, or the wait is over. */
    static void readWhen(Backend backend, Request request, BooleanSupplier condition, int waitMs, Runnable step) {
        read(backend, request, () -> backend.onCoreWhen(request, condition, waitMs, step));
    }
}
