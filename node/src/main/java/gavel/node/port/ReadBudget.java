package gavel.node.port;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.DoubleUnaryOperator;

/**
 * The processor time for all that clients ask besides bids: handshakes, reads and pushes. Each kind of such work has a
 * <i>share</i>. One that wants less than an equal part of the budget never waits, and the others divide the rest, so a flood
 * of one kind delays only that kind. What a new client's bid has to wait for is served first. Safe for any thread.
 */
public final class ReadBudget implements AutoCloseable {
    /** The kernel counts idle time in steps of 10 ms. */
    private static final long PERIOD_NS = Duration.ofMillis(50).toNanos();

    /** What a share can save up, so that a few requests which come together do not wait. */
    private static final long MOST_SAVED_NS = Duration.ofMillis(10).toNanos();

    /** Loading a class or building an index happens once, and must not stop the reads behind it for seconds more. */
    private static final long MOST_OWED_NS = Duration.ofMillis(100).toNanos();

    /** A shorter rest would cost more than it saves. */
    private static final long SHORTEST_REST_NS = Duration.ofMillis(2).toNanos();

    /** The time, and a timer whose actions run one at a time. */
    interface Clock extends AutoCloseable {
        long nowNs();

        /** The calling thread's processor time. */
        long workedNs();

        void after(long delayNs, Runnable action);

        @Override
        void close();
    }

    private final Clock clock;
    private final Tier beforeBids = new Tier();
    private final Tier others = new Tier();
    private volatile DoubleSupplier leastBeforeBids = () -> 0;
    private volatile DoubleUnaryOperator coresAfter = _ -> Double.POSITIVE_INFINITY;
    private double cores = Double.POSITIVE_INFINITY;
    private long dividedNs;
    private boolean dividing;

    ReadBudget() {
        this(new SystemClock());
    }

    ReadBudget(Clock clock) {
        this.clock = clock;
        this.dividedNs = clock.nowNs();
    }

    /**
     * Sets the budget. {@code coresAfter} is told the cores that reads have lately used, and gives what they may use next.
     *
     * @param leastBeforeBids the cores that the work which bids wait for may use, however small the budget
     */
    public void follow(DoubleUnaryOperator coresAfter, DoubleSupplier leastBeforeBids) {
        this.leastBeforeBids = leastBeforeBids;
        this.coresAfter = coresAfter;
    }

    /**
     * Makes a share. A task goes on to {@code threads} once the share is in credit, and is charged its processor time. No
     * thread is blocked meanwhile. Give it a few short tasks at a time, as a {@link FairQueue} does.
     */
    public synchronized Executor pace(Executor threads) {
        return others.add(threads);
    }

    /** The same for a step that a new client's bid waits for. Other reads give way to it, down to half of their budget. */
    public synchronized Executor paceBeforeBids(Executor threads) {
        return beforeBids.add(threads);
    }

    /** The budget when there last were reads, which may be infinite. */
    public synchronized double cores() {
        return cores;
    }

    @Override
    public void close() {
        clock.close();
    }

    private void divideIfDue(long nowNs) {
        if (!dividing && nowNs - dividedNs >= PERIOD_NS) {
            dividing = true;
            clock.after(0, () -> divide(coresAfter.applyAsDouble(coresUsed())));
        }
    }

    private synchronized double coresUsed() {
        return beforeBids.coresUsed() + others.coresUsed();
    }

    private synchronized void divide(double budget) {
        long nowNs = clock.nowNs();
        others.divide(Math.max(budget - beforeBids.coresUsed(), budget / 2), nowNs);
        beforeBids.divide(Math.max(budget, leastBeforeBids.getAsDouble()), nowNs);
        cores = budget;
        dividedNs = nowNs;
        dividing = false;
    }

    /** Shares with equal claims. */
    private final class Tier {
        private final List<Share> shares = new ArrayList<>();
        private double coresPerShare = Double.POSITIVE_INFINITY;

        Share add(Executor threads) {
            shares.add(new Share(this, threads));
            return shares.getLast();
        }

        double coresUsed() {
            return shares.stream().mapToDouble(share -> share.spentNs).sum() / (clock.nowNs() - dividedNs);
        }

        void divide(double budget, long nowNs) {
            double left = budget;
            int hungry = 0;
            int active = 0;
            for (Share share : shares) {
                share.earn(nowNs);
                left -= share.hungry ? 0 : (double) share.spentNs / (nowNs - dividedNs);
                hungry += share.hungry ? 1 : 0;
                active += share.hungry || share.spentNs > 0 ? 1 : 0;
                share.spentNs = 0;
                share.hungry = !share.waiting.isEmpty();
            }
            coresPerShare = Math.max(left / Math.max(1, hungry), budget / Math.max(1, active));
        }
    }

    private final class Share implements Executor {
        private final Tier tier;
        private final Executor threads;
        private final Queue<Runnable> waiting = new ArrayDeque<>();
        private double creditNs = (double) MOST_SAVED_NS;
        private long earnedAtNs = clock.nowNs();

        /** Both are of the present period. */
        private long spentNs;

        private boolean hungry;

        Share(Tier tier, Executor threads) {
            this.tier = tier;
            this.threads = threads;
        }

        @Override
        public void execute(Runnable task) {
            if (!mustWait(task)) {
                threads.execute(() -> {
                    long beforeNs = clock.workedNs();
                    try {
                        task.run();
                    } finally {
                        charge(clock.workedNs() - beforeNs);
                    }
                });
            }
        }

        private boolean mustWait(Runnable task) {
            synchronized (ReadBudget.this) {
                long nowNs = clock.nowNs();
                divideIfDue(nowNs);
                earn(nowNs);
                if (creditNs >= 0) {
                    return false;
                }
                if (waiting.isEmpty()) {
                    clock.after(
                            Math.clamp((long) (-creditNs / tier.coresPerShare), SHORTEST_REST_NS, PERIOD_NS),
                            this::wake);
                }
                hungry = true;
                return waiting.add(task);
            }
        }

        private void wake() {
            List<Runnable> woken;
            synchronized (ReadBudget.this) {
                woken = List.copyOf(waiting);
                waiting.clear();
            }
            woken.forEach(this::execute);
        }

        private void charge(long workNs) {
            synchronized (ReadBudget.this) {
                spentNs += workNs;
                creditNs = Math.max(creditNs - (double) workNs, (double) -MOST_OWED_NS);
            }
        }

        private void earn(long nowNs) {
            if (nowNs != earnedAtNs) {
                creditNs =
                        Math.min(creditNs + tier.coresPerShare * (double) (nowNs - earnedAtNs), (double) MOST_SAVED_NS);
                earnedAtNs = nowNs;
            }
        }
    }

    private static final class SystemClock implements Clock {
        private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

        private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("api-budget").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

        SystemClock() {
            // A thread inherits the niceness of the one that starts it.
            timer.prestartAllCoreThreads();
        }

        @Override
        public long nowNs() {
            return System.nanoTime();
        }

        @Override
        public long workedNs() {
            return THREADS.getCurrentThreadCpuTime();
        }

        @Override
        public void after(long delayNs, Runnable action) {
            var _ = timer.schedule(action, delayNs, TimeUnit.NANOSECONDS);
        }

        @Override
        public void close() {
            timer.shutdownNow();
        }
    }
}
