package gavel.node.api;

import gavel.node.port.FairQueue;
import gavel.node.port.HttpsServer;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * The threads for reads whose listing or result is not in memory, and must be decoded whole. Auctions take turns here, and not
 * connections, so one load serves all who wait for it. Past auctions have a thread apart, since there is no end of them.
 */
final class Loads {
    private static final Duration PAST_AFTER = Duration.ofHours(1);

    /** Its places are its only bound, since they know who asks. */
    private record Line(FairQueue queue, Places places) {
        Line(Executor thread) {
            this(
                    new FairQueue(thread, 1, Backend.TURN, Long.MAX_VALUE).inHelpingsOf(HttpsServer.MOST_WAITING_READS),
                    new Places(HttpsServer.MOST_WAITING_READS));
        }
    }

    private final Backend backend;
    private final Line current;
    private final Line past;

    Loads(Backend backend, Executor current, Executor past) {
        this.backend = backend;
        this.current = new Line(current);
        this.past = new Line(past);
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
        Line line = isPast ? past : current;
        line.places()
                .take(request.caller())
                .ifPresentOrElse(
                        leave -> {
                            Runnable guarded = request.unlessOver(step);
                            line.queue().offer(auction, 1, () -> {
                                leave.run();
                                guarded.run();
                            });
                        },
                        request::refuseAsBusy);
    }
}
