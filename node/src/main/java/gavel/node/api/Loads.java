package gavel.node.api;

import gavel.node.port.FairQueue;
import gavel.node.port.HttpsServer;
import gavel.wire.Digest;
import java.time.Duration;

/**
 * The threads for reads whose listing or result is not in memory, and must be decoded whole. Auctions take turns here, and not
 * connections, so one load serves all who wait for it. Past auctions have a thread apart, since there is no end of them.
 */
final class Loads {
    private static final Duration PAST_AFTER = Duration.ofHours(1);

    private final Backend backend;
    private final FairQueue current;
    private final FairQueue past;

    Loads(Backend backend, FairQueue current, FairQueue past) {
        this.backend = backend;
        this.current = current.inHelpingsOf(HttpsServer.MOST_WAITING_READS);
        this.past = past.inHelpingsOf(HttpsServer.MOST_WAITING_READS);
    }

    /** From any thread, and during recovery too. */
    void run(Request request, Runnable step) {
        request.on(backend.core(), () -> runFromCore(request, step));
    }

    void runFromCore(Request request, Runnable step) {
        Digest auction = request.auction();
        long nowNs = backend.validator().self().host().wallNs();
        boolean isPast = backend.ledger()
                .ended(auction)
                .filter(ended -> nowNs - ended.closeNs() > PAST_AFTER.toNanos())
                .isPresent();
        request.inTurnOf(auction, isPast ? past : current, 1, step);
    }
}
