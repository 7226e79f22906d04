package gavel.oracle.time;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * Runs the threads of several programs one at a time, on the caller's thread. Time passes only while all of them wait, so a
 * run repeats exactly and no wait costs anything.
 */
public final class Simulation {
    private static final long START_NS =
            TimeUnit.SECONDS.toNanos(Instant.parse("2027-03-01T09:00:00Z").getEpochSecond());
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);
    private static final Duration LONGEST_LOCK = Duration.ofMinutes(1);
    private static final InheritableThreadLocal<Program> CURRENT = new InheritableThreadLocal<>();

    private record Alarm(long atNs, long number, Runnable action) {}

    /** @param task runs a virtual thread until it waits */
    private record Turn(Program program, Runnable task) {}

    final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Turn> ready = new ConcurrentLinkedQueue<>();
    private final NavigableSet<Alarm> alarms =
            new TreeSet<>(Comparator.comparingLong(Alarm::atNs).thenComparingLong(Alarm::number));
    private long nowNs = START_NS;
    private long alarmsSet;

    /** The program whose thread this is. */
    public static Program current() {
        return Objects.requireNonNull(CURRENT.get(), "this thread belongs to no simulation");
    }

    /** The true time. */
    public long nowNs() {
        return nowNs;
    }

    public void pass(Duration time) {
        CompletableFuture<Boolean> passed = new CompletableFuture<>();
        alarms.add(new Alarm(nowNs + time.toNanos(), alarmsSet++, () -> passed.complete(true)));
        run(passed, time);
    }

    /** Runs every program until this is done, and all of them wait. */
    public <T> T await(CompletableFuture<T> work) {
        run(work, LONGEST_WAIT);
        return work.join();
    }

    private void run(CompletableFuture<?> work, Duration most) {
        long endNs = nowNs + most.toNanos();
        while (!ready.isEmpty() || !work.isDone()) {
            if (!ready.isEmpty()) {
                take(ready.remove());
            } else if (alarms.isEmpty() || alarms.first().atNs() > endNs) {
                throw new IllegalStateException("a program still waits after " + most);
            } else {
                nowNs = alarms.first().atNs();
                alarms.removeFirst().action().run();
            }
        }
    }

    /** A thread that meets a lock of the JDK's own threads, such as its cleaner's, keeps its turn. */
    private void take(Turn turn) {
        if (turn.program.stopped) {
            turn.program.missed.add(turn);
            return;
        }
        turn.task.run();
        Thread thread = VirtualThreads.runBy(turn.task);
        long sinceNs = System.nanoTime();
        while (thread.getState() == Thread.State.BLOCKED || thread.getState() == Thread.State.RUNNABLE) {
            if (ready.remove(turn)) {
                turn.task.run();
            } else if (System.nanoTime() - sinceNs > LONGEST_LOCK.toNanos()) {
                throw new IllegalStateException("a thread waits with a lock held: " + List.of(thread.getStackTrace()));
            }
        }
    }

    /** One machine's wall clock and stopwatch. */
    public final class Clocks {
        private long wallAheadNs;
        private long stopwatchAheadNs;
        private long slewNs;

        public Clocks() {
            restart();
        }

        public void restart() {
            stopwatchAheadNs = random.nextLong(Duration.ofDays(30).toNanos()) - nowNs;
        }

        public void move(Duration wall, Duration stopwatch) {
            wallAheadNs += wall.toNanos();
            stopwatchAheadNs += stopwatch.toNanos();
        }

        public void slew(Duration by) {
            move(by, by);
            slewNs += by.toNanos();
        }

        long wallNs() {
            return nowNs + wallAheadNs;
        }

        long slewNs() {
            return slewNs;
        }

        long stopwatchNs() {
            return nowNs + stopwatchAheadNs;
        }
    }

    /** A process. Each task gets a virtual thread, and any virtual thread that it starts belongs to the program too. */
    public final class Program implements Executor, ThreadFactory {
        /** For its choice of validators and pauses, which so does not depend on how much it has sealed. */
        public final SplittableRandom random = new SplittableRandom(1);

        final Clocks clocks;
        private final ThreadFactory threads = VirtualThreads.scheduledBy(task -> ready.add(new Turn(this, task)));
        private final List<Turn> missed = new ArrayList<>();
        private boolean stopped;

        public Program(Clocks clocks) {
            this.clocks = clocks;
        }

        public long slewNs() {
            return clocks.slewNs();
        }

        @Override
        public Thread newThread(Runnable task) {
            return threads.newThread(() -> {
                CURRENT.set(this);
                task.run();
            });
        }

        @Override
        public void execute(Runnable task) {
            newThread(task).start();
        }

        /** Returns what cancels it. */
        public Runnable after(long delayNs, Runnable task) {
            Alarm alarm = new Alarm(nowNs + Math.clamp(delayNs, 0, START_NS), alarmsSet++, newThread(task)::start);
            alarms.add(alarm);
            return () -> alarms.remove(alarm);
        }

        /** None of its threads runs again, unless it is resumed. */
        public void stop() {
            stopped = true;
        }

        public void resume() {
            stopped = false;
            ready.addAll(missed);
            missed.clear();
        }

        Simulation simulation() {
            return Simulation.this;
        }
    }
}
