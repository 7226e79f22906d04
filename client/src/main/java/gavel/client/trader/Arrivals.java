package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a folder's instructions, whichever process gives them, and knows which are under way. The counter is a file's length, so
 * a process that is paused can neither hold it up nor set it back. An instruction under way has its byte locked, and the system
 * frees that if the process dies. Thread-safe.
 */
final class Arrivals {
    /** A file's locks belong to the whole process, so all its threads that use a folder must share one of these. */
    private static final Map<Path, Arrivals> BY_FILE = new ConcurrentHashMap<>();

    private final Path path;
    private final Map<Long, FileLock> locks = new HashMap<>();

    /** This process's that are under way, unless one has already waited for them in vain. */
    private final NavigableMap<Long, Arrival> own = new TreeMap<>();

    /** The same of other processes, as the start and end of each run of numbers that may have one. */
    private final NavigableMap<Long, Long> others = new TreeMap<>();

    /** It is open only while there are locks. Unlike a channel, it outlives the interruption of a caller. */
    private @Nullable RandomAccessFile file;

    private long next;

    private Arrivals(Path path) {
        this.path = path;
    }

    /** If the folder cannot be written, the instruction fails only once it has something to store. */
    static Arrival add(Path folder, Supplier<Moment> given, Duration heldUp) {
        Path path = folder.resolve("counter");
        try {
            DurableFiles.createFolder(folder);
            return BY_FILE.computeIfAbsent(folder.toRealPath().resolve(path.getFileName()), Arrivals::new)
                    .add(given, heldUp);
        } catch (IOException e) {
            return Arrival.unnumbered(given.get(), Journal.nothingSent(path, new UncheckedIOException(e)));
        } catch (UncheckedIOException e) {
            return Arrival.unnumbered(given.get(), Journal.nothingSent(path, e));
        }
    }

    private synchronized Arrival add(Supplier<Moment> given, Duration heldUp) throws IOException {
        RandomAccessFile counter = file == null ? new RandomAccessFile(path.toFile(), "rw") : file;
        file = counter;
        try {
            long number = take(counter);
            if (number > next) {
                others.put(next, number);
            } else if (number < next) {
                others.clear();
            }
            next = number + 1;
            Arrival arrival = new Arrival(Optional.of(this), number, given.get(), heldUp, null);
            own.put(number, arrival);
            forgetEnded(number);
            return arrival;
        } finally {
            closeIfIdle();
        }
    }

    private long take(RandomAccessFile counter) throws IOException {
        for (long number = counter.length(); ; number = Math.max(number + 1, counter.length())) {
            FileLock lock = counter.getChannel().tryLock(number, 1, false);
            if (lock != null && counter.length() <= number) {
                counter.seek(number);
                counter.write(0);
                locks.put(number, lock);
                return number;
            } else if (lock != null) {
                lock.release();
            }
        }
    }

    /** How many numbers the folder has given. */
    long count() {
        try {
            return Files.size(path);
        } catch (IOException e) {
            throw Journal.nothingSent(path, new UncheckedIOException(e));
        }
    }

    /** The last such instruction that this process has under way between the two numbers. */
    synchronized Optional<Arrival> lastOwn(long after, long before, Predicate<Arrival> such) {
        for (Arrival other : own.subMap(after, false, before, false).reversed().values()) {
            if (such.test(other)) {
                return Optional.of(other);
            }
        }
        return Optional.empty();
    }

    /** Whether another process has an earlier one under way. */
    synchronized boolean hasOthers(long before) {
        forgetEnded(before);
        return !others.headMap(before).isEmpty();
    }

    /** Nothing in this process waits again for such earlier instructions, or for those of other processes. */
    synchronized void pass(long before, Predicate<Arrival> such) {
        own.headMap(before).values().removeIf(such);
        others.headMap(before).clear();
    }

    synchronized void remove(long number) {
        own.remove(number);
        try (FileLock _ = locks.remove(number)) {
            // It is released here.
        } catch (IOException _) {
            // Closing the file frees it too.
        }
        closeIfIdle();
    }

    private void forgetEnded(long before) {
        others.headMap(before).entrySet().removeIf(run -> hasEnded(run.getKey(), run.getValue()));
    }

    private boolean hasEnded(long from, long to) {
        try (FileLock free = file == null ? null : file.getChannel().tryLock(from, to - from, true)) {
            return free != null;
        } catch (IOException _) {
            return true;
        }
    }

    private void closeIfIdle() {
        if (locks.isEmpty()) {
            try (RandomAccessFile _ = file) {
                file = null;
            } catch (IOException _) {
                // The numbers have been written.
            }
        }
    }
}
