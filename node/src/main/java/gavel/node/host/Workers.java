package gavel.node.host;

import gavel.core.host.Host.Priority;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A thread for each core at each priority. Ordering one queue would not be enough: an urgent job would still wait for a
 * long one to end, and the network and core threads would share the cores equally with it. So the less urgent threads
 * run at a higher niceness, and the kernel takes a core from them in the middle of a job.
 */
public final class Workers implements AutoCloseable {
    private static final long LATELY_NS = TimeUnit.SECONDS.toNanos(2);

    private final Map<Priority, ThreadPoolExecutor> pools = new EnumMap<>(Priority.class);
    private final int count;
    private final SpareCores spare;
    private final CpuTimes lately = cpuTimes();
    private final List<Thread> background = new CopyOnWriteArrayList<>();
    private double cores;

    public Workers(int count) {
        this.count = count;
        this.spare = new SpareCores(cpuTimes(), count);
        this.cores = count;
        for (Priority priority : Priority.values()) {
            ThreadFactory named = Thread.ofPlatform()
                    .name(priority.name().toLowerCase(Locale.ROOT) + "-", 1)
                    .daemon()
                    .factory();
            ThreadFactory niced = loop -> named.newThread(() -> {
                Niceness.raise(niceness(priority));
                if (priority == Priority.BACKGROUND) {
                    background.add(Thread.currentThread());
                }
                loop.run();
            });
            pools.put(
                    priority,
                    new ThreadPoolExecutor(
                            count,
                            count,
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

    /** For one thread. */
    int spare() {
        return spare.jobs(System.nanoTime());
    }

    /** The cores that this process has lately used, and those that it could have. For one thread. */
    double cores() {
        long nowNs = System.nanoTime();
        if (lately.isOlderThan(LATELY_NS, nowNs)) {
            CpuTimes.Use use = lately.measure(nowNs);
            cores = Math.min(count, use.own() + use.idle());
        }
        return cores;
    }

    /** The processor time that work of the lowest priority has taken. */
    long backgroundNs() {
        return background.stream()
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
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

    private static CpuTimes cpuTimes() {
        return new CpuTimes(Path.of("/proc"), CpuTimes::ownNs);
    }

    private ThreadPoolExecutor pool(Priority priority) {
        return Objects.requireNonNull(pools.get(priority));
    }

    private static int niceness(Priority priority) {
        return switch (priority) {
            case URGENT -> Niceness.BIDS;
            case NORMAL -> Niceness.OPENING;
            case BACKGROUND -> Niceness.SPARE_TIME;
        };
    }
}
