package gavel.cli.desk;

import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Goes on seeking a receipt for every stored bid and change that lacks one, whether or not a page is open. */
final class Resender implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());

    /** @param due the auctions to see to now */
    Resender(Trader trader, Supplier<List<AuctionInfo>> due) {
        var _ = thread.scheduleWithFixedDelay(
                () -> due.get().forEach(auction -> seekReceipts(trader, auction)),
                PAUSE.toMillis(),
                PAUSE.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private static void seekReceipts(Trader trader, AuctionInfo auction) {
        try {
            trader.bids(auction).resend(Progress.NONE);
        } catch (RuntimeException e) {
            // The page shows a lost quorum or a damaged folder by itself. Whatever it was, the next round must come.
            Failure failure = Errors.explain(e);
            if (failure.exit() == Exit.BUG) {
                System.err.println("gavel: " + failure.getMessage());
            }
        }
    }
}
