package gavel.core.tally;

import gavel.core.host.Archived;
import gavel.core.host.Host;
import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Revealed;
import gavel.protocol.tally.SlotFate;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What this process can tell readers of the auctions that have a result. The public methods are safe from any thread,
 * and may read the store. No row is given out before its auction's result, so a lot opens in all shards or in none.
 */
public final class Results {
    /** The most pages in one answer: about 2 MB. */
    public static final int MAX_PAGES = 320;

    /** The names of the tables that hold rows. */
    public static final Set<String> ROW_TABLES = StoredRows.TABLES;

    private static final int CACHED_RESULTS = 8;
    private static final Table<CertifiedResult> RESULTS = new Table<>("result", CertifiedResult.class);

    private final Self self;
    private final Awards awards = new Awards();
    private final List<Consumer<Digest>> subscribers = new CopyOnWriteArrayList<>();

    // What the store may not show yet.
    private final Map<Digest, Published> unsyncedResults = new ConcurrentHashMap<>();
    private final Map<Digest, Rows> unsyncedRows = new ConcurrentHashMap<>();

    private final LinkedHashMap<Digest, Published> recent = new LinkedHashMap<>(CACHED_RESULTS, 1, true);

    public Results(Self self) {
        this.self = self;
    }

    /**
     * Calls {@code subscriber} on the core thread whenever an auction's result, rows or awards become readable. To wait for
     * one without a gap, register the wait first and then look.
     */
    public void subscribe(Consumer<Digest> subscriber) {
        subscribers.add(subscriber);
    }

    public Awards awards() {
        return awards;
    }

    public Optional<Published> published(Digest auction) {
        return inMemory(auction)
                .or(() -> RESULTS.get(self.store(), auction).map(Published::new).map(this::remember));
    }

    /** The same with its tree hashed, so that it is {@link #atHand} until others displace it. */
    public Optional<Published> load(Digest auction) {
        Optional<Published> published = published(auction);
        published.ifPresent(Published::summary);
        return published;
    }

    /** The same only if a lot can be proved with no decoding and no hashing. */
    public Optional<Published> atHand(Digest auction) {
        return inMemory(auction).filter(Published::isHashed);
    }

    private Optional<Published> inMemory(Digest auction) {
        return Optional.ofNullable(unsyncedResults.get(auction)).or(() -> recall(auction));
    }

    /**
     * This shard's pages in order, from page {@code number} of {@code lot} to the end of {@code lastLot}, and no more
     * than {@code limit} or {@link #MAX_PAGES}. The list is empty if there is no such page. Bulletins count as further lots.
     *
     * @return nothing if this process does not hold the auction's rows
     */
    public Optional<List<ProvedPage>> pages(Digest auction, int lot, int number, int lastLot, int limit) {
        return read(auction, (_, rows) -> {
            List<ProvedPage> pages = new ArrayList<>();
            Optional<ProvedPage> next =
                    lot >= 0 && lot <= lastLot && number >= 0 ? rows.page(lot, number) : Optional.empty();
            while (next.isPresent() && pages.size() < Math.min(limit, MAX_PAGES)) {
                pages.add(next.get());
                next = after(next.get().page(), rows, lastLot);
            }
            return pages;
        });
    }

    /** What became of a slot whose account lives in this shard. */
    public SlotFate fate(Digest auction, Digest slot) {
        return fates(auction, List.of(slot)).getFirst();
    }

    /** The same for several, with one proof for all that are on one page. */
    public List<SlotFate> fates(Digest auction, List<Digest> slots) {
        return read(auction, (published, rows) -> fatesIn(published, rows, slots))
                .orElseGet(() -> Collections.nCopies(slots.size(), new SlotFate.Unknown()));
    }

    /** Empty unless the rows were all here throughout, since one that has left for an archive would seem never to have been. */
    private <T> Optional<T> read(Digest auction, BiFunction<Published, Rows, T> reader) {
        return Archived.unless(
                        self.store(),
                        auction,
                        Archived.Part.ROWS,
                        () -> published(auction)
                                .flatMap(published -> rows(published).map(rows -> reader.apply(published, rows))))
                .orElseGet(Optional::empty);
    }

    private static List<SlotFate> fatesIn(Published published, Rows rows, List<Digest> slots) {
        Set<Digest> asked = new HashSet<>(slots);
        Map<Digest, SlotFate> proved = new HashMap<>();
        List<SlotFate> fates = new ArrayList<>();
        for (Digest slot : slots) {
            ProvedPage page = proved.containsKey(slot) ? null : rows.find(slot).orElse(null);
            if (page != null) {
                SlotFate beside = new SlotFate.Beside(fates.size());
                page.page().slots().stream().filter(asked::contains).forEach(other -> proved.put(other, beside));
                fates.add(new SlotFate.Included(
                        new ProvedRow(published.lot(page.page().lot()), page.proofOf(asked))));
            } else {
                fates.add(proved.getOrDefault(slot, new SlotFate.Excluded()));
            }
        }
        return fates;
    }

    /** Whether this process holds the auction's result and this shard's rows. */
    public boolean hasRows(Digest auction) {
        return rows(auction).isPresent() && published(auction).isPresent();
    }

    /** Whether the store holds both. It does not decode the result, so it is cheap for old auctions. */
    public static boolean isStored(Store store, Digest auction) {
        return StoredRows.load(store, auction).isPresent()
                && store.get(RESULTS.key(auction)).isPresent();
    }

    /** Whether the store holds the rows, by reading them all. */
    public static boolean hasEveryRow(Store store, Digest auction) {
        return StoredRows.isWhole(store, auction);
    }

    /** From now on the rows count as missing, and can be copied again. */
    public static void forgetRows(Store store, Digest auction) {
        StoredRows.forget(store, auction);
    }

    /** Whether it holds the result, and the rows are the ones that the result names. */
    boolean hasSignedRows(Digest auction) {
        return published(auction).flatMap(this::rows).isPresent();
    }

    /** Whether it serves rows from memory that a crash would still lose. */
    boolean isStoringRows(Digest auction) {
        return unsyncedRows.containsKey(auction);
    }

    /** Serves a verified result from now on, and runs {@code stored} once it is durable. */
    void publish(CertifiedResult result, Runnable stored) {
        Published published = new Published(result);
        unsyncedResults.put(result.auction(), published);
        announce(result.auction());
        RESULTS.put(self.store(), result, result.auction());
        self.store().afterSync(() -> {
            remember(published);
            unsyncedResults.remove(result.auction());
            stored.run();
        });
    }

    /** Serves this shard's rows whenever there is a result, and runs {@code stored} once they are durable. */
    void keep(Revealed revealed, Runnable stored) {
        Digest auction = revealed.tally().auction();
        if (StoredRows.load(self.store(), auction).isPresent()) {
            self.store().afterSync(stored);
            return;
        }
        unsyncedRows.put(auction, new Rows.InMemory(revealed));
        announce(auction);
        StoredRows.Writer writer = new StoredRows.Writer(auction);
        IntFunction<byte[]> encoder = revealed.encoder();
        Iterator<Integer> leaves = IntStream.range(0, revealed.leaves()).iterator();
        // The settlement may need every validator that is up, and readers could keep the lowest priority waiting for
        // long.
        PacedWrites.write(
                self.host(),
                Host.Priority.NORMAL,
                () -> leaves.hasNext()
                        ? Optional.of(put(writer, revealed, encoder, leaves.next()))
                        : writer.closing(revealed.tally().revealed()),
                () -> {
                    unsyncedRows.remove(auction);
                    stored.run();
                });
    }

    void announce(Digest auction) {
        subscribers.forEach(subscriber -> subscriber.accept(auction));
    }

    private static StoredRows.Put put(
            StoredRows.Writer writer, Revealed revealed, IntFunction<byte[]> encoder, int leaf) {
        int lot = revealed.lotOf(leaf);
        return writer.page(lot, leaf - revealed.firstLeaf(lot), encoder.apply(leaf), revealed.slots(leaf));
    }

    private static Optional<ProvedPage> after(Page page, Rows rows, int lastLot) {
        if (!page.endsLot()) {
            return rows.page(page.lot(), page.number() + 1);
        }
        return page.lot() < lastLot ? rows.page(page.lot() + 1, 0) : Optional.empty();
    }

    private Optional<Rows> rows(Digest auction) {
        return Optional.ofNullable(unsyncedRows.get(auction)).or(() -> StoredRows.load(self.store(), auction));
    }

    /** Only the rows that the quorum signed: "excluded" comes with no proof, so nobody else could catch other ones. */
    private Optional<Rows> rows(Published published) {
        Result result = published.result().result();
        return rows(result.auction())
                .filter(rows -> rows.root().equals(result.revealed().get(self.shard())));
    }

    private synchronized Optional<Published> recall(Digest auction) {
        return Optional.ofNullable(recent.get(auction));
    }

    private synchronized Published remember(Published published) {
        recent.put(published.result().auction(), published);
        if (recent.size() > CACHED_RESULTS) {
            recent.pollFirstEntry();
        }
        return published;
    }
}
