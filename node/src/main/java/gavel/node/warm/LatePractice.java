package gavel.node.warm;

import com.sun.management.OperatingSystemMXBean;
import gavel.core.host.Host;
import gavel.node.Seat;
import gavel.node.watch.Monitor;
import gavel.node.watch.Warming;
import gavel.protocol.market.MarketRules;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a process can practise when a close is too near for its {@link WarmUp}. The real bids get their own code
 * compiled, but nothing would run the code of a close until all depends on it. See journal/late-practice.md.
 */
final class LatePractice {
    private static final Logger LOG = LoggerFactory.getLogger(LatePractice.class);

    /** With less time, the compiler would still be working off the practice at the close. */
    private static final Duration NEEDS = Duration.ofSeconds(20);

    /** From then on a large day fills the cores. */
    private static final Duration PEAK = Duration.ofSeconds(6);

    /** A machine with fewer is still compiling the code of the real bids, which a practice would hold up. */
    private static final double FEWEST_IDLE_CORES = 1.25;

    private static final Duration MEASURED_FOR = Duration.ofSeconds(1);

    private final Warming monitor;

    private LatePractice(Warming monitor) {
        this.monitor = monitor;
    }

    /** Returns false at once if there is no time for it, and otherwise true at the peak. */
    static boolean hold(Warming monitor, BiFunction<Seat, Host, Host> wrap, DoubleSupplier idleCores)
            throws InterruptedException {
        if (monitor.closesWithin(NEEDS)) {
            return false;
        }
        try {
            var _ = WarmUp.nicely(() -> new LatePractice(monitor).practise(wrap, idleCores));
        } catch (CancellationException _) {
            // What it has done still helps.
        } catch (ExecutionException e) {
            LOG.warn("the practice of a close failed, so this close will be slower", e);
        }
        while (monitor.closesWithin(Monitor.NEAR_A_CLOSE) && !monitor.closesWithin(PEAK)) {
            Thread.sleep(WarmUp.POLL);
        }
        return true;
    }

    /** How many cores the machine has left idle since the last call. */
    static double idleCores() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return (1 - system.getCpuLoad()) * system.getAvailableProcessors();
    }

    private int practise(BiFunction<Seat, Host, Host> wrap, DoubleSupplier idleCores)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        var _ = idleCores.getAsDouble();
        do {
            Thread.sleep(MEASURED_FOR);
            if (monitor.closesWithin(NEEDS) || !monitor.closesWithin(Monitor.NEAR_A_CLOSE)) {
                return 0;
            }
        } while (idleCores.getAsDouble() < FEWEST_IDLE_CORES || !monitor.mayPractise());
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
