package gavel.node.api;

import gavel.protocol.lane.BatchBody;
import gavel.core.lane.Held;
import gavel.core.lane.LaneStore;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.StoredBatch;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where each key's entries are among one auction's stored batches, certified or not. It takes two longs for an entry, which can
 * leave the heap, and an int. It looks up only those that an account does not know. For one thread.
 */
final class EntryIndex {
    /** Bounds the reading for one reply. */
    private static final int BATCHES_PER_PAGE = 256;

    /** @param more whether there are others that did not fit */
    record Page(Entries entries, boolean more) {}

    /** An unsettled auction's lanes hold their entries in memory. The index does not keep them there once those let go. */
    private record Source(BatchId batch, WeakReference<BatchBody> inMemory) {}

    /** One entry among its key's. */
    private record Place(Places places, int at) {
        int batch() {
            return places.batch(at);
        }

        int index() {
            return places.index(at);
        }

        void discard() {
            places.discard(at);
        }
    }

    /** One key's entries, in the order indexed. */
    private final class Places {
        int[] rows = new int[1];

        int count;
        private final BitSet forged = new BitSet(0);

        /** The prefixes of the first {@link #sorted} entries, kept so that an account that asks often costs no sorting. */
        private SlotPrefixes prefixes = SlotPrefixes.NONE;

        private int sorted;

        void add(int row) {
            if (count == rows.length) {
                rows = Arrays.copyOf(rows, count + count / 2 + 1);
            }
            rows[count++] = row;
        }

        long prefix(int place) {
            return words.get(rows[place], 0);
        }

        int batch(int place) {
            return (int) (words.get(rows[place], 1) >>> Integer.SIZE);
        }

        int index(int place) {
            return (int) words.get(rows[place], 1);
        }

        SlotPrefixes prefixes() {
            if (sorted < count) {
                prefixes = prefixes.plus(IntStream.range(sorted, count)
                        .filter(place -> !forged.get(place))
                        .mapToLong(this::prefix));
                sorted = count;
            }
            return prefixes;
        }

        void discard(int forgery) {
            forged.set(forgery);
            prefixes = SlotPrefixes.NONE;
            sorted = 0;
        }

        void keepFirst(int most) {
            if (count > most) {
                forged.clear(most, count);
                count = most;
                prefixes = SlotPrefixes.NONE;
                sorted = 0;
            }
        }

        /** All but the known forgeries, going round from {@code first}. */
        IntStream from(int first) {
            return IntStream.range(0, count).map(i -> (first + i) % count).filter(place -> !forged.get(place));
        }
    }

    private final LaneStore disk;
    private final int shard;

    /** For each entry its prefix, and then its batch's position over its index there. */
    private final PagedRows words;

    private final List<Source> batches = new ArrayList<>();
    private final Map<VerifyingKey, Places> byKey = new HashMap<>();
    private int added;
    private int size;

    EntryIndex(LaneStore disk, int shard, PagedRows.Overflow overflow) {
        this.words = new PagedRows(2, overflow);
        this.disk = disk;
        this.shard = shard;
    }

    /** How many batches it has been given. */
    int added() {
        return added;
    }

    /** How many entries it has been given. */
    int size() {
        return size;
    }

    void add(Held batch) {
        Entries entries = batch.entries();
        added++;
        if (entries.count() > 0) {
            for (int i = 0; i < entries.count(); i++) {
                words.growTo(size);
                words.set(size, 0, SlotPrefixes.prefix(entries.slot(disk.auction(), shard, i)));
                words.set(size, 1, (long) batches.size() << Integer.SIZE | i);
                byKey.computeIfAbsent(entries.key(i), _ -> new Places()).add(size++);
            }
            batches.add(new Source(batch.id(), new WeakReference<>(batch.body())));
        }
    }

    /** Forgets all but the first few entries of keys that are void, which they are for good. */
    void trim(List<VerifyingKey> voided) {
        placesOf(voided).forEach(places -> places.keepFirst(Limits.VOID_ENTRIES));
    }

    /** The sums of the prefixes under these keys. */
    byte[] sums(List<VerifyingKey> keys, long salt) {
        return placesOf(keys)
                .map(Places::prefixes)
                .reduce(SlotPrefixes::plus)
                .orElse(SlotPrefixes.NONE)
                .sums(salt);
    }

    /**
     * The first of the entries under these keys that are in the question's groups and not known to the asker.
     *
     * @param start from 0 to 1. Validators start at different places, so that a client gets different pages from each
     */
    Page page(List<VerifyingKey> keys, EntryQuestion.Body question, double start) {
        BitSet groups = BitSet.valueOf(question.groups());
        SlotPrefixes known = SlotPrefixes.decode(question.known());
        return read(
                placesOf(keys)
                        .flatMap(places -> places.from((int) (start * places.count))
                                .filter(place -> groups.get(SlotPrefixes.group(places.prefix(place)))
                                        && !known.has(places.prefix(place)))
                                .mapToObj(place -> new Place(places, place)))
                        .limit(Limits.OWN_ENTRIES + 1)
                        .toList(),
                question.checked());
    }

    private Stream<Places> placesOf(List<VerifyingKey> keys) {
        return keys.stream().filter(byKey::containsKey).map(byKey::get);
    }

    /** A batch that is in neither place has had no vote from here, so no receipt depends on this process's word. */
    private Optional<BatchBody> body(Source source) { return Optional.ofNullable(source.inMemory().get()).or(() -> disk.batch(source.batch()).map(batch -> new BatchBody(batch.header(), batch.entries()))); }

    private Page read(List<Place> unknown, boolean checked) {
        List<Place> read = new ArrayList<>();
        List<Entries> entries = new ArrayList<>();
        int most = Math.min(unknown.size(), Limits.OWN_ENTRIES);
        int next = 0;
        for (int reads = 0; reads < BATCHES_PER_PAGE && next < most; reads++) {
            int position = unknown.get(next).batch();
            Optional<BatchBody> batch = body(batches.get(position));
            for (; next < most && unknown.get(next).batch() == position; next++) {
                if (batch.isPresent()) {
                    read.add(unknown.get(next));
                    entries.add(batch.get().only(unknown.get(next).index()));
                }
            }
        }
        if (!checked) {
            return new Page(Entries.concat(entries), next < unknown.size());
        }
        BitSet signed = Entries.concat(entries).wellSigned(disk.auction(), shard);
        IntStream.range(0, read.size())
                .filter(i -> !signed.get(i))
                .mapToObj(read::get)
                .forEach(Place::discard);
        return new Page(Entries.concat(signed.stream().mapToObj(entries::get).toList()), next < unknown.size());
    }
}
