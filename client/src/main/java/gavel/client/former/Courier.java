package gavel.client.former;

import gavel.client.Bidding;
import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Times;
import gavel.client.former.BidStore.Sealed;
import gavel.client.former.Comparisons.Outcome;
import gavel.client.trader.Progress;
import gavel.protocol.bid.Entries;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Sends stored entries while the folder is compared with the cluster, and stores what comes of both. Hold no lock. */
record Courier(
        BidStore store,
        Bidding bidding,
        Accesses accesses,
        Comparisons comparisons,
        Lookups lookups,
        AuctionStage stage) {
    private static final int PROGRESS_MS = 100;
    private static final Duration BETWEEN_COMPARISONS = Duration.ofMillis(250);

    /**
     * @param due those to send at once
     * @param held new bids that wait for a whole comparison
     * @param changes those that need a whole comparison besides their receipts
     * @param compared begun after the instructions were given
     */
    record Load(List<Sealed> due, List<Sealed> held, List<Sealed> changes, CompletableFuture<Outcome> compared) {
        /** Hold the lock. */
        static Load of(BidStore store, List<Sealed> entries, CompletableFuture<Outcome> compared) {
            return new Load(
                    store.sending(entries.stream()
                            .filter(entry -> !store.isHeld(entry))
                            // The close or a full lane should cut off what changes nothing.
                            .sorted(Comparator.comparing(
                                    entry -> store.families().of(entry).restates(entry)))
                            .toList()),
                    entries.stream().filter(store::isHeld).toList(),
                    entries.stream().filter(store::isUnchecked).toList(),
                    compared);
        }
    }

    static Entries bytes(List<Sealed> entries) {
        return Entries.concat(entries.stream().map(Sealed::entry).toList());
    }

    /**
     * Returns once each has a fate, or none has come for {@link Futures#PATIENCE}.
     *
     * @param inVain asked once the comparison has ended, and says whether to wait no longer
     */
    Outcome deliver(Load load, BooleanSupplier inVain, Progress progress) {
        long sentNs = System.nanoTime();
        List<Sealed> sent = new ArrayList<>(load.due());
        List<CompletableFuture<Fate>> fates = new ArrayList<>(send(sent));
        try {
            Outcome outcome = Futures.join(load.compared());
            if (!load.held().isEmpty()) {
                outcome = untilWhole();
                List<Sealed> released = store.locked(() -> store.sending(
                        load.held().stream().filter(bid -> !store.isHeld(bid)).toList()));
                sentNs = released.isEmpty() ? sentNs : System.nanoTime();
                sent.addAll(released);
                fates.addAll(send(released));
            }
            if (!inVain.getAsBoolean()) {
                await(fates, sentNs, progress);
            }
            List<Fate> answers =
                    fates.stream().map(fate -> fate.getNow(new Fate.Unknown())).toList();
            if (answers.stream().anyMatch(fate -> fate.against().isPresent())) {
                accesses.forget();
            }
            if (!outcome.isWhole()
                    && answers.stream().anyMatch(fate -> fate.rank().isPresent())) {
                // The quorum is back.
                outcome = comparisons.now();
            }
            List<Sealed> checked = outcome.isWhole() ? load.changes() : List.of();
            lookups.receiptsIfAny(store.locked(() -> {
                store.note(sent, answers);
                var _ = store.check(checked);
                // Their stamps say what date an overtaken change needs.
                return sent.stream()
                        .flatMap(new Revisions(store)::undatedBefore)
                        .filter(store::isDoubtful)
                        .toList();
            }));
            return outcome;
        } catch (UncheckedIOException e) {
            // As a plain failure to write, it would read as if nothing had been sent.
            throw new ClusterException(
                    false,
                    "what was sent may count, but the answers could not be stored (" + e.getMessage()
                            + "): put that right, and give the same command again");
        } finally {
            fates.forEach(fate -> fate.complete(new Fate.Unknown()));
        }
    }

    private List<CompletableFuture<Fate>> send(List<Sealed> entries) {
        return entries.isEmpty() ? List.of() : bidding.send(bytes(entries));
    }

    private Outcome untilWhole() {
        long startNs = System.nanoTime();
        Outcome outcome = comparisons.now();
        while (!outcome.isWhole()
                && !outcome.isRefused()
                && System.nanoTime() - startNs < Futures.PATIENCE.toNanos()
                && Times.nowNs() < stage.lastHeard().closeNs()
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(BETWEEN_COMPARISONS.toNanos());
            outcome = comparisons.now();
        }
        return outcome;
    }

    /** It looks at intervals, because waking for each fate would take the thread that checks receipts as long again. */
    private static void await(List<CompletableFuture<Fate>> fates, long sentNs, Progress progress) {
        CountDownLatch left = new CountDownLatch(fates.size());
        fates.forEach(fate -> {
            var _ = fate.thenRun(left::countDown);
        });
        try {
            int done = 0;
            long advancedNs = sentNs;
            do {
                int now = left.await(PROGRESS_MS, TimeUnit.MILLISECONDS)
                        ? fates.size()
                        : fates.size() - (int) left.getCount();
                if (now > done) {
                    done = now;
                    advancedNs = System.nanoTime();
                    progress.sent(done, fates.size());
                }
            } while (done < fates.size() && System.nanoTime() - advancedNs < Futures.PATIENCE.toNanos());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
