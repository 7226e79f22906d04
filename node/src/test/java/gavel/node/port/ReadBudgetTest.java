package gavel.node.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** Each kind of work has a thread of its own, in simulated time. */
class ReadBudgetTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1_000 * MS;

    private record Event(long atNs, long number, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNs).thenComparingLong(Event::number));
    private long nowNs;
    private long workedNs;
    private long made;
    private double cores = 0.5;
    private double toldUsed;

    private final ReadBudget budget = new ReadBudget(new ReadBudget.Clock() {
        @Override
        public long nowNs() {
            return nowNs;
        }

        @Override
        public long workedNs() {
            return workedNs;
        }

        @Override
        public void after(long delayNs, Runnable action) {
            later(delayNs, action);
        }

        @Override
        public void close() {}
    });

    /** Asks for a task again once the last has ended, and a pause after it. */
    private final class Kind {
        final Executor share;
        final List<Long> waitsNs = new ArrayList<>();
        final long taskNs;
        final long pauseNs;

        Kind(long taskNs, long pauseNs) {
            this(budget.pace(Runnable::run), taskNs, pauseNs);
        }

        Kind(Executor share, long taskNs, long pauseNs) {
            this.share = share;
            this.taskNs = taskNs;
            this.pauseNs = pauseNs;
            ask();
        }

        void ask() {
            long askedNs = nowNs;
            share.execute(() -> {
                workedNs += taskNs;
                waitsNs.add(nowNs - askedNs);
                later(taskNs + pauseNs, this::ask);
            });
        }

        double coresInTenSeconds() {
            return waitsNs.size() * taskNs / (10.0 * SECOND);
        }
    }

    ReadBudgetTest() {
        budget.follow(
                used -> {
                    toldUsed = used;
                    return cores;
                },
                () -> 0.5);
    }

    @Test
    void aFloodGetsTheWholeBudgetAndNoMore() {
        Kind flood = new Kind(MS / 2, 0);
        runTenSeconds(flood);

        assertThat(flood.coresInTenSeconds()).isCloseTo(0.5, within(0.02));
        assertThat(toldUsed).isCloseTo(0.5, within(0.05));
    }

    @Test
    void floodsShareItEquallyWhateverTheirTasksCost() {
        Kind small = new Kind(MS / 2, 0);
        Kind large = new Kind(40 * MS, 0);
        runTenSeconds(small, large);

        assertThat(small.coresInTenSeconds()).isCloseTo(0.25, within(0.04));
        assertThat(large.coresInTenSeconds()).isCloseTo(0.25, within(0.04));
    }

    @Test
    void aKindThatWantsLittleNeverWaitsBesideFloods() {
        Kind handshakes = new Kind(2 * MS, 18 * MS);
        Kind one = new Kind(MS, 0);
        Kind other = new Kind(MS, 0);
        runTenSeconds(handshakes, one, other);

        assertThat(handshakes.waitsNs).hasSize(500).containsOnly(0L);
        assertThat(one.coresInTenSeconds() + other.coresInTenSeconds()).isCloseTo(0.4, within(0.03));
    }

    @Test
    void whatBidsWaitForIsNotHeldToAnEqualPartOfASmallBudget() {
        cores = 0.25;
        Kind handshakes = new Kind(budget.paceBeforeBids(Runnable::run), MS, 3 * MS);
        Kind one = new Kind(MS, 0);
        Kind other = new Kind(MS, 0);
        runTenSeconds(handshakes, one, other);

        assertThat(handshakes.waitsNs).hasSize(2_500).containsOnly(0L);
        assertThat(one.coresInTenSeconds() + other.coresInTenSeconds()).isCloseTo(0.125, within(0.02));
    }

    @Test
    void aFloodOfHandshakesIsBoundedTooAndStopsNoRead() {
        cores = 0.25;
        Kind handshakes = new Kind(budget.paceBeforeBids(Runnable::run), MS, 0);
        Kind reads = new Kind(MS, 0);
        runTenSeconds(handshakes, reads);

        assertThat(handshakes.coresInTenSeconds()).isCloseTo(0.5, within(0.02));
        assertThat(reads.coresInTenSeconds()).isCloseTo(0.125, within(0.02));
    }

    @Test
    void nothingWaitsOnceTheLimitIsLifted() {
        Kind flood = new Kind(MS, 0);
        runTenSeconds(flood);
        cores = Double.POSITIVE_INFINITY;
        runTenSeconds(flood);

        assertThat(flood.waitsNs).hasSize(10_000).containsOnly(0L);
    }

    @Test
    void oneLongTaskDoesNotStopItsKindForSeconds() {
        Kind slow = new Kind(2 * SECOND, 0);
        runTenSeconds(slow);

        assertThat(slow.waitsNs).isNotEmpty().allMatch(waitNs -> waitNs < 300 * MS);
    }

    /** After a second in which the budget settles. */
    private void runTenSeconds(Kind... kinds) {
        runFor(SECOND);
        List.of(kinds).forEach(kind -> kind.waitsNs.clear());
        runFor(10 * SECOND);
    }

    private void runFor(long spanNs) {
        long endNs = nowNs + spanNs;
        while (events.element().atNs() <= endNs) {
            nowNs = events.element().atNs();
            events.remove().action().run();
        }
        nowNs = endNs;
    }

    private void later(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, made++, action));
    }
}
