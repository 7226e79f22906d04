package gavel.cli.desk;

import gavel.client.read.Watch;
import gavel.client.trader.Trader;
import gavel.protocol.roll.Extract;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Has each change pushed to the desk for as long as a page takes its {@link Pulse}. Thread-safe. */
final class PageWatch {
    /** For the first push. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration UNSEEN = Duration.ofSeconds(30);

    private record Started(Watch watch, CompletableFuture<Boolean> pushed) {}

    private final Trader trader;
    private Optional<Started> started = Optional.empty();
    private boolean isSeen;

    PageWatch(Trader trader) {
        this.trader = trader;
    }

    Pulse pulse(String auctionName) {
        Started it = start();
        var _ = it.pushed().join();
        Optional<Integer> witness = it.watch().witness();
        return new Pulse(
                witness,
                trader.knownAuctions().reversed().stream()
                        .filter(auction -> witness.isPresent() && auction.name().equals(auctionName))
                        .findFirst());
    }

    /** The last push, if a page is open and the next is not overdue. */
    synchronized Optional<Extract> current() {
        return started.flatMap(it -> it.watch().current());
    }

    private synchronized Started start() {
        isSeen = true;
        if (started.isEmpty()) {
            CompletableFuture<Boolean> pushed = new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
            started = Optional.of(new Started(trader.watch(true, () -> pushed.complete(true)), pushed));
            stopIfUnseen();
        }
        return started.orElseThrow();
    }

    private synchronized void stopIfUnseen() {
        if (isSeen) {
            isSeen = false;
            CompletableFuture.delayedExecutor(UNSEEN.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(this::stopIfUnseen);
        } else {
            started.ifPresent(it -> it.watch().close());
            started = Optional.empty();
        }
    }
}
