package gavel.client.trader;

import gavel.client.legacy.OldBids;
import gavel.client.legacy.OutageEntries;
import gavel.protocol.bid.Line;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * An account's folder at work: for each listing an outbox, a cache, and the {@link Words} that they add up to. One monitor
 * guards them all, since every auction draws on the same funds, and nothing waits for a validator while it holds that.
 */
final class Stores {
    private final AccountFolder folder;
    private final Homes homes;
    private final Catalogue catalogue;
    private final PerListing<Store> stores = new PerListing<>(Store::new);
    private final FolderLock lock;
    private long looks;

    Stores(AccountFolder folder, Homes homes, Catalogue catalogue) {
        this.catalogue = catalogue;
        this.folder = folder;
        this.homes = homes;
        this.lock = new FolderLock(folder.auctions());
    }

    Store of(Digest auction) {
        return stores.of(auction);
    }

    /** Lets these listings leave memory. Their files give them back. */
    void letGo(Set<Digest> listings) {
        stores.all().stream().filter(store -> listings.contains(store.auction)).forEach(store -> {
            var _ = store.cache.flush();
        });
        stores.letGo(listings);
    }

    /** Runs {@code work} alone, on all that any process has stored. Words may be touched only inside it. */
    <T> T look(Supplier<T> work) {
        if (Thread.holdsLock(this)) {
            return work.get();
        }
        synchronized (this) {
            looks++;
            return catalogue.during(work);
        }
    }

    /** Writes what has been learnt, and says what could not be. */
    List<String> flush() {
        return stores.all().stream()
                .flatMap(store -> store.cache.flush().stream())
                .map(problem -> problem + ": what validators said will be asked for again")
                .toList();
    }

    /** One listing's part. */
    final class Store {
        private final Digest auction;
        private final Journal outbox;
        private final Journal cache;
        private final Shortcut shortcut;
        private final Words words;
        private final OutageEntries outageEntries;
        private final Turns turns = new Turns(this::transact);
        private final List<Word> unwritten = new ArrayList<>();
        private Optional<String> oldDamage = Optional.empty();
        private long caughtUp = -1;

        /** The most keys that the entries have been read back with. One has read all that it can as they were found. */
        private int keysTried = 1;
        /** What was last read from the outbox. Its writer may not have synced it yet, and takes it out again if that fails. */
        private List<Fact> perhapsUnsynced = List.of();

        private Optional<Unsealed> unsealed = Optional.empty();

        private Store(Digest auction) {
            this.auction = auction;
            Path path = folder.auctions().resolve(auction.toString());
            this.outbox = new Journal(path.resolve("outbox"));
            this.cache = new Journal(path.resolve("cache"));
            this.shortcut = new Shortcut(path.resolve("shortcut"), outbox, cache);
            this.words = new Words(auction, () -> homes.in(auction));
            this.outageEntries = new OutageEntries(auction, () -> homes.in(auction), () -> catalogue.hasMarks(auction));
        }

        /** Only inside a look. */
        Words words() {
            if (caughtUp < 0) {
                readOldBids();
                shortcut.take().forEach(this::apply);
            }
            if (caughtUp != looks) {
                AtomicBoolean isCut = new AtomicBoolean();
                List<Fact> stored = outbox.unread(() -> isCut.set(true));
                stored.forEach(this::apply);
                cache.unread().forEach(this::apply);
                caughtUp = looks;
                if (isCut.get()) {
                    forgetUnsynced(stored);
                }
                if (isCut.get() || !stored.isEmpty()) {
                    perhapsUnsynced = stored;
                }
            }
            return words;
        }

        /** Whether the folder now has keys that this process has not tried on its entries. It says so once. Only inside a look. */
        boolean takeUntriedKeys(int keys) {
            boolean hasMore = keys > keysTried;
            keysTried = keys;
            return hasMore;
        }

        /** Only inside a look. */
        OutageEntries outageEntries() {
            return outageEntries;
        }

        /** Present while the outbox cannot be read at all. Only inside a look. */
        Optional<String> unreadable() {
            return outbox.unreadable()
                    .map(why -> "the file %s cannot be read (%s), so a change that has no receipt may be missing here"
                            .formatted(outbox.path(), why));
        }

        /** Only inside a look. */
        Optional<String> damage() {
            return oldDamage.or(() -> Optional.of(outbox)
                    .filter(Journal::isDamaged)
                    .map(it -> "the file " + it.path()
                            + " is damaged, so an instruction that no validator took may be lost"));
        }

        /** Only inside a look. The next {@link #flush} puts it in the cache. */
        void learn(Fact fact) {
            words().apply(fact);
            shortcut.note(fact);
            cache.keep(fact);
        }

        /** Puts what has been learnt in the cache, and does not wait for the disk. What a crash loses of it is asked for again. */
        void keepLearnt() {
            if (cache.hasKept()) {
                var _ = cache.flush(false);
            }
        }

        /** Reads what the {@link Shortcut} left out, if it left out anything. Only inside a look. */
        void recall() {
            if (words().lacksPast()) {
                outbox.reread().stream().filter(this::mayCount).forEach(words::apply);
                cache.reread().forEach(words::apply);
                words.recalled();
            }
        }

        /** Whether only a {@link #recall} can tell that the bid is not stale. Only inside a look. */
        boolean mayHaveLeftOut(Wish wish, List<Line> lines, Set<Long> names) {
            return shortcut.mayHaveLeftOut(wish, lines, names);
        }

        /** Lets the next process begin at this book, which has its receipt. Only inside a look, after a {@link #flush}. Returns whether that was worth it. */
        boolean cutShortAt(long revision, List<Fact.Tie> ties, Set<Digest> buried) {
            words().keepTies(revision, ties);
            return shortcut.write(
                    revision, buried, entry -> entry.slot(auction, homes.in(auction), 0), words.slots(), ties);
        }

        /** Whether that is worth trying for single entries alone. Only inside a look. */
        boolean hasLongHistory() {
            return shortcut.isDue(words().lines().count());
        }

        /**
         * A look in which {@code work} may {@link #add} entries, while no other process can. It returns once they are on
         * disk, and throws if they are not. Threads that wait together share the write.
         */
        <T> T write(Supplier<T> work) {
            return write(work, () -> {});
        }

        /** @param queued runs once no later write of this process's can pass this one */
        <T> T write(Supplier<T> work, Runnable queued) {
            return turns.take(work, queued);
        }

        /** Those of the present {@link #write}, which seals them before it ends. */
        Unsealed unsealed(OwnAuction own) {
            unsealed = unsealed.or(() -> Optional.of(new Unsealed(own)));
            return unsealed.orElseThrow();
        }

        Word add(Fact.Sealed sealed) {
            unwritten.add(words().add(sealed));
            words.noteAdded();
            return unwritten.getLast();
        }

        private void apply(Fact fact) {
            if (mayCount(fact)) {
                words.apply(fact);
            }
            note(fact);
        }

        private void note(Fact fact) {
            shortcut.note(fact);
            if (fact instanceof Fact.Sealed sealed) {
                outageEntries.add(sealed);
            }
        }

        private boolean mayCount(Fact fact) {
            return !(fact instanceof Fact.Sealed sealed && outageEntries.wasHeldBack(sealed));
        }

        /** Words are picked for sending only in a {@link #write}, and so after their writer has synced or cut them. */
        private void forgetUnsynced(List<Fact> wholeOutbox) {
            Set<Fact> lost = new HashSet<>(perhapsUnsynced);
            wholeOutbox.forEach(lost::remove);
            recall();
            shortcut.forget(lost);
            for (Fact fact : lost) {
                if (fact instanceof Fact.Sealed sealed) {
                    Digest slot = sealed.entry().slot(auction, homes.in(auction), 0);
                    words.in(slot)
                            .or(() -> words.sets().in(slot))
                            .filter(word -> !word.isShared())
                            .ifPresent(words::remove);
                }
            }
            // Should validators have one after all, the next read must find it.
            words.recalled();
        }

        private void transact(Runnable work) {
            lock.hold(() -> {
                var _ = look(() -> {
                    try {
                        work.run();
                        unsealed.ifPresent(Unsealed::seal);
                        if (!unwritten.isEmpty()) {
                            List<Fact.Sealed> facts = unwritten.stream()
                                    .map(word -> word.sealed.orElseThrow())
                                    .toList();
                            outbox.store(facts);
                            facts.forEach(this::note);
                            unwritten.clear();
                        }
                        return words;
                    } finally {
                        unsealed = Optional.empty();
                        unwritten.forEach(words::remove);
                        unwritten.clear();
                    }
                });
            });
        }

        private void readOldBids() {
            try {
                words.add(OldBids.read(folder.oldBids(auction)));
            } catch (MalformedException | UncheckedIOException e) {
                oldDamage = Optional.of("the bids that an earlier release stored are not shown: " + e.getMessage());
            }
        }
    }
}
