package gavel.node.warm;

import gavel.core.host.Host;
import gavel.crypto.field.ShortHashes;
import gavel.crypto.group.Group;
import gavel.node.Seat;
import gavel.node.host.Niceness;
import gavel.node.watch.Monitor;
import gavel.node.watch.Warming;
import gavel.node.watch.Warmth;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Ties;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds practice auctions once after a start, because a quiet morning runs too little of the code for the JVM to
 * compile it. It waits until the real validator is ready, and gives way to any real auction that is near its close.
 *
 * <p>The JVM flag -Dgavel.cold=true leaves it out, which saves the practice's processor time. The flag is off because a
 * cold JVM spends far more on each bid. Set it only in tests, or to measure a cold start. See journal/warm-up.md.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** Long enough for the real auction to settle and be read. */
    private static final Duration PUT_OFF = Duration.ofMinutes(15);

    static final Duration POLL = Duration.ofMillis(200);
    private static final Duration VECTORS_WITHIN = Duration.ofSeconds(8);

    /** The optimising compiler takes a method after 5,000 to 15,000 calls, and most run once for each request. */
    private static final int FEWEST_REQUESTS = 6_000;

    private static final int MOST_REQUESTS = 30_000;

    private static final int TAKEOVERS = 4;

    /** One core has the unfinished auction by then. The settled ones take far longer, and no close waits for them. */
    private static final Duration TAKEOVER = Duration.ofSeconds(4);

    /** A machine that has served the fewest requests sooner than this goes on towards the most. */
    private static final Duration SPARE = Duration.ofSeconds(55);

    /** Ends the bidding on a machine that gets nowhere. */
    private static final Duration BACKSTOP = Duration.ofMinutes(3);

    /**
     * The practice has dozens of threads and the compiler may have one, which on one core would get too little of it.
     * The JVM raises its thresholds while methods wait to be compiled, and drops those that have stopped running.
     */
    private static final int NICENESS = 12;

    private static final MarketRules BOOKS = new MarketRules(Ties.EQUAL, Collateral.LIMIT);

    private final Warming monitor;
    private final BiFunction<Seat, Host, Host> wrap;
    private final Thread thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(this::run);

    private WarmUp(Warming monitor, BiFunction<Seat, Host, Host> wrap) {
        this.monitor = monitor;
        this.wrap = wrap;
    }

    /** {@code wrap} gives each practice validator the kind of host that the real one has, for which to compile. */
    public static WarmUp start(Warming monitor, BiFunction<Seat, Host, Host> wrap) {
        WarmUp warmUp = new WarmUp(monitor, wrap);
        if (MemoryLimits.ofThisJvm().holdThePractice() && !Boolean.getBoolean("gavel.cold")) {
            monitor.warmth(Warmth.UNDER_WAY);
            warmUp.thread.start();
        } else {
            LOG.warn("the warm-up is skipped, so the first rush will be slower. It needs {}", Warmth.NEEDS);
        }
        return warmUp;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        boolean practisedLate = false;
        try {
            while (!attempt()) {
                monitor.warmth(Warmth.PUT_OFF);
                LOG.info("the warm-up is put off, because an auction is near its close");
                if (!practisedLate && LatePractice.hold(monitor, wrap, LatePractice::idleCores)) {
                    practisedLate = true;
                    lowerTheCompiler();
                }
                Thread.sleep(PUT_OFF);
            }
            lowerTheCompiler();
            monitor.warmth(Warmth.WARM);
        } catch (InterruptedException _) {
            // The process is stopping.
        } catch (ExecutionException | RuntimeException e) {
            monitor.warmth(Warmth.FAILED);
            LOG.warn("the warm-up failed, so the first rush will be slower", e);
        }
    }

    /** What is still to be compiled can wait for an idle moment. */
    private static void lowerTheCompiler() {
        Niceness.setFor("C2 Compiler", NICENESS);
    }

    /** Returns false if it gave way. */
    private boolean attempt() throws InterruptedException, ExecutionException {
        monitor.warmth(Warmth.UNDER_WAY);
        try {
            awaitReady();
            long startNs = System.nanoTime();
            awaitVectors();
            ShortHashes.warmUp();
            giveWay();
            int requests = nicely(this::practise);
            // What the practice left in the old generation would otherwise be collected during a real auction.
            giveWay();
            System.gc();
            HeapReserve.take(MemoryLimits.ofThisJvm().reserveBytes(), this::giveWay);

            LOG.info(
                    "warmed up with {} practice requests in {} s",
                    requests,
                    Duration.ofNanos(System.nanoTime() - startNs).toSeconds());
            return true;
        } catch (CancellationException _) {
            return false;
        }
    }

    /**
     * Threads inherit their maker's niceness, and cannot lose it. So the practice gets a thread of its own, and a
     * validator must not share a pool with it that makes threads on demand.
     */
    static int nicely(Callable<Integer> work) throws InterruptedException, ExecutionException {
        FutureTask<Integer> practice = new FutureTask<>(() -> {
            Niceness.raise(NICENESS);
            return work.call();
        });
        Thread.ofPlatform().name("practice").daemon().start(practice);
        try {
            return practice.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof CancellationException gaveWay) {
                throw gaveWay;
            }
            throw e;
        } finally {
            practice.cancel(true);
        }
    }

    /** The first closes show the JVM its branches before much is compiled, and the later ones get that code compiled. */
    private int practise() throws IOException, InterruptedException, ExecutionException, TimeoutException {
        long startNs = System.nanoTime();
        try (PracticeCluster cluster = PracticeCluster.start(wrap);
                PracticeMarket market = new PracticeMarket(cluster.cluster(), cluster.exchange(), this::giveWay)) {
            market.enrol();
            market.holdSmall("first", MarketRules.DEFAULT);
            market.holdSmall(
                    "confidential", new MarketRules(Ties.EARLIEST, Collateral.DEPOSIT, Disclosure.CONFIDENTIAL));
            market.tradeWhile(() -> market.acknowledged() < FEWEST_REQUESTS && wantsMore(market, startNs));
            market.holdFull("books", BOOKS);
            market.holdFull("whole", MarketRules.DEFAULT);
            for (int round = 1; wantsMore(market, startNs); round++) {
                if (round == 3) {
                    market.doWithoutTheLast();
                    cluster.nodes().getLast().close();
                }
                market.holdFull("further-" + round, round % 2 == 0 ? MarketRules.DEFAULT : BOOKS);
            }
            if (monitor.isSpare()) {
                practiseTakeovers(cluster, market);
            }
            PracticeClose.repeat(cluster.cluster(), cluster.exchange(), this::giveWay);
            return market.acknowledged();
        }
    }

    /** Each new process fetches the unfinished auction. That throws compiled code away, which the last auction brings back. */
    private void practiseTakeovers(PracticeCluster cluster, PracticeMarket market)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        market.doWithoutTheLast();
        for (int round = 0; round < TAKEOVERS; round++) {
            cluster.replaceTheLast();
            for (long polls = TAKEOVER.dividedBy(POLL);
                    polls > 0 && !cluster.nodes().getLast().health().ready();
                    polls--) {
                giveWay();
                Thread.sleep(POLL);
            }
        }
        market.holdFull("taken-over", MarketRules.DEFAULT);
    }

    private static boolean wantsMore(PracticeMarket market, long startNs) {
        return wantsMore(market.acknowledged(), Duration.ofNanos(System.nanoTime() - startNs));
    }

    static boolean wantsMore(int requests, Duration spent) {
        return requests < MOST_REQUESTS && spent.compareTo(requests < FEWEST_REQUESTS ? BACKSTOP : SPARE) < 0;
    }

    private void awaitReady() throws InterruptedException {
        while (!monitor.mayPractise()) {
            giveWay();
            Thread.sleep(POLL);
        }
    }

    /** Practice before that would compile the arithmetic for longs. Some machines never get vectors. */
    private void awaitVectors() throws InterruptedException {
        for (long polls = VECTORS_WITHIN.dividedBy(POLL); polls > 0 && !Group.usesVectors(); polls--) {
            giveWay();
            Thread.sleep(POLL);
        }
    }

    private void giveWay() {
        if (monitor.closesWithin(Monitor.NEAR_A_CLOSE)) {
            throw new CancellationException();
        }
    }
}
