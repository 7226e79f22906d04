package gavel.core.host;

import gavel.protocol.lane.Shelf;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.PagedRows;
import gavel.protocol.lane.BatchBody;
import gavel.wire.Digest;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Decides what the heap keeps of a process's auctions. A standard day stays there whole, so that its close reads no disk. As
 * the shard fills, the oldest entries are left in the store. When it is nearly full, the
 * {@link PagedRows} of its tables move out as well. journal/flat-storage.md has the figures.
 */
public final class HeapSpace implements PagedRows.Overflow {
    /** Letting go takes a sync, so it happens in steps of this part. */
    private static final int STEPS = 16;

    private record Kept(BatchBody body, Supplier<Entries> disk) {
        int count() {
            return body.header().count();
        }
    }

    private final Host host;
    private final Deque<Kept> oldestFirst = new ArrayDeque<>();
    private final Shelf shelf = new Shelf();
private int entries;

/** Forgotten entries, whose slabs those that stay may be keeping in memory. */
private int forgotten;


    private int mostEntries = Integer.MAX_VALUE;
    private volatile int pagesToMove;

    HeapSpace(Host host) {
        this.host = host;
    }

    /** Says how many entries there is room for now, and how fast the rows must move out. */
    public void resize(int forEntries, int pagesToMove) {
        mostEntries = Math.min(forEntries, host.threshold(Threshold.ENTRIES_ON_HEAP));
        this.pagesToMove = pagesToMove;
        trim();
    }

    /**
     * Takes a batch that has been given to the store.
     *
     * @param wasRead whether it has just been read from there. A start reads them all in one event, and cannot wait for a sync
     */
    public void keep(BatchBody body, Supplier<Entries> disk, boolean wasRead) {
        Kept kept = new Kept(body, disk);
        if (kept.count() == 0) {
            return;
        }
        if (wasRead && entries + kept.count() > mostEntries) {
            body.leaveOn(disk);
        } else {
            oldestFirst.add(kept);
            entries += kept.count();
            trim();
        }
    }

    /** For any thread, once a batch's slots have been hashed. */
public void shelve(BatchBody body) { body.moveTo(shelf); }

/** How many it keeps whole now. */
    public int entries() {
        return entries;
    }

    /** The auction leaves memory. */
    public void forget(Digest auction) {
        oldestFirst.removeIf(kept -> kept.body().header().auction().equals(auction));
        int staying = oldestFirst.stream().mapToInt(Kept::count).sum();
forgotten = staying == 0 ? 0 : forgotten + entries - staying;
entries = staying;
if (forgotten > Math.max(staying / STEPS, host.threshold(Threshold.CHECKER_JOB))) {
forgotten = 0;
List<Kept> scattered = List.copyOf(oldestFirst);
host.work(Host.Priority.BACKGROUND, () -> { scattered.forEach(kept -> shelve(kept.body())); return true; }, _ -> {});
}
    }

    @Override
    public int pagesToMove() {
        return pagesToMove;
    }

    @Override
    public LongBuffer allocate(int words) {
        return host.store().scratch(words);
    }

    private void trim() {
        if (entries <= mostEntries) {
            return;
        }
        List<Kept> leaving = new ArrayList<>();
        while (entries > mostEntries - mostEntries / STEPS) {
            leaving.add(oldestFirst.remove());
            entries -= leaving.getLast().count();
        }
        // Only a synced write is sure to be read back.
        host.store().afterSync(() -> leaving.forEach(kept -> kept.body().leaveOn(kept.disk())));
    }
}
