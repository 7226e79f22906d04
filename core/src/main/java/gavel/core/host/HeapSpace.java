package gavel.core.host;

import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.BatchBody;
import gavel.protocol.lane.Shelf;
import gavel.wire.Digest;
import java.lang.ref.WeakReference;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides what the heap keeps of a process's auctions. A standard day stays there whole, so that its close reads no disk. As
 * the shard fills, the oldest entries are left in the store. When it is nearly full, the
 * {@link PagedRows} of its tables move out as well. journal/flat-storage.md has the figures.
 *
 * <p>It goes by the bytes that the tables say they have taken, since the same number of entries can take very different amounts.
 * If the heap fills all the same, everything leaves it that can.
 */
public final class HeapSpace {
    /** Letting go may take a sync, so it happens in steps of this part. */
    private static final int STEPS = 16;

    /** For work in progress, of which a small heap has less. */
    private static final long WORKING_BYTES = 200 << 20;

    /** An entry with its slot, and some room for the collector to move it. */
    private static final int BYTES_PER_BODY = 480;

    private static final int BYTES_PER_ACCOUNT = 300;

    /** A lot with every field at its longest, and its reserve and result. */
    public static final int BYTES_PER_LOT = 1_500;

    /** How full the tables and the entries may make the rest of the heap. It is just more than a standard day takes. */
    private static final int PERCENT_WITH_BODIES = 55;

    /** The same for the tables alone. The rest is for the tally, the clients and the collector. */
    private static final int PERCENT_FOR_ROWS = 65;

    /** At first rows move only as their own table grows, so the tables may go on growing. The caches then shrink. */
    private static final int PERCENT_WITH_CACHES = 68;

    private static final int CACHES_SHRINK_BY = 4;

    private static final int PERCENT_FOR_CELLS = 75;

    /** Past this the rows of idle tables move too, so many pages at a time. That takes a few milliseconds. */
    private static final int PERCENT_FOR_IDLE_ROWS = 75;

    private static final int IDLE_PAGES_AT_ONCE = 64;

    /** Past this no bid is taken. Batches' headers and combinations never leave the heap. */
    private static final int PERCENT_AT_MOST = 90;

    /** Of the whole heap. The collector looks for old garbage from 80% on, so little of this is garbage for long. */
    private static final int PERCENT_CROWDED = 85;

    /** Tables that are nearly empty take megabytes, which are no reason to refuse a bid. */
    private static final long NEVER_FULL_BYTES = 32 << 20;

    /** @param write its number among the batches that were written, or 0 if it was read */
    private record Kept(BatchBody body, Supplier<Entries> disk, long write) {
        int count() {
            return body.header().count();
        }
    }

    /** @param isAtRest see {@link #of(Digest, BooleanSupplier)} */
    private record Movable(WeakReference<PagedRows> rows, BooleanSupplier isAtRest) {}

    /** What one auction's tables take. They may go on counting here after it has been forgotten, to no effect. */
    private record Tables(AtomicLong bytes, Queue<Movable> all) {}

    private final class Space implements PagedRows.Overflow {
        private final Tables tables;
        private final BooleanSupplier isAtRest;

        Space(Tables tables, BooleanSupplier isAtRest) {
            this.tables = tables;
            this.isAtRest = isAtRest;
        }

        @Override
        public void track(PagedRows rows) {
            tables.all.add(new Movable(new WeakReference<>(rows), isAtRest));
        }

        @Override
        public void count(long more) {
            tables.bytes.addAndGet(more);
        }

        @Override
        public int pagesToMove() {
            return HeapSpace.this.pagesToMove();
        }

        @Override
        public boolean takesCells() {
            return isPast(PERCENT_FOR_CELLS);
        }

        @Override
        public LongBuffer allocate(int words) {
            return host.store().scratch(words);
        }
    }

    private final Host host;
    private final Map<Digest, Tables> byAuction = new ConcurrentHashMap<>();
    private final List<Consumer<Digest>> onForgotten = new CopyOnWriteArrayList<>();
    private final Deque<Kept> oldestFirst = new ArrayDeque<>();
    private final Shelf shelf = new Shelf();
    private int entries;
    private long writes;
    private long syncedWrites;

    /** Forgotten entries, whose slabs those that stay may be keeping in memory. */
    private int forgotten;

    private volatile long sharedBytes;
    private volatile boolean isCrowded;

    HeapSpace(Host host) {
        this.host = host;
    }

    /** What is set aside for work in progress. */
    public static long workingBytes(long heapBytes) {
        return Math.min(WORKING_BYTES, heapBytes / 2);
    }

    /** For an auction's tables that only the core's thread writes, until it is {@linkplain #forget forgotten}. */
    public PagedRows.Overflow of(Digest auction) {
        return of(auction, () -> true);
    }

    /**
     * The same for tables that other threads write.
     *
     * @param isAtRest asked on the core's thread, which would move their pages: whether none will until this event has ended
     */
    public PagedRows.Overflow of(Digest auction, BooleanSupplier isAtRest) {
        return new Space(
                byAuction.computeIfAbsent(auction, _ -> new Tables(new AtomicLong(), new ConcurrentLinkedQueue<>())),
                isAtRest);
    }

    /** For one who keeps such tables outside the core, and must let go of them too. */
    public void whenForgotten(Consumer<Digest> letGo) {
        onForgotten.add(letGo);
    }

    /** All that is counted but the entries themselves. For any thread. */
    public long tableBytes() {
        long bytes = sharedBytes;
        for (Tables tables : byAuction.values()) {
            bytes += tables.bytes.get();
        }
        return bytes;
    }

    /** Whether the process must take no more bids. */
    public boolean isFull() {
        return tableBytes() > Math.max(NEVER_FULL_BYTES, part(PERCENT_AT_MOST));
    }

    /** Gives the entries what the tables and the ledger leave of the heap. Call it often. */
    public void apportion(int accounts, int lots, long otherBytes) {
        sharedBytes = (long) BYTES_PER_ACCOUNT * accounts + (long) BYTES_PER_LOT * lots + otherBytes;
        isCrowded = host.oldHeapBytes() > host.heapBytes() / 100 * PERCENT_CROWDED;
        trim();
        if (isPast(PERCENT_FOR_IDLE_ROWS)) {
            moveIdleRows();
        }
        if (syncedWrites < writes && entries > mostEntries() / 2) {
            // Tables can grow by a heap's worth in the time of one slow sync, and these must then leave at once.
            leaveAfterSync(List.of());
        }
    }

    /**
     * Takes a batch that has been given to the store.
     *
     * @param wasRead whether it has been read from there, and so can leave without a sync
     */
    public void keep(BatchBody body, Supplier<Entries> disk, boolean wasRead) {
        if (body.header().count() > 0) {
            Kept kept = new Kept(body, disk, wasRead ? 0 : ++writes);
            oldestFirst.add(kept);
            entries += kept.count();
            trim();
        }
    }

    /** For any thread, once a batch's slots have been hashed. */
    public void shelve(BatchBody body) {
        body.moveTo(shelf);
    }

    /** How many it keeps whole now. */
    public int entries() {
        return entries;
    }

    /** The auction leaves memory. */
    public void forget(Digest auction) {
        byAuction.remove(auction);
        onForgotten.forEach(letGo -> letGo.accept(auction));
        oldestFirst.removeIf(kept -> kept.body().header().auction().equals(auction));
        int staying = oldestFirst.stream().mapToInt(Kept::count).sum();
        forgotten = staying == 0 ? 0 : forgotten + entries - staying;
        entries = staying;
        if (forgotten > Math.max(staying / STEPS, host.threshold(Threshold.CHECKER_JOB))) {
            forgotten = 0;
            List<Kept> scattered = List.copyOf(oldestFirst);
            host.work(
                    Host.Priority.BACKGROUND,
                    () -> {
                        scattered.forEach(kept -> shelve(kept.body()));
                        return true;
                    },
                    _ -> {});
        }
    }

    /** How many pages of rows leave the heap for each new one. The second makes room for the cells. */
    public int pagesToMove() {
        return isPast(PERCENT_FOR_ROWS) ? 2 : 0;
    }

    /** The working memory of which each cache may now have its part. */
    public long cacheBytes() {
        return workingBytes(host.heapBytes()) / (isPast(PERCENT_WITH_CACHES) ? CACHES_SHRINK_BY : 1);
    }

    private boolean isPast(int percent) {
        return isCrowded || tableBytes() >= part(percent);
    }

    private int mostEntries() {
        long spareBytes = isCrowded ? 0 : Math.max(0, part(PERCENT_WITH_BODIES) - tableBytes());
        long bytes = cacheBytes() / 4 + spareBytes;
        return Math.clamp(bytes / BYTES_PER_BODY, 0, host.threshold(Threshold.ENTRIES_ON_HEAP));
    }

    private long part(int percent) {
        return (host.heapBytes() - workingBytes(host.heapBytes())) / 100 * percent;
    }

    private void moveIdleRows() {
        int left = IDLE_PAGES_AT_ONCE;
        for (Tables tables : byAuction.values()) {
            for (Movable table : tables.all) {
                PagedRows rows = table.rows().get();
                left -= rows != null && table.isAtRest().getAsBoolean() ? rows.moveOut(left) : 0;
            }
        }
    }

    private void trim() {
        int mostEntries = mostEntries();
        if (entries <= mostEntries) {
            return;
        }
        List<Kept> leaving = new ArrayList<>();
        while (entries > mostEntries - mostEntries / STEPS) {
            Kept oldest = oldestFirst.remove();
            entries -= oldest.count();
            if (oldest.write() <= syncedWrites) {
                oldest.body().leaveOn(oldest.disk());
            } else {
                leaving.add(oldest);
            }
        }
        if (!leaving.isEmpty()) {
            leaveAfterSync(leaving);
        }
    }

    /** Only a synced write is sure to be read back. */
    private void leaveAfterSync(List<Kept> leaving) {
        long written = writes;
        host.store().afterSync(() -> {
            syncedWrites = Math.max(syncedWrites, written);
            leaving.forEach(kept -> kept.body().leaveOn(kept.disk()));
        });
    }
}
