package gavel.node.warm;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.client.Network;
import gavel.client.clock.Times;
import gavel.core.host.Peer;
import gavel.node.Node;
import gavel.node.watch.Probe;
import gavel.node.watch.Warmth;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Ties;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class WarmUpTest {
    private static final Peer FIRST = new Peer(1, 0);

    @Test
    void aPracticeAuctionRunsToItsResult() throws Exception {
        try (PracticeCluster cluster = PracticeCluster.start((_, host) -> host);
                PracticeMarket market = new PracticeMarket(cluster.cluster(), cluster.exchange(), () -> {})) {
            market.enrol();

            assertThat(market.holdFull("first", MarketRules.DEFAULT).lots()).hasSize(2_000);
        }
    }

    @Test
    void anAuctionThatClosedBeforeItsFirstBidIsHeldAgain() throws Exception {
        AtomicBoolean stalls = new AtomicBoolean();
        try (PracticeCluster cluster = PracticeCluster.start((_, host) -> host);
                Network network = new Network(cluster.cluster());
                PracticeMarket market = new PracticeMarket(cluster.cluster(), cluster.exchange(), () -> {
                    if (stalls.get()
                            && !network.client().reader().auctions().join().isEmpty()) {
                        stalls.set(false);
                        new CompletableFuture<>()
                                .completeOnTimeout(0, 3, TimeUnit.SECONDS)
                                .join();
                    }
                })) {
            market.enrol();
            stalls.set(true);

            assertThat(market.holdSmall("late", MarketRules.DEFAULT).lots())
                    .anyMatch(lot -> lot.winner().isPresent());
        }
    }

    @Test
    void booksOfMegawattsAreClearedWithAValidatorGone() throws Exception {
        try (PracticeCluster cluster = PracticeCluster.start((_, host) -> host);
                PracticeMarket market = new PracticeMarket(cluster.cluster(), cluster.exchange(), () -> {})) {
            market.enrol();
            market.doWithoutTheLast();
            cluster.nodes().getLast().close();

            assertThat(market.holdSmall("books", new MarketRules(Ties.EQUAL, Collateral.LIMIT))
                            .lots())
                    .anyMatch(lot -> lot.cleared().filter(it -> it.soldMw() > 0).isPresent());
        }
    }

    @Test
    void eachProcessThatTakesTheLastOneOverFetchesItsBids() throws Exception {
        try (PracticeCluster cluster = PracticeCluster.start((_, host) -> host);
                PracticeMarket market = new PracticeMarket(cluster.cluster(), cluster.exchange(), () -> {})) {
            market.enrol();
            market.tradeWhile(() -> market.acknowledged() < 20);

            for (int round = 0; round < 2; round++) {
                cluster.replaceTheLast();
                while (!cluster.nodes().getLast().health().ready()) {
                    Thread.sleep(20);
                }
                assertThat(cluster.nodes().getLast().health().logHeight()).isGreaterThanOrEqualTo(3);
            }
        }
    }

    @Test
    void tradingGoesOnUntilItsWorkIsDone() throws Exception {
        try (PracticeCluster cluster = PracticeCluster.start((_, host) -> host);
                PracticeMarket market = new PracticeMarket(cluster.cluster(), cluster.exchange(), () -> {})) {
            market.enrol();
            market.tradeWhile(() -> market.acknowledged() < 600);

            assertThat(market.acknowledged()).isGreaterThanOrEqualTo(600);
            assertThat(market.entriesRead()).isPositive();
        }
    }

    @Test
    void aSlowMachineTakesLongerAndAFastOneDoesMore() {
        assertThat(WarmUp.wantsMore(2_000, Duration.ofSeconds(100))).isTrue();
        assertThat(WarmUp.wantsMore(8_000, Duration.ofSeconds(100))).isFalse();
        assertThat(WarmUp.wantsMore(8_000, Duration.ofSeconds(10))).isTrue();
        assertThat(WarmUp.wantsMore(30_000, Duration.ofSeconds(10))).isFalse();
        assertThat(WarmUp.wantsMore(0, Duration.ofMinutes(5))).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "the warm-up shares the cores with an auction until 5 minutes before its close",
            withExceptions = AssertionError.class)
    void itLeavesTheCoresToAnAuctionThatIsOpen() throws Exception {
        try (PracticeCluster real = PracticeCluster.start((_, host) -> host);
                Network network = new Network(real.cluster())) {
            Listing open = new Listing(
                    "open", Times.nowNs() + Duration.ofHours(1).toNanos(), List.of(Listing.Lot.named("lot")));
            network.client()
                    .exchange(real.exchange())
                    .list(open, List.of(Money.ZERO))
                    .join();
            Node first = real.nodes().getFirst();
            await("it has the listing", () -> first.health().logHeight() > 0);

            CompletableFuture<Boolean> practises = new CompletableFuture<>();
            first.warmUp((_, host) -> {
                practises.complete(true);
                return host;
            });
            await("it has decided", () -> practises.isDone() || first.health().warmth() == Warmth.PUT_OFF);
            assertThat(practises).isNotDone();
        }
    }

    @Test
    void itGivesWayToAnAuctionThatIsNearItsClose() throws Exception {
        try (PracticeCluster real = PracticeCluster.start((_, host) -> host);
                Network network = new Network(real.cluster())) {
            AtomicInteger practising = new AtomicInteger();
            real.nodes().getFirst().warmUp((_, host) -> {
                practising.incrementAndGet();
                return host;
            });
            await("the practice starts", () -> practising.get() > 0);
            assertThat(Probe.isWarming(real.cluster(), FIRST)).isTrue();

            Listing soon = new Listing(
                    "soon", Times.nowNs() + Duration.ofMinutes(4).toNanos(), List.of(Listing.Lot.named("lot")));
            network.client()
                    .exchange(real.exchange())
                    .list(soon, List.of(Money.ZERO))
                    .join();

            await("the warm-up stops", () -> !Probe.isWarming(real.cluster(), FIRST));
            assertThat(real.nodes().getFirst().health().warmth()).isEqualTo(Warmth.PUT_OFF);
            // One that had finished would have ended its thread.
            await(
                    "it waits to try again",
                    () -> Thread.getAllStackTraces().keySet().stream()
                            .anyMatch(thread -> thread.getName().equals("warm-up")
                                    && thread.getState() == Thread.State.TIMED_WAITING));
        }
    }
}
