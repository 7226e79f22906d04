package gavel.node.warm;

import gavel.core.host.Host;
import gavel.node.Seat;
import gavel.node.watch.Monitor;
import gavel.node.watch.Warming;
import gavel.protocol.market.MarketRules;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;

/**
 * What a process can practise when a close is too near for its {@link WarmUp}. The real bids get their own code
 * compiled, but nothing would run the code of a close until all depends on it. See journal/late-practice.md.
 */
final class LatePractice {
    /** With less time, the compiler would still be working off the practice at the close. */
    private static final Duration NEEDS = Duration.ofSeconds(20);

    /** From then on a large day fills the cores. */
    private static final Duration PEAK = Duration.ofSeconds(6);

    /** The compiler takes one of them, and the real bids need two. */
    private static final int FEWEST_CORES = 4;

    private final Warming monitor;

    private LatePractice(Warming monitor) {
        this.monitor = monitor;
    }

    /** Returns whether there was time and room for it, and then only at the peak. */
    static boolean hold(Warming monitor, BiFunction<Seat, Host, Host> wrap, int cores)
            throws InterruptedException, ExecutionException {
        while (!monitor.mayPractise() && !monitor.closesWithin(NEEDS)) {
            Thread.sleep(WarmUp.POLL);
        }
        if (cores < FEWEST_CORES || monitor.closesWithin(NEEDS)) {
            return false;
        }
        try {
            var _ = WarmUp.nicely(() -> new LatePractice(monitor).practise(wrap));
        } catch (CancellationException _) {
            // What it has done still helps.
        }
        while (monitor.closesWithin(Monitor.NEAR_A_CLOSE) && !monitor.closesWithin(PEAK)) {
            Thread.sleep(WarmUp.POLL);
        }
        return true;
    }

    private int practise(BiFunction<Seat, Host, Host> wrap)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        giveWay();
        try (PracticeCluster cluster = PracticeCluster.start(wrap);
                PracticeMarket market = new PracticeMarket(cluster.cluster(), cluster.exchange(), this::giveWay)) {
            market.enrol();
            market.holdSmall("first", MarketRules.DEFAULT);
            PracticeClose.repeat(cluster.cluster(), cluster.exchange(), this::giveWay);
            market.holdFull("whole", MarketRules.DEFAULT);
            return market.acknowledged();
        }
    }

    /** The real auction shares the heap. */
    private void giveWay() {
        Runtime jvm = Runtime.getRuntime();
        if (monitor.closesWithin(PEAK) || jvm.totalMemory() - jvm.freeMemory() > jvm.maxMemory() / 2) {
            throw new CancellationException();
        }
    }
}
