package gavel.node.host;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The one thread that runs the core's events, in the order that they became due. Its queue is bounded by those who feed
 * it: each peer's inbox, the API's admission limit, and the core's own jobs and writes.
 */
public final class CoreThread implements Executor, AutoCloseable {
    /** How long a busy thread holds sent messages, so that more of them share a packet. An idle one holds none. */
    private static final long HOLD_NS = Duration.ofNanos(500_000).toNanos();

    private record Timer(long dueNs, long sequence, Runnable action) {}

    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> firstEvents = new ConcurrentLinkedQueue<>();
    private final Queue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs).thenComparingLong(Timer::sequence));
    /** How many more arrivals will wake the thread. It is 0 or less while the thread is awake. */
    private final AtomicInteger arrivalsToWake = new AtomicInteger();

    private final Thread thread = Thread.ofPlatform().name("core").daemon().unstarted(this::run);
    private final long originNs = System.nanoTime();
    private final Consumer<Throwable> onFailure;
    private Runnable flush = () -> {};
    private long timersMade;
    private int dozeArrivals;
    private long dozeEndNs;
    private volatile boolean stopped;

    /** Whatever an event throws goes to {@code onFailure}, and no event runs after it. */
    public CoreThread(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    /** Starts running events. {@code flush} sends what the events since its last call have queued. */
    public void start(Runnable flush) {
        this.flush = flush;
        thread.start();
    }

    @Override
    public void execute(Runnable event) {
        add(events, event);
    }

    /** Runs an event ahead of those that {@link #execute} has queued. For a few that much else waits for. */
    public void executeFirst(Runnable event) {
        add(firstEvents, event);
    }

    /** Runs an event that a peer or a client has caused. It may wait for others: see {@link #doze}. */
    public void arrive(Runnable event) {
        if (!stopped) {
            events.add(event);
            if (arrivalsToWake.get() > 0 && arrivalsToWake.decrementAndGet() == 0) {
                LockSupport.unpark(thread);
            }
        }
    }

    /**
     * Lets the thread sleep until so many events have {@linkplain #arrive arrived}, for at most that long. Waking it costs
     * more than most events do, and each waking begins with cold caches. Call it from an event.
     */
    public void doze(int arrivals, Duration longest) {
        dozeArrivals = arrivals;
        dozeEndNs = nowNs() + longest.toNanos();
    }

    public void after(Duration delay, Runnable action) {
        if (!delay.isPositive()) {
            execute(action);
        } else if (Thread.currentThread().equals(thread)) {
            timers.add(new Timer(nowNs() + delay.toNanos(), timersMade++, action));
        } else {
            execute(() -> after(delay, action));
        }
    }

    /** Returns at once. The event that is running now is the last. */
    @Override
    public void close() {
        stopped = true;
        LockSupport.unpark(thread);
    }

    private void add(Queue<Runnable> queue, Runnable event) {
        if (!stopped) {
            queue.add(event);
            if (arrivalsToWake.getAndSet(0) > 0) {
                LockSupport.unpark(thread);
            }
        }
    }

    private void run() {
        try {
            long flushedNs = nowNs();
            while (!stopped) {
                long nowNs = nowNs();
                while (!timers.isEmpty() && timers.element().dueNs() <= nowNs) {
                    events.add(timers.remove().action());
                }
                Runnable event = (firstEvents.isEmpty() ? events : firstEvents).poll();
                if (event == null || nowNs - flushedNs > HOLD_NS) {
                    flush.run();
                    flushedNs = nowNs;
                }
                if (event != null) {
                    event.run();
                } else {
                    park();
                    flushedNs = nowNs();
                }
            }
        } catch (Throwable failure) {
            stopped = true;
            onFailure.accept(failure);
        }
    }

    private void park() {
        long nowNs = nowNs();
        long wakeNs = timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueNs();
        boolean dozes = dozeArrivals > 1 && nowNs < dozeEndNs;
        arrivalsToWake.set(dozes ? dozeArrivals : 1);
        if (events.isEmpty() && firstEvents.isEmpty() && !stopped) {
            LockSupport.parkNanos((dozes ? Math.min(wakeNs, dozeEndNs) : wakeNs) - nowNs);
        }
        arrivalsToWake.set(0);
    }

    private long nowNs() {
        return System.nanoTime() - originNs;
    }
}
