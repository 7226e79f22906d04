package gavel.sim;

import gavel.core.host.Mark;
import gavel.crypto.group.Group;
import gavel.sim.Report.Counts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs a range of seeds on many threads. The seeds that it gets through are always the first of the range. */
public final class Sweep {
    /** The most failures that a summary lists. It counts them all. */
    private static final int LISTED = 100;

    /**
     * What a run of days came to.
     *
     * @param daysBySize by quorum and validators, such as "14 of 21"
     * @param failures the first few verdicts
     */
    public record Summary(
            long firstSeed,
            Counts counts,
            SortedMap<String, Long> daysBySize,
            long shardedDays,
            SortedMap<Mark, Reach> reach,
            long slowestSeed,
            long failed,
            List<String> failures) {}

    /** On how many days honest processes took a path, and how often in all. */
    public record Reach(long days, long times) {
        Reach plus(Reach other) {
            return new Reach(days + other.days, times + other.times);
        }
    }

    private final SortedMap<String, Long> daysBySize = new TreeMap<>();
    private final SortedMap<Mark, Reach> reach = new TreeMap<>();
    private final List<Report> failures = new ArrayList<>();
    private Counts counts = Counts.NONE;
    private long shardedDays;
    private long slowestSeed;
    private long failed;

    private Sweep() {
        for (Mark mark : Mark.values()) {
            reach.put(mark, new Reach(0, 0));
        }
    }

    /**
     * Simulates a range of seeds on several threads.
     *
     * @param goOn asked before each day
     * @param onDay called for one day at a time
     */
    public static Summary run(
            LongFunction<Report> simulate,
            long firstSeed,
            long days,
            int threads,
            BooleanSupplier goOn,
            Consumer<Report> onDay)
            throws InterruptedException {
        Group.warmUp();
        Sweep sweep = new Sweep();
        AtomicLong started = new AtomicLong();
        Callable<Boolean> worker = () -> {
            for (long day; goOn.getAsBoolean() && (day = started.getAndIncrement()) < days; ) {
                sweep.add(simulate.apply(firstSeed + day), onDay);
            }
            return true;
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
                done.get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException("the simulator itself failed", e.getCause());
        }
        return sweep.summary(firstSeed);
    }

    private synchronized void add(Report report, Consumer<Report> onDay) {
        if (report.counts().longestRecoveryMs() >= counts.longestRecoveryMs()) {
            slowestSeed = report.seed();
        }
        counts = counts.plus(report.counts());
        report.marks().forEach((mark, times) -> reach.merge(mark, new Reach(1, times), Reach::plus));
        daysBySize.merge(report.size().quorum() + " of " + report.size().validators(), 1L, Long::sum);
        shardedDays += report.size().shards() > 1 ? 1 : 0;
        if (report.violation().isPresent() && failed++ < LISTED) {
            failures.add(report);
        }
        onDay.accept(report);
    }

    private synchronized Summary summary(long firstSeed) {
        failures.sort(Comparator.comparingLong(Report::seed));
        return new Summary(
                firstSeed,
                counts,
                daysBySize,
                shardedDays,
                reach,
                slowestSeed,
                failed,
                failures.stream().map(Report::verdict).toList());
    }
}
