package gavel.node.host;

import gavel.core.Host.Priority;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A pool of threads for each priority. Ordering one queue would not be enough: an urgent job would still wait for a
 * long one to end, and the network and core threads would share the cores equally with it. So the less urgent threads
 * run at a higher niceness, and the kernel takes a core from them in the middle of a job.
 *
 * <p>Background work gets only half of the cores. Niceness counts for nothing against other sessions' processes, and a
 * thread that wakes on a full machine waits for the end of a time slice, several times in each receipt.
 */
public final class Workers implements AutoCloseable {
    private final Map<Priority, ThreadPoolExecutor> pools = new EnumMap<>(Priority.class);
    private final int count;

    public Workers(int count) {
        this.count = count;
        for (Priority priority : Priority.values()) {
            ThreadFactory named = Thread.ofPlatform()
                    .name(priority.name().toLowerCase(Locale.ROOT) + "-", 1)
                    .daemon()
                    .factory();
            ThreadFactory niced = loop -> named.newThread(() -> {
                Niceness.raise(niceness(priority));
                loop.run();
            });
            int threads = priority.threads(count);
            pools.put(
                    priority,
                    new ThreadPoolExecutor(
                            threads,
                            threads,
                            0,
                            TimeUnit.SECONDS,
                            new LinkedBlockingQueue<>(),
                            niced,
                            new ThreadPoolExecutor.DiscardPolicy()));
        }
    }

    public Executor at(Priority priority) {
        return pool(priority);
    }

    public int waiting(Priority priority) {
        return pool(priority).getQueue().size();
    }

    public int count() {
        return count;
    }

    @Override
    public void close() {
        pools.values().forEach(ThreadPoolExecutor::shutdownNow);
    }

    private ThreadPoolExecutor pool(Priority priority) {
        return Objects.requireNonNull(pools.get(priority));
    }

    /** Not the highest there is: a collection waits for every thread, so none may be starved for long. */
    private static int niceness(Priority priority) {
        return switch (priority) {
            case URGENT -> 0;
            case NORMAL -> 3;
            case BACKGROUND -> 10;
        };
    }
}
