package gavel.core.lane;

import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.legacy.LaneStoreV1;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.Batch;
import gavel.protocol.lane.BatchHeader;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.BatchV1;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Promise;
import gavel.protocol.lane.StoredBatch;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One auction's lanes on disk. A stored batch is also the record of a vote for it. Reads are safe from any thread. */
public record LaneStore(Store store, Digest auction) {
    /**
     * The certificates and claims as of one tick. They soon go out of date, so they are written round a ring of keys:
     * the first key has all certificates, and each of the others those that were new.
     *
     * @param ackedNs the latest stamp that this process has acked
     */
    public record Page(long sequence, CertificateBundle certificates, List<Claim> claims, long ackedNs) {
        private static final int RING = 64;

        static boolean isWhole(long sequence) {
            return sequence % RING == 0;
        }

        public static long wholeAfter(long sequence) {
            return sequence - sequence % RING + RING;
        }
    }

    /** Every signature is good in a lane's firm batches up to this number. */
    public record WellSigned(LaneId lane, int number) {}

    public record Findings(List<WellSigned> lanes) {}

    /** One of the {@link SpareBatches}, and the room that it takes. */
    public record Spare(Promise promise, int weight) {}

    /** What a start needs of a certified batch. */
    public record Head(BatchHeader header, Digest digest, int withdrawals) {}

    /** A run of the {@link HeaderIndex}. */
    public record Heads(List<Head> run) {}

    private static final Table<Heads> HEADERS = new Table<>("headers", Heads.class);
    private static final Table<Spare> SPARES = new Table<>("spare", Spare.class);
    private static final Table<StoredBatch> SPARE_BATCHES = new Table<>("spare-batch", StoredBatch.class);
    private static final Table<Findings> FINDINGS = new Table<>("well-signed", Findings.class);
    private static final Table<Batch> BATCHES = new Table<>("batch-2", Batch.class);
    private static final Table<Page> PAGES = new Table<>("certificates", Page.class);

    /** Votes in flight that were taken from other validators. */
    private static final Table<Promise> PROMISES = new Table<>("promise-2", Promise.class);

    /** Roughly what a batch's header and signature take, and its reading. */
    private static final int BATCH_OVERHEAD_BYTES = 512;

    public Optional<StoredBatch> batch(BatchId id) {
        Object[] key = {auction, id.lane(), id.number(), id.digest()};
        return BATCHES.get(store, key).map(StoredBatch.class::cast).or(() -> LaneStoreV1.BATCHES.get(store, key));
    }

    /** Reads the entries of a batch that has been synced. */
    Supplier<Entries> entriesOf(BatchId id) {
        return () -> batch(id)
                .orElseThrow(() -> new IllegalStateException("the store has lost batch " + id))
                .entries();
    }

    /** A batch that is kept beside the lanes, for peers alone. */
    public Optional<StoredBatch> spare(BatchId id) {
        return SPARE_BATCHES.get(store, auction, id);
    }

    /** The batches with this number. A dishonest owner may have left several. */
    public List<StoredBatch> batches(LaneId lane, int number) {
        List<StoredBatch> batches = new ArrayList<>();
        BATCHES.scan(store, batches::add, auction, lane, number);
        LaneStoreV1.BATCHES.scan(store, batches::add, auction, lane, number);
        return batches;
    }

    /** The named batch and those below it, highest first, until {@code lowest}, a gap or about {@code maxBytes}. */
    public List<StoredBatch> descend(BatchId top, int lowest, int maxBytes) {
        List<StoredBatch> batches = new ArrayList<>();
        Optional<StoredBatch> next = batch(top);
        for (long bytes = 0; next.isPresent(); ) {
            StoredBatch batch = next.get();
            BatchHeader header = batch.header();
            batches.add(batch);
            bytes += batch.entries().bytes().length + BATCH_OVERHEAD_BYTES;
            if (header.number() <= Math.max(lowest, 1) || bytes >= maxBytes) {
                break;
            }
            next = batch(new BatchId(top.lane(), header.number() - 1, header.parent()));
        }
        return batches;
    }

    public void put(StoredBatch batch, BatchId id) {
        Object[] key = {auction, id.lane(), id.number(), id.digest()};
        switch (batch) {
            case Batch it -> store.append(BATCHES.key(key), Wire.encode(Batch.class, it));
            case BatchV1 it -> LaneStoreV1.BATCHES.put(store, it, key);
        }
    }

    void put(Promise promise) {
        PROMISES.put(store, promise, auction, promise.batch());
    }

    void put(Spare spare, StoredBatch batch) {
        SPARE_BATCHES.put(store, batch, auction, spare.promise().batch());
        SPARES.put(store, spare, auction, spare.promise().batch());
    }

    void deleteSpare(BatchId id) {
        SPARES.delete(store, auction, id);
        SPARE_BATCHES.delete(store, auction, id);
    }

    void scanSpares(Consumer<Spare> visitor) {
        SPARES.scan(store, visitor, auction);
    }

    public void put(Page page) {
        PAGES.put(store, page, auction, (int) (page.sequence() % Page.RING));
    }

    void put(Findings findings) {
        FINDINGS.put(store, findings, auction);
    }

    List<WellSigned> wellSigned() {
        return FINDINGS.get(store, auction).map(Findings::lanes).orElse(List.of());
    }

    /** Oldest first. */
    public List<Page> pages() {
        List<Page> pages = new ArrayList<>();
        PAGES.scan(store, pages::add, auction);
        pages.sort(Comparator.comparingLong(Page::sequence));
        return pages;
    }

    /** Visits each lane's batches in order of number. */
    public void scanBatches(Consumer<StoredBatch> visitor) {
        LaneStoreV1.BATCHES.scan(store, visitor::accept, auction);
        BATCHES.scan(store, visitor::accept, auction);
    }

    /** The same for one owner's lanes, without the batches up to these numbers. */
    void scanBatchesAbove(int owner, Map<LaneId, Integer> skipped, Consumer<StoredBatch> visitor) {
        LaneStoreV1.BATCHES.scan(store, visitor::accept, auction, owner);
        List<Store.Gap> gaps = skipped.keySet().stream()
                .filter(lane -> lane.owner() == owner)
                .sorted()
                .map(lane -> new Store.Gap(
                        BATCHES.key(auction, lane), BATCHES.key(auction, lane, skipped.getOrDefault(lane, 0) + 1)))
                .toList();
        store.scanAround(
                BATCHES.key(auction, owner), gaps, (_, bytes) -> visitor.accept(Wire.decode(Batch.class, bytes)));
    }

    void putHeaders(List<Head> run) {
        BatchHeader first = run.getFirst().header();
        HEADERS.put(store, new Heads(run), auction, first.lane(), first.number());
    }

    void scanHeaders(int owner, Consumer<List<Head>> visitor) {
        HEADERS.scan(store, heads -> visitor.accept(heads.run()), auction, owner);
    }

    public LaneStoreV1 v1() {
        return new LaneStoreV1(store, auction);
    }

    void scanPromises(Consumer<Promise> visitor) {
        PROMISES.scan(store, visitor, auction);
    }
}
