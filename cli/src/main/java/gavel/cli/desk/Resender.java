package gavel.cli.desk;

import gavel.client.trader.Progress;
import gavel.client.trader.Trader;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Goes on seeking a receipt for every stored bid and change that lacks one, whether or not a page is open. */
final class Resender implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final Chores resends = new Chores();

    Resender(Trader trader) {
        Runnable round = () -> trader.unfinished()
                .forEach(auction ->
                        resends.start(auction.id(), () -> trader.bids(auction).resend(Progress.NONE)));
        var _ = timer.scheduleWithFixedDelay(() -> Chores.attempt(round), 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
