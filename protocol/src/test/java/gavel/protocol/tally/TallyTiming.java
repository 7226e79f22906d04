package gavel.protocol.tally;

import gavel.protocol.lane.CheckedBatch;
import gavel.protocol.tally.MadeUpDay.Entry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gives one thread's processor time for each step in the tally of a standard day. The first round is that of a validator
 * that has had no time to warm up, which is why this is not a JMH benchmark.
 */
public final class TallyTiming {
    private static final int BIDS = 1_500_000;
    private static final int ACCOUNTS = 40_000;
    private static final int LOTS = 2_000;
    private static final int PARTS = 48;

    private static final int BATCHES_PER_JOB = 200;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private TallyTiming() {}

    public static void main(String[] args) {
        SplittableRandom random = new SplittableRandom();
        MadeUpDay day = new MadeUpDay(
                1, LOTS, LongStream.generate(() -> 1L << 40).limit(ACCOUNTS).toArray());
        MadeUpDay.Shard cut =
                day.cut(0, Stream.generate(() -> bid(random)).limit(BIDS).toList(), 21, 18, random, _ -> {});
        // Each lane runs behind by a time of its own, of up to a few jobs.
        List<List<CheckedBatch>> arriving = cut.batches().stream()
                .sorted(Comparator.comparingLong(checked -> checked.batch().stampNs()
                        + 15L * checked.batch().header().lane().owner()))
                .gather(Gatherers.windowFixed(BATCHES_PER_JOB))
                .toList();
        System.gc();
        for (int round = 1; round <= 3; round++) {
            System.out.print("round " + round + ", in ms:");
            Register register = new Register(LOTS, random.nextLong());
            timed("register", () -> arriving.stream().map(register::add).toList());
            Standings standings = timed("| standings", () -> Standings.of(register, day.auction, 0));
            Paging paging = timed("names", () -> new Paging(standings));
            List<HashedPages> pages = timed("pages", () -> inParts(part -> paging.hash(part, PARTS)));
            List<OpenedPages> opened =
                    timed("| amounts", () -> inParts(part -> pages.get(part).open(cut.amounts()::get)));
            Revealed revealed = timed("tally", () -> new Revealed(day.auction.id(), opened));
            timed(
                    "result",
                    () -> Result.merge(day.auction.listing(), new long[LOTS], List.of(revealed.tally()))
                            .summary()
                            .statement());
            long bytes = timed(
                    "| for the store",
                    () -> IntStream.range(0, revealed.leaves())
                            .mapToObj(revealed.encoder())
                            .mapToLong(page -> page.length)
                            .sum());
            System.out.println(" (" + (bytes >> 20) + " MiB)");
        }
    }

    /** A tenth of the bids go to the busiest lot, and a twentieth come from the busiest account. */
    private static Entry bid(RandomGenerator random) {
        int account = random.nextInt(20) == 0 ? 0 : random.nextInt(ACCOUNTS);
        int lot = random.nextInt(10) == 0 ? 0 : random.nextInt(LOTS);
        return new Entry(
                account,
                lot,
                100_000,
                random.nextInt(1000) * 100L,
                Optional.empty(),
                0,
                false,
                true,
                MadeUpDay.slot(random));
    }

    private static <T> List<T> inParts(IntFunction<T> job) {
        return IntStream.range(0, PARTS).mapToObj(job).toList();
    }

    private static <T> T timed(String step, Supplier<T> work) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        T value = work.get();
        System.out.print(" " + step + " " + (THREADS.getCurrentThreadCpuTime() - startNs) / 1_000_000);
        return value;
    }
}
