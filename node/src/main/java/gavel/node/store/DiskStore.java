package gavel.node.store;

import gavel.core.host.Store;
import gavel.node.store.Database.Change;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The core's store. Writes queue for one thread, which commits all that are waiting with one sync. A caller that gets
 * too far ahead of the disk is made to wait. After any failure nothing more is written and no action runs.
 */
public final class DiskStore implements Store, AutoCloseable {
    private static final long MAX_QUEUED_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 16 << 20, 128 << 20);
    /** So that a vote does not wait for large writes that were queued after it. */
    private static final long MAX_GROUP_BYTES = 4 << 20;

    /** After a commit, writes wait this long for a sync to go with, which saves waking the thread for each. */
    private static final long LINGER_MS = 40;

    /** So much is written without waiting for a sync, which then has that much less to do. */
    private static final long WRITE_AHEAD_BYTES = 128 << 10;

    /** But not at once, since a tick's own batches are followed by their sync and would then take two writes. */
    private static final long WRITE_AHEAD_AFTER_MS = 2;

    private static final long SLOW_SYNC_NS = Duration.ofMillis(100).toNanos();
    private static final int OVERHEAD_BYTES = 64;

    /** Longer than a write waits in a rush for the tables to catch up with the log. */
    public static final Duration STALLED = Duration.ofSeconds(10);

    private static final long IDLE = Long.MIN_VALUE;

    /** Every table's keys start with a zero byte, so this is none of theirs. */
    private static final byte[] PROBE_KEY = "probe".getBytes(StandardCharsets.US_ASCII);

    private static final long PROBE_AFTER_NS = Duration.ofSeconds(2).toNanos();

    private record Step(@Nullable Change change, @Nullable Runnable action, long bytes) {}

    private final Database database;
    private final Scratch scratch;
    private final Executor core;
    private final Consumer<Throwable> onFailure;
    private final LongConsumer onSyncNs;
    private final LongSupplier clockNs;
    private final Queue<Step> steps = new ArrayDeque<>();
    private final Thread writer;
    private long queuedBytes;
    private int syncsQueued;

    /** For the writer alone. */
    private long latestSyncNs;
    /** How much must be queued to wake the writer, if no sync is asked for. */
    private long wakingBytes;

    /** When the writer began what it is doing now. */
    private volatile long busySinceNs = IDLE;

    private volatile long syncedNs;
    private volatile boolean growingLog;
    private volatile boolean stopped;

    /** Takes over the database. {@code onSyncNs} is told how long each synced commit took. */
    public DiskStore(Database database, Executor core, Consumer<Throwable> onFailure, LongConsumer onSyncNs) {
        this(database, core, onFailure, onSyncNs, System::nanoTime);
    }

    DiskStore(
            Database database,
            Executor core,
            Consumer<Throwable> onFailure,
            LongConsumer onSyncNs,
            LongSupplier clockNs) {
        this.clockNs = clockNs;
        this.syncedNs = clockNs.getAsLong();
        this.database = database;
        this.scratch = new Scratch(database.folder());
        this.core = core;
        this.onFailure = onFailure;
        this.onSyncNs = onSyncNs;
        this.writer = Thread.ofPlatform().name("store").daemon().start(this::writeUntilStopped);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        queue(new Step(new Database.Put(key, value), null, OVERHEAD_BYTES + key.length + value.length));
    }

    @Override
    public void append(byte[] key, byte[] value) {
        queue(new Step(new Database.Append(key, value), null, OVERHEAD_BYTES + key.length + value.length));
    }

    @Override
    public void delete(byte[] prefix) {
        queue(new Step(new Database.Delete(prefix), null, OVERHEAD_BYTES + prefix.length));
    }

    @Override
    public void afterSync(Runnable action) {
        queue(new Step(null, action, OVERHEAD_BYTES));
    }

    @Override
    public boolean isStalled() {
        long sinceNs = busySinceNs;
        return sinceNs != IDLE && clockNs.getAsLong() - sinceNs > STALLED.toNanos();
    }

    /** Syncs a write if there has been none for a while, since only a write can show that the disk has stalled. */
    public void probe() {
        if (busySinceNs == IDLE && clockNs.getAsLong() - syncedNs > PROBE_AFTER_NS) {
            put(PROBE_KEY, new byte[0]);
            afterSync(() -> {});
        }
    }

    /**
     * Brings the write-ahead log to its full size, in pauses between writes. Until then, some syncs also wait for the
     * file to grow.
     */
    public synchronized void prepareLog() {
        growingLog = true;
        notifyAll();
    }

    @Override
    public LongBuffer scratch(int words) {
        try {
            return scratch.allocate(words);
        } catch (StoreException e) {
            throw failed(e);
        }
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        try {
            return database.get(key);
        } catch (StoreException e) {
            throw failed(e);
        }
    }

    @Override
    public void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        scanAround(prefix, List.of(), visitor);
    }

    @Override
    public void scanAround(byte[] prefix, List<Gap> gaps, BiConsumer<byte[], byte[]> visitor) {
        try {
            byte[] from = prefix;
            for (Gap gap : gaps) {
                database.scan(from, gap.from(), visitor);
                from = gap.to();
            }
            database.scan(from, Database.end(prefix), visitor);
        } catch (StoreException e) {
            throw failed(e);
        }
    }

    public synchronized long queuedBytes() {
        return queuedBytes;
    }

    /** Drops what is still queued, as a crash would, and closes the database. */
    @Override
    public void close() {
        stopWriting();
        database.close();
    }

    /** The same, but leaves the database open. */
    public void stopWriting() {
        stop();
        try {
            writer.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void queue(Step step) {
        while (queuedBytes > MAX_QUEUED_BYTES && !stopped) {
            await(0);
        }
        if (!stopped) {
            steps.add(step);
            queuedBytes += step.bytes();
            syncsQueued += step.action() == null ? 0 : 1;
            if (queuedBytes >= wakingBytes || isPressing()) {
                notifyAll();
            }
        }
    }

    private boolean isPressing() {
        return syncsQueued > 0 || queuedBytes >= MAX_GROUP_BYTES || stopped;
    }

    /** Empty if the store has stopped, or if there is time to grow the log. */
    private synchronized List<Step> nextGroup() {
        waitForMoreAfterASlowSync();
        lingerUntil(WRITE_AHEAD_BYTES, LINGER_MS);
        lingerUntil(MAX_GROUP_BYTES, WRITE_AHEAD_AFTER_MS);
        wakingBytes = 0;
        while (steps.isEmpty() && !stopped && !growingLog) {
            await(0);
        }
        List<Step> group = new ArrayList<>();
        long bytes = 0;
        while (!stopped && !steps.isEmpty() && bytes < MAX_GROUP_BYTES) {
            group.add(steps.remove());
            bytes += group.getLast().bytes();
            syncsQueued -= group.getLast().action() == null ? 0 : 1;
        }
        queuedBytes -= bytes;
        notifyAll();
        return group;
    }

    /** The next tick asks for its sync just after the last one ends. If it missed this group, it would wait for two. */
    private synchronized void waitForMoreAfterASlowSync() {
        long untilNs =
                System.nanoTime() + (latestSyncNs > SLOW_SYNC_NS ? Math.min(latestSyncNs, STALLED.toNanos()) / 20 : 0);
        latestSyncNs = 0;
        while (untilNs - System.nanoTime() > 0 && !stopped) {
            await(1);
        }
    }

    private synchronized void lingerUntil(long bytes, long mostMs) {
        wakingBytes = bytes;
        if (queuedBytes < bytes && !isPressing()) {
            await(mostMs);
        }
    }

    private void writeUntilStopped() {
        try {
            boolean unsynced = false;
            for (List<Step> group = nextGroup(); !stopped; group = nextGroup()) {
                busySinceNs = clockNs.getAsLong();
                if (group.isEmpty()) {
                    growingLog = database.growLog();
                } else {
                    unsynced = commit(group, unsynced);
                }
                busySinceNs = IDLE;
            }
        } catch (RuntimeException | Error e) {
            failed(e);
        }
    }

    /** Returns whether any write is left unsynced. */
    private boolean commit(List<Step> group, boolean unsynced) {
        List<Change> changes = new ArrayList<>();
        List<Runnable> actions = new ArrayList<>();
        for (Step step : group) {
            if (step.change() != null) {
                changes.add(step.change());
            } else if (step.action() != null) {
                actions.add(step.action());
            }
        }
        if (actions.isEmpty()) {
            database.write(changes, false);
            return true;
        }
        Runnable runActions = () -> actions.forEach(Runnable::run);
        if (unsynced || !changes.isEmpty()) {
            long startNs = clockNs.getAsLong();
            database.write(changes, () -> {
                syncedNs = clockNs.getAsLong();
                onSyncNs.accept(syncedNs - startNs);
                core.execute(runActions);
            });
            latestSyncNs = clockNs.getAsLong() - startNs;
        } else {
            core.execute(runActions);
        }
        return false;
    }

    private <T extends Throwable> T failed(T failure) {
        stop();
        onFailure.accept(failure);
        return failure;
    }

    private synchronized void stop() {
        stopped = true;
        notifyAll();
    }

    /** Waits to be notified, for at most that long unless it is 0. */
    @SuppressWarnings("WaitNotInLoop") // Each caller loops, or may wake early.
    private synchronized void await(long mostMs) {
        try {
            wait(mostMs);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the store", e);
        }
    }
}
