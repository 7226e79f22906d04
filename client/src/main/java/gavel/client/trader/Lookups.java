package gavel.client.trader;

import gavel.client.Bidding;
import gavel.client.ClusterException;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.trader.BidStore.Sealed;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Stage;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Asks the cluster what a store does not know, and stores the answers. It sends no entry. Hold no lock. */
record Lookups(
        Trader trader,
        AuctionStage stage,
        Digest auction,
        int shard,
        BidStore store,
        Bidding bidding,
        NextAnswer<Boolean> compared) {
    private static final int ASKED_TOGETHER = 4096;

    /** How long a folder that has been compared with the cluster once waits for a later comparison. */
    private static final Duration RECHECK_PATIENCE = Duration.ofSeconds(1);

    /** Asks for the receipts of entries in doubt, or after settlement for every entry's row. */
    void fates(AuctionInfo now, Progress progress) {
        if (now.stage() == Stage.SETTLED) {
            List<Sealed> open = select(entry ->
                    store.verdict(entry).isEmpty() || store.refusal(entry).isPresent());
            if (!open.isEmpty()) {
                Summary summary = Futures.await(reader().lot(auction, 0)).summary();
                ask(open, progress, run -> reader().fates(summary, shard, slots(run)));
            }
        } else if (now.stage() != Stage.CANCELLED) {
            receipts(select(store::isDoubtful), progress);
        }
    }

    /** Starts {@link #unknownEntries(SigningKey)} with the auction's key. An earlier one would miss what a second copy has sent since. */
    CompletableFuture<Boolean> comparison(SigningKey key) {
        return compared.get(() -> unknownEntries(key));
    }

    /**
     * Finds the account's entries that another copy of the folder sealed, and returns whether there were new ones. The
     * first time, it needs a quorum. Later it makes do with those that answer, so that a running desk can still take
     * instructions while the quorum is lost.
     */
    private boolean unknownEntries(SigningKey key) {
        boolean again = store.locked(() -> store.wasCompared(key.verifyingKey()));
        List<Digest> known = slots(select(_ -> true));
        Entries entries = Futures.await(
                again
                        ? reader().unknownEntriesWithin(RECHECK_PATIENCE, auction, trader.name(), key, known)
                        : reader().unknownEntries(auction, trader.name(), key, known));
        List<BidStore.Found> found = entries.count() == 0 ? List.of() : withLots(entries);
        List<Sealed> added = store.locked(() -> store.compared(key.verifyingKey(), found));
        receipts(added, Progress.NONE);
        return !added.isEmpty();
    }

    /**
     * The same with every key in the folder, for when the auction may have ended and nothing says which key it took.
     * Validators refuse the other keys, and an auction whose entries they no longer keep.
     */
    void unknownEntries() {
        for (SigningKey key : trader.folder().keys()) {
            try {
                unknownEntries(key);
            } catch (ClusterException e) {
                if (!e.isRefusal()) {
                    throw e;
                }
            }
        }
    }

    private List<BidStore.Found> withLots(Entries entries) {
        List<Listing.Lot> lots = Futures.await(reader().listing(auction)).lots();
        return IntStream.range(0, entries.count())
                .filter(i -> entries.lot(i) >= 0 && entries.lot(i) < lots.size())
                .mapToObj(i -> new BidStore.Found(
                        entries.slot(auction, shard, i),
                        entries.only(i),
                        lots.get(entries.lot(i)).name()))
                .toList();
    }

    private void receipts(List<Sealed> entries, Progress progress) {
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

    private static List<Digest> slots(List<Sealed> entries) {
        return entries.stream().map(Sealed::slot).toList();
    }

    private Reader reader() {
        return trader.client().reader();
    }
}
