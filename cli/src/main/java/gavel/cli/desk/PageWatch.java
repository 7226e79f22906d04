package gavel.cli.desk;

import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.read.Watch;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.roll.Extract;
import gavel.wire.Digest;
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
    private volatile CompletableFuture<Boolean> change = new CompletableFuture<>();

    PageWatch(Trader trader) {
        this.trader = trader;
    }

    Pulse pulse(String auctionName) {
        Started it = start();
        var _ = it.pushed().join();
        Optional<Integer> witness = it.watch().witness();
        return new Pulse(
                witness,
                it.watch().wholeNs().stream().mapToObj(Long::toString).findAny(),
                trader.knownAuctions().reversed().stream()
                        .filter(auction -> witness.isPresent() && auction.name().equals(auctionName))
                        .findFirst());
    }

    /** The last push, if a page is open and the next is not overdue. */
    synchronized Optional<Extract> latest() {
        return started.flatMap(it -> it.watch().latest());
    }

    private synchronized boolean isOpen() {
        return started.isPresent();
    }

    /** Whether a page is open, and no validator pushes. */
    synchronized boolean isLate() {
        return started.filter(it -> it.pushed().isDone() && it.watch().witness().isEmpty())
                .isPresent();
    }

    /** Waits for the pushes to show the auction's end, and throws if they do not soon. It is empty if they cannot show it. */
    Optional<AuctionInfo> end(Digest auction) {
        long untilNs = System.nanoTime() + Futures.PATIENCE.toNanos();
        while (true) {
            CompletableFuture<Boolean> next = change;
            Optional<AuctionInfo> known = trader.knownAuctions().stream()
                    .filter(it -> it.id().equals(auction))
                    .findFirst();
            if (known.isEmpty() || !isOpen()) {
                return Optional.empty();
            } else if (known.get().hasEnded()) {
                return known;
            } else if (!next.copy()
                    .completeOnTimeout(false, untilNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join()) {
                throw new ClusterException(false, known.get().name() + " has not ended yet");
            }
        }
    }

    private void onChange(CompletableFuture<Boolean> pushed) {
        CompletableFuture<Boolean> awaited = change;
        change = new CompletableFuture<>();
        awaited.complete(true);
        pushed.complete(true);
    }

    private synchronized Started start() {
        isSeen = true;
        if (started.isEmpty()) {
            CompletableFuture<Boolean> pushed = new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
            started = Optional.of(new Started(trader.watch(true, () -> onChange(pushed)), pushed));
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
