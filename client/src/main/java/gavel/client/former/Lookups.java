package gavel.client.former;

import gavel.client.Bidding;
import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.former.BidStore.Sealed;
import gavel.client.trader.Progress;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Asks the cluster what a store does not know, and stores the answers. It sends no entry. Hold no lock. */
record Lookups(Trader trader, Digest auction, int shard, BidStore store, Bidding bidding) {
    private static final int ASKED_TOGETHER = 4096;
    private static final Duration BRIEF = Duration.ofSeconds(1);

    /** Asks for the receipts of entries in doubt, or after settlement for every entry's row. */
    void fates(AuctionInfo now, Progress progress) {
        if (now.stage() == Stage.SETTLED) {
            List<Sealed> open = select(entry ->
                    store.verdict(entry).isEmpty() || store.refusal(entry).isPresent());
            if (!open.isEmpty()) {
                Summary summary = Futures.await(reader().lot(auction, 0)).summary();
                ask(open, progress, run -> bidding.fates(summary, Courier.bytes(run)));
            }
        } else if (now.stage() != Stage.CANCELLED) {
            receipts(select(store::isDoubtful), progress);
        }
    }

    /** Asks for their receipts. If too few validators answer, they stay in doubt. */
    void receiptsIfAny(List<Sealed> entries) {
        try {
            receipts(entries, Progress.NONE);
        } catch (ClusterException _) {
            // The next refresh asks again.
        }
    }

    /** The same for what must not wait long. */
    void receiptsSoon(List<Sealed> entries) {
        List<Fate> fates = Futures.join(bidding.lookUp(Courier.bytes(entries))
                .completeOnTimeout(List.of(), BRIEF.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> List.of()));
        if (!fates.isEmpty()) {
            store.note(entries, fates);
        }
    }

    void receipts(List<Sealed> entries, Progress progress) {
        ask(entries, progress, run -> bidding.lookUp(Courier.bytes(run)));
    }

    /** Stores the answers run by run, so that a command that is stopped need not start again. */
    private void ask(
            List<Sealed> entries, Progress progress, Function<List<Sealed>, CompletableFuture<List<Fate>>> question) {
        int done = 0;
        for (List<Sealed> run :
                entries.stream().gather(Gatherers.windowFixed(ASKED_TOGETHER)).toList()) {
            progress.sent(done, entries.size());
            store.note(run, Futures.await(question.apply(run)));
            done += run.size();
            progress.sent(done, entries.size());
        }
    }

    private List<Sealed> select(Predicate<Sealed> test) {
        return store.locked(() -> store.entries().stream().filter(test).toList());
    }

    private Reader reader() {
        return trader.client().reader();
    }
}
