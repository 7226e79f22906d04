package gavel.client.trader;

import gavel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread of one process at a time add to a folder's outboxes. A paused process keeps its lock, so the holder shows that
 * it runs by writing a <i>pulse</i> into the file. When that stops the others go on without the lock, as another machine would.
 */
final class FolderLock {
    private static final long PULSE_MS = 100;
    private static final Duration PAUSED_AFTER = Duration.ofSeconds(2);
    private static final Duration RETRY = Duration.ofMillis(1);

    private static final ScheduledExecutorService PULSES = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("gavel-folder-lock").daemon().factory());

    /** The files of the locks that this process holds. One timer serves them all, since waking its thread costs more than a lock. */
    private static final Set<FileChannel> HELD = ConcurrentHashMap.newKeySet();

    private static final AtomicBoolean IS_PULSING = new AtomicBoolean();

    /** A file lock belongs to the whole process, so all its threads that use a folder must share one of these. */
    private static final Map<Path, Shared> BY_FOLDER = new ConcurrentHashMap<>();

    private static final class Shared {
        /** The last pulse of a holder that was found paused, so that it is waited for only once. */
        OptionalLong paused = OptionalLong.empty();
    }

    private final Path folder;
    private volatile @Nullable Shared known;

    FolderLock(Path folder) {
        this.folder = folder;
    }

    void hold(Runnable work) {
        Shared shared = shared();
        synchronized (shared) {
            hold(shared, work);
        }
    }

    private Shared shared() {
        try {
            DurableFiles.createFolder(folder);
            Shared shared = known;
            if (shared == null) {
                shared = BY_FOLDER.computeIfAbsent(folder.toRealPath(), _ -> new Shared());
                known = shared;
            }
            return shared;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void hold(Shared shared, Runnable work) {
        boolean hasBegun = false;
        try (FileChannel file = FileChannel.open(
                folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            boolean isTaken = take(shared, file);
            hasBegun = true;
            if (!isTaken) {
                work.run();
                return;
            }
            pulse(file);
            HELD.add(file);
            try {
                pulseSoon();
                work.run();
            } finally {
                HELD.remove(file);
            }
        } catch (IOException e) {
            // Later only the closing can fail, which undoes none of the work.
            if (!hasBegun) {
                throw Journal.nothingSent(folder.resolve("lock"), new UncheckedIOException(e));
            }
        }
    }

    private static void pulseSoon() {
        if (!IS_PULSING.getAndSet(true)) {
            var _ = PULSES.schedule(FolderLock::pulseAll, PULSE_MS, TimeUnit.MILLISECONDS);
        }
    }

    private static void pulseAll() {
        IS_PULSING.set(false);
        for (FileChannel file : HELD) {
            pulseSoon();
            pulse(file);
        }
    }

    /** It polls, because the kernel takes two processes whose threads wait for each other's folders for a deadlock. */
    private static boolean take(Shared shared, FileChannel file) throws IOException {
        OptionalLong last = OptionalLong.empty();
        long lastNs = System.nanoTime();
        while (file.tryLock() == null) {
            ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
            file.read(bytes, 0);
            OptionalLong pulse = OptionalLong.of(bytes.getLong(0));
            long nowNs = System.nanoTime();
            if (!pulse.equals(last)) {
                last = pulse;
                lastNs = nowNs;
            }
            if (pulse.equals(shared.paused) || nowNs - lastNs > PAUSED_AFTER.toNanos()) {
                shared.paused = pulse;
                return false;
            }
            LockSupport.parkNanos(RETRY.toNanos());
        }
        return true;
    }

    private static void pulse(FileChannel file) {
        try {
            file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, System.nanoTime()), 0);
        } catch (IOException _) {
            // The work has ended, or the disk takes nothing, which the outbox then reports.
        }
    }
}
