package gavel.core.tally;

import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.protocol.tally.ProvedPage;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * One auction's pages in the store, with an index from slots to pages. The index is a thousand buckets, not a key for
 * each slot: a bucket's line is 24 bits of a slot, then its lot in 16 and its page number in 24.
 */
record StoredRows(Store store, Digest auction, Digest root) implements Rows {
    /** A write that a worker has prepared. */
    record Put(byte[] key, byte[] value) {}

    private static final Table<ProvedPage> PAGES = new Table<>("page", ProvedPage.class);
    private static final Table<byte[]> INDEX = new Table<>("page-index", byte[].class);

    /** Written last, so all the rest is there if this is. */
    private static final Table<Digest> ROOTS = new Table<>("page-root", Digest.class);

    static final Set<String> TABLES = Set.of(PAGES.name(), INDEX.name(), ROOTS.name());

    private static final int BUCKET_BITS = 10;
    private static final int NUMBER_BITS = 24;
    private static final int PLACE_BITS = 40;
    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

    static Optional<Rows> load(Store store, Digest auction) {
        return ROOTS.get(store, auction).map(root -> new StoredRows(store, auction, root));
    }

    /** Reads all the pages and the index, and says whether none is missing. */
    static boolean isWhole(Store store, Digest auction) {
        LongSummaryStatistics pagesNamed = new LongSummaryStatistics();
        LongSummaryStatistics rows = new LongSummaryStatistics();
        LongSummaryStatistics lines = new LongSummaryStatistics();
        PAGES.scan(
                store,
                proved -> {
                    pagesNamed.accept(proved.path().count());
                    rows.accept(proved.page().slots().size());
                },
                auction);
        INDEX.scan(store, bucket -> lines.accept(bucket.length / Long.BYTES), auction);
        return pagesNamed.getCount() == pagesNamed.getMax() && lines.getSum() == rows.getSum();
    }

    static void forget(Store store, Digest auction) {
        ROOTS.delete(store, auction);
    }

    @Override
    public Optional<ProvedPage> page(int lot, int number) {
        return PAGES.get(store, auction, lot, number);
    }

    @Override
    public Optional<ProvedPage> find(Digest slot) {
        ByteBuffer lines =
                ByteBuffer.wrap(INDEX.get(store, auction, bucket(slot)).orElse(new byte[0]));
        while (lines.hasRemaining()) {
            long place = lines.getLong() ^ fingerprint(slot);
            if (place >>> PLACE_BITS == 0) {
                Optional<ProvedPage> found = page((int) (place >>> NUMBER_BITS), (int) place & ((1 << NUMBER_BITS) - 1))
                        .filter(page -> page.holds(slot));
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    private static int bucket(Digest slot) {
        return (int) (slot.w0() >>> (Long.SIZE - BUCKET_BITS));
    }

    private static long fingerprint(Digest slot) {
        return slot.w1() & ~PLACE_MASK;
    }

    /** Prepares the writes for one auction's pages, each given once. For one job at a time. */
    static final class Writer {
        private final Digest auction;
        private final LongStream.Builder[] buckets = new LongStream.Builder[1 << BUCKET_BITS];
        private int nextBucket;

        Writer(Digest auction) {
            this.auction = auction;
            Arrays.setAll(buckets, _ -> LongStream.builder());
        }

        /** The write for one encoded {@link ProvedPage}, whose rows have these slots. */
        Put page(int lot, int number, byte[] encoded, List<Digest> slots) {
            for (Digest slot : slots) {
                buckets[bucket(slot)].add(fingerprint(slot) | (long) lot << NUMBER_BITS | number);
            }
            return new Put(PAGES.key(auction, lot, number), encoded);
        }

        /** After the last page: the remaining writes, one for each call, until there are none. */
        Optional<Put> closing(Digest root) {
            while (nextBucket < buckets.length) {
                int bucket = nextBucket++;
                long[] lines = buckets[bucket].build().toArray();
                if (lines.length > 0) {
                    ByteBuffer packed = ByteBuffer.allocate(lines.length * Long.BYTES);
                    packed.asLongBuffer().put(lines);
                    return Optional.of(new Put(INDEX.key(auction, bucket), Wire.encode(packed.array())));
                }
            }
            return nextBucket++ == buckets.length
                    ? Optional.of(new Put(ROOTS.key(auction), Wire.encode(root)))
                    : Optional.empty();
        }
    }
}
