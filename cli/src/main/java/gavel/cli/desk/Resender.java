package gavel.cli.desk;

import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Goes on seeking a receipt for every stored bid and change that lacks one, whether or not a page is open. */
final class Resender implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private final ScheduledExecutorService threads =
            Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().factory());
    /** Each auction has a thread, since one that gets no answer must not hold up another. */
    private final Set<Digest> busy = ConcurrentHashMap.newKeySet();

    Resender(Desk desk, Auctions auctions) {
        repeat(auctions::catchUp);
        repeat(() -> auctions.ownUnended().stream()
                .filter(auction -> busy.add(auction.id()))
                .forEach(auction -> Thread.startVirtualThread(() -> {
                    attempt(() -> desk.resend(auction));
                    busy.remove(auction.id());
                })));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void repeat(Runnable work) {
        var _ = threads.scheduleWithFixedDelay(() -> attempt(work), 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void attempt(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            // The page shows a lost quorum or a damaged folder by itself. Whatever it was, the next round must come.
            Failure failure = Errors.explain(e);
            if (failure.exit() == Exit.BUG) {
                System.err.println("gavel: " + failure.getMessage());
            }
        }
    }
}
