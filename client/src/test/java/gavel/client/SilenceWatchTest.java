package gavel.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.policy.Redials;
import gavel.client.policy.SilenceWatch;
import gavel.client.policy.SilenceWatch.Rival;
import gavel.client.policy.SilenceWatch.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How soon a dead connection is replaced, and what a live one costs, in simulated time at a round trip of 20 ms. */
class SilenceWatchTest extends OnScriptedCluster {
    private static final long NEVER = 1_000_000_000;

    private ManualTransport time;
    private Redials redials;
    private List<Line> lines;
    private boolean isNearAClose;
    private OptionalLong overdueNs = OptionalLong.empty();
    private int pings;
    private int dials;

    @BeforeEach
    void connect() {
        time = new ManualTransport(servers.cluster, 0, 1);
        redials = new Redials(time);
        lines = Stream.generate(Line::new).limit(14).toList();
        time.runMs(60_000);
    }

    @Test
    void aQuorumsDeadConnectionsAreReplacedWithinTwoSeconds() {
        lines.forEach(line -> line.pongMs = NEVER);
        lines.forEach(line -> line.ask(0, 0));
        time.runMs(1_500);

        assertThat(lines).allMatch(line -> line.replaced);
        assertThat(dials).isEqualTo(lines.size());
    }

    @Test
    void afterOneDeathTheNextDeadConnectionCostsOnlyAHandshake() {
        lines.forEach(line -> line.pongMs = NEVER);
        lines.getFirst().ask(0, 0);
        time.runMs(5_000);
        assertThat(dials).isOne();

        lines.getLast().ask(0, 0);
        time.runMs(250);

        assertThat(lines.getLast().replaced).isTrue();
    }

    @Test
    void aConnectionThatDiesAfterItsNoticeIsReplacedWithinTwoSeconds() {
        Line line = lines.getFirst();
        line.ask(0, 0);
        line.watch.onHeard();
        line.pongMs = NEVER;
        time.runMs(2_000);

        assertThat(line.replaced).isTrue();
    }

    @Test
    void aValidatorThatCouldNotBeDialledIsDialledAgain() {
        Line line = lines.getFirst();
        line.pongMs = NEVER;
        line.reachable = false;
        line.ask(0, 0);
        time.runMs(3_000);
        line.reachable = true;
        time.runMs(1_500);

        assertThat(line.replaced).isTrue();
    }

    @Test
    void idleClientsAndLongPollsSendNothing() {
        Line line = lines.getFirst();
        for (int poll = 0; poll < 100; poll++) {
            line.ask(4_000, 0);
            time.runMs(4_100);
            line.answer();
        }
        time.runMs(600_000);

        assertThat(pings + dials).isZero();
    }

    @Test
    void aValidatorThatIsSlowToAnswerGetsLessThanAPingASecondAndNoHandshake() {
        lines.getFirst().ask(0, 0);
        time.runMs(10_000);

        assertThat(pings).isLessThan(10);
        assertThat(dials).isZero();
    }

    @Test
    void overloadedPortsLoseNoConnectionAndSeeFewHandshakes() {
        for (Line line : lines) {
            line.pongMs = 2_000;
            line.handshakeMs = 2_000;
            line.ask(0, 0);
        }
        time.runMs(60_000);

        assertThat(lines).noneMatch(line -> line.replaced);
        assertThat(dials).isLessThanOrEqualTo(4);
    }

    @Test
    void nearACloseASlowClusterGetsAPingOnEachConnectionOnlyEveryFewSeconds() {
        isNearAClose = true;
        lines.forEach(line -> line.ask(0, 0));
        time.runMs(30_000);

        assertThat(pings).isLessThanOrEqualTo(5 * lines.size());
        assertThat(dials).isZero();
    }

    @Test
    void aSlowLineKeepsItsConnections() {
        Line starved = lines.getFirst();
        starved.pongMs = 6_000;
        starved.crowdedOut = true;
        starved.ask(0, 0);
        for (Line sending : lines.subList(1, 5)) {
            sending.ask(0, 100_000);
            sending.pongMs = 7_000;
        }
        time.runMs(10_000);

        assertThat(dials).isZero();
    }

    @Test
    void aLongRequestOnADeadConnectionGetsNoTimeForItsLength() {
        Line line = lines.getFirst();
        line.pongMs = NEVER;
        line.ask(0, 400_000);
        time.runMs(1_500);

        assertThat(line.replaced).isTrue();
    }

    @Test
    void aTransferThatStallsEveryConnectionGetsOneThatWaitsLongEnough() {
        Line line = new Line();
        for (int replacements = 0; replacements <= 3; replacements++) {
            line.pongMs = 4_000;
            line.ask(0, 0);
            for (int ms = 0; ms < 20_000 && !line.replaced; ms++) {
                time.runMs(1);
            }
            assertThat(line.replaced).isEqualTo(replacements < 3);
            Line next = new Line();
            next.watch.succeed(line.watch);
            line = next;
        }
    }

    private final class Line implements SilenceWatch.Connection, Rival {
        final SilenceWatch watch = new SilenceWatch(time, redials, this);
        final List<Wait> waits = new ArrayList<>();
        long pongMs = 20;
        long handshakeMs = 40;
        boolean reachable = true;
        boolean crowdedOut;
        boolean replaced;

        void ask(long holdMs, int bodyBytes) {
            if (waits.isEmpty()) {
                watch.beforeFirst(bodyBytes);
            }
            waits.add(new Wait(time.monotonicNs(), MILLISECONDS.toNanos(holdMs), bodyBytes));
            watch.onAsked(waits.size() == 1);
        }

        void answer() {
            watch.onHeard();
            waits.clear();
        }

        @Override
        public List<Wait> waits() {
            return waits;
        }

        @Override
        public boolean isCrowdedOut() {
            return crowdedOut;
        }

        @Override
        public boolean isClusterSlow() {
            return isNearAClose && overdueNs.isPresent() && time.monotonicNs() - overdueNs.getAsLong() < 5_000_000_000L;
        }

        @Override
        public void onOverdue() {
            overdueNs = OptionalLong.of(time.monotonicNs());
        }

        @Override
        public long bytesOnTheirWay() {
            return lines.stream()
                    .flatMap(line -> line.waits.stream())
                    .mapToLong(Wait::bodyBytes)
                    .sum();
        }

        @Override
        public boolean mayPing() {
            return true;
        }

        @Override
        public void ping() {
            pings++;
            var _ = time.after(MILLISECONDS.toNanos(pongMs), watch::onHeard);
        }

        @Override
        public CompletableFuture<Rival> dialRival() {
            dials++;
            if (!reachable) {
                return CompletableFuture.failedFuture(new IOException("no route"));
            }
            CompletableFuture<Rival> rival = new CompletableFuture<>();
            var _ = time.after(MILLISECONDS.toNanos(handshakeMs), () -> rival.complete(this));
            return rival;
        }

        @Override
        public void takeOver() {
            replaced = true;
            watch.stop();
            lines.forEach(line -> line.watch.suspect());
        }

        @Override
        public void close() {}
    }
}
