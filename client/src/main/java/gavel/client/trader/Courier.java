package gavel.client.trader;

import gavel.client.Bidding;
import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.trader.BidStore.Sealed;
import gavel.protocol.bid.Entries;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Sends stored entries that have neither a receipt nor a refusal, and stores what comes of it. */
record Courier(BidStore store, Bidding bidding, Accesses accesses) {
    private static final int PROGRESS_MS = 100;

    static Entries bytes(List<Sealed> entries) {
        return Entries.concat(entries.stream().map(Sealed::entry).toList());
    }

    /** Returns once each has a fate, or none has come for {@link Futures#PATIENCE}, with the number of receipts. */
    long deliver(List<Sealed> due, Progress progress) {
        if (due.isEmpty()) {
            return 0;
        }
        List<CompletableFuture<Fate>> fates = bidding.send(bytes(due));
        await(fates, progress);
        fates.forEach(fate -> fate.complete(new Fate.Unknown()));
        List<Fate> answers = fates.stream().map(CompletableFuture::join).toList();
        if (answers.stream().anyMatch(Fate.Refused.class::isInstance)) {
            accesses.forget();
        }
        try {
            store.note(due, answers);
            return answers.stream().filter(fate -> fate.rank().isPresent()).count();
        } catch (UncheckedIOException e) {
            // As a plain failure to write, it would read as if nothing had been sent.
            throw new ClusterException(
                    false,
                    "what was sent may count, but the answers could not be stored (" + e.getMessage()
                            + "): put that right, and give the same command again");
        }
    }

    /** It looks at intervals, because waking for each fate would take the thread that checks receipts as long again. */
    private static void await(List<CompletableFuture<Fate>> fates, Progress progress) {
        CountDownLatch left = new CountDownLatch(fates.size());
        fates.forEach(fate -> {
            var _ = fate.thenRun(left::countDown);
        });
        try {
            int done = 0;
            for (long advancedNs = System.nanoTime();
                    done < fates.size() && System.nanoTime() - advancedNs < Futures.PATIENCE.toNanos(); ) {
                int now = left.await(PROGRESS_MS, TimeUnit.MILLISECONDS)
                        ? fates.size()
                        : fates.size() - (int) left.getCount();
                if (now > done) {
                    done = now;
                    advancedNs = System.nanoTime();
                    progress.sent(done, fates.size());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
