package gavel.node.api;

import gavel.core.lane.Held;
import gavel.core.lane.LaneStore;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Omission;
import gavel.protocol.api.SlotPrefixes;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.SlotTable;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.BatchId;
import java.lang.ref.WeakReference;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Where each key's entries are among one auction's stored batches, certified or not. It takes four longs for an entry, which can
 * leave the heap, and no object for a key until that asks. It looks up only those that an account does not know. For one thread.
 */
final class EntryIndex {
    /** Bounds the reading for one reply. */
    private static final int BATCHES_PER_PAGE = 256;

    // An entry's columns. A key's entries are a chain back from its latest, by their rows plus one.
    private static final int PREFIX = 0;
    private static final int BATCH_AND_INDEX = 1;
    private static final int PREVIOUS = 2;

    /** With the class of its lot as the remainder, and then a bit for a set's member. A commit is above every revision. */
    private static final int REVISION = 3;

    /** A key's only column. */
    private static final int LATEST = 0;

    /** Fewer places than this are collected anew for each question. */
    private static final int WORTH_KEEPING = 32;

    /** A place that is kept, with its sorted prefix and its part of the objects. */
    private static final int PLACE_BYTES = 20;

    private static final int SOURCE_BYTES = 150;

    private static final long[] NO_REPEATS = {};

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

        /** The last row that it has been given. */
        private int latest = -1;

        /** The prefixes of the first {@link #sorted} entries, kept so that an account that asks often costs no sorting. */
        private SlotPrefixes prefixes = SlotPrefixes.NONE;

        /** A prefix for each of those entries that repeats an earlier one's. */
        private long[] repeats = NO_REPEATS;

        private int sorted;

        /** Adds the rows that it lacks of a chain, and returns how many. */
        int catchUp(int last) {
            int[] news = IntStream.iterate(last, row -> row > latest, row -> (int) words.get(row, PREVIOUS) - 1)
                    .toArray();
            if (count + news.length > rows.length) {
                rows = Arrays.copyOf(rows, count + Math.max(count / 2, news.length));
            }
            for (int i = news.length - 1; i >= 0; i--) {
                rows[count++] = news[i];
            }
            latest = last;
            return news.length;
        }

        Places without(Omission omission) {
            if (omission.since() == 0) {
                return this;
            }
            Places later = new Places();
            later.rows = Arrays.stream(rows, 0, count)
                    .filter(row -> !isLeftOut(words.get(row, REVISION), omission))
                    .toArray();
            later.count = later.rows.length;
            return later;
        }

        long prefix(int place) {
            return words.get(rows[place], PREFIX);
        }

        int batch(int place) {
            return (int) (words.get(rows[place], BATCH_AND_INDEX) >>> Integer.SIZE);
        }

        int index(int place) {
            return (int) words.get(rows[place], BATCH_AND_INDEX);
        }

        SlotPrefixes prefixes() {
            if (sorted < count) {
                long[] news = IntStream.range(sorted, count)
                        .filter(place -> !forged.get(rows[place]))
                        .mapToLong(this::prefix)
                        .sorted()
                        .toArray();
                LongStream repeated = IntStream.range(0, news.length)
                        .filter(i -> (i > 0 && news[i - 1] == news[i]) || prefixes.has(news[i]))
                        .mapToLong(i -> news[i]);
                repeats = LongStream.concat(Arrays.stream(repeats), repeated).toArray();
                prefixes = prefixes.plus(Arrays.stream(news));
                sorted = count;
            }
            return prefixes;
        }

        void discard(int forgery) {
            forged.set(rows[forgery]);
            unsort();
        }

        void keepFirst(int most) {
            if (count > most) {
                count = most;
                unsort();
            }
        }

        /**
         * The places with some of its {@link #prefixes}. An account mostly lacks only its latest entries, so the search begins
         * at the end and stops when it has them all.
         *
         * @param start from 0 to 1, where among them to begin going round
         */
        IntStream of(SlotPrefixes wanted, double start) {
            IntPredicate isWanted = place -> !forged.get(rows[place]) && wanted.has(prefix(place));
            long left =
                    wanted.size() + Arrays.stream(repeats).filter(wanted::has).count();
            int searched = left > Limits.OWN_ENTRIES ? count : 0;
            while (left > 0 && searched < count) {
                left -= isWanted.test(count - ++searched) ? 1 : 0;
            }
            int span = searched;
            return IntStream.range(0, span)
                    .map(i -> count - span + ((int) (start * span) + i) % span)
                    .filter(isWanted);
        }

        private void unsort() {
            prefixes = SlotPrefixes.NONE;
            repeats = NO_REPEATS;
            sorted = 0;
        }
    }

    private final LaneStore disk;
    private final int shard;

    private final PagedRows.Overflow space;
    private final SlotTable keyNumbers;
    private final BitSet forged = new BitSet();
    private final PagedRows words;

    private final List<Source> batches = new ArrayList<>();
    private final Map<VerifyingKey, Places> kept = new HashMap<>();
    private int added;
    private int size;

    EntryIndex(LaneStore disk, int shard, PagedRows.Overflow space) {
        this.space = space;
        this.keyNumbers = new SlotTable(LATEST + 1, new SecureRandom().nextLong(), space);
        this.words = new PagedRows(REVISION + 1, space);
        this.disk = disk;
        this.shard = shard;
    }

    /** How many batches it has been given. */
    int added() {
        return added;
    }

    void add(Held batch) {
        Entries entries = batch.entries();
        added++;
        if (entries.count() > 0) {
            for (int i = 0; i < entries.count(); i++) {
                int key = keyNumbers.add(SlotTable.words(entries.key(i)));
                words.growTo(size);
                words.set(size, PREFIX, SlotPrefixes.prefix(entries.slot(disk.auction(), shard, i)));
                words.set(size, BATCH_AND_INDEX, (long) batches.size() << Integer.SIZE | i);
                words.set(size, PREVIOUS, keyNumbers.get(key, LATEST));
                words.set(size, REVISION, revisionColumn(entries, i));
                keyNumbers.set(key, LATEST, ++size);
            }
            space.count(SOURCE_BYTES);
            batches.add(new Source(batch.id(), new WeakReference<>(batch.body())));
        }
    }

    /** Forgets all but the first few entries of keys that are void, which they are for good. */
    void trim(List<VerifyingKey> voided) {
        placesOf(voided).forEach(places -> places.keepFirst(Limits.VOID_ENTRIES));
    }

    /** The sums of the prefixes under these keys. */
    byte[] sums(List<VerifyingKey> keys, Omission omission, long salt) {
        return placesOf(keys)
                .map(places -> places.without(omission).prefixes())
                .reduce(SlotPrefixes::plus)
                .orElse(SlotPrefixes.NONE)
                .sums(salt);
    }

    /**
     * The first of the entries under these keys that are in the question's groups and not known to the asker.
     *
     * @param start from 0 to 1. Validators start at different places, so that a client gets different pages from each
     */
    Page page(List<VerifyingKey> keys, Omission omission, EntryQuestion.Body question, double start) {
        BitSet groups = BitSet.valueOf(question.groups());
        SlotPrefixes known = SlotPrefixes.decode(question.known());
        return read(
                placesOf(keys)
                        .map(places -> places.without(omission))
                        .flatMap(places -> places.of(places.prefixes().within(groups, known), start)
                                .mapToObj(place -> new Place(places, place)))
                        .limit(Limits.OWN_ENTRIES + 1)
                        .toList(),
                question.checked());
    }

    private static long revisionColumn(Entries entries, int i) {
        if (entries.isCommit(i)) {
            return Long.MAX_VALUE;
        }
        // The entry may be unchecked.
        long revision = Math.clamp(entries.revision(i), 0, Revision.MOST);
        return (revision * Omission.LOT_CLASSES + Math.floorMod(entries.lot(i), Omission.LOT_CLASSES)) << 1
                | (entries.isMember(i) ? 1 : 0);
    }

    private static boolean isLeftOut(long column, Omission omission) {
        long place = column >> 1;
        return omission.leavesOut(
                place / Omission.LOT_CLASSES, (int) (place % Omission.LOT_CLASSES), (column & 1) == 1);
    }

    private Stream<Places> placesOf(List<VerifyingKey> keys) {
        return keys.stream().map(this::placesOf).filter(places -> places.count > 0);
    }

    private Places placesOf(VerifyingKey key) {
        int number = keyNumbers.find(SlotTable.words(key));
        Places places = Objects.requireNonNullElseGet(kept.get(key), Places::new);
        int news = number == SlotTable.ABSENT ? 0 : places.catchUp((int) keyNumbers.get(number, LATEST) - 1);
        if (places.count >= WORTH_KEEPING) {
            kept.put(key, places);
            space.count((long) PLACE_BYTES * news);
        }
        return places;
    }

    /** A batch that is in neither place has had no vote from here, so no receipt depends on this process's word. */
    private Optional<BatchBody> body(Source source) {
        return Optional.ofNullable(source.inMemory().get())
                .or(() -> disk.batch(source.batch()).map(batch -> new BatchBody(batch.header(), batch.entries())));
    }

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
