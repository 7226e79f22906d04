package gavel.sim;

import static gavel.sim.SimulatedClient.Job.HANDSHAKE;
import static gavel.sim.SimulatedClient.Job.REQUEST;
import static gavel.sim.world.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.api.Outlook;
import gavel.sim.world.Machine;
import gavel.sim.world.Weather;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's policy against real validators. Every time here is simulated, and so the same on any machine. */
@OnAllCores
class ClientPolicyTest {
    private static final long END_MS = -400;

    @Test
    void sevenThatVanishCostOneOrTwoShortWaits() {
        Rush rush =
                run(-2_500, it -> it.at(-1_500, () -> it.machines.subList(0, 7).forEach(Machine::pause)));

        assertThat(rush.forEachBid(REQUEST, -2_500, -1_700)).as("while calm").isLessThan(1.05);
        assertThat(rush.waitMs(1, -2_500, END_MS)).isLessThanOrEqualTo(350);
        assertThat(rush.forEachBid(HANDSHAKE, -2_500, END_MS)).isLessThan(0.1);
    }

    /** Each has one connection, and its next handshakes may be with the others that have vanished. */
    @Test
    void sevenThatVanishCostColdCommandsNoTimelyBid() {
        Rush rush = new Rush(1);
        rush.sendFromColdCommands(300);
        rush.at(-3_000, () -> rush.machines.subList(0, 7).forEach(Machine::pause));
        rush.run(-3_600);

        assertThat(rush.earliestMissMs()).isLessThan(1_000);
    }

    /** Without standbys the longest wait is over 200 ms. */
    @Test
    void aValidatorThatStallsCostsItsBidsAboutTwoTicks() {
        Rush rush = run(-2_000, it -> it.stallOneEvery(300, -2_000));

        assertThat(rush.waitMs(1, -2_000, END_MS)).isLessThan(130);
        assertThat(rush.entriesForEachBid()).isLessThan(1.02);
    }

    /** Every tick then waits for those two, whose even share of the bids would take all their time. */
    @Test
    void twoStarvedSurvivorsLoseTheirClientsAndCostNoBid() {
        Rush rush = runPastTheClose(1, -4_500, it -> {
            it.at(-4_500, () -> it.starve(it.machines.subList(7, 9), 18_000));
            it.at(-2_000, () -> it.machines.subList(0, 7).forEach(Machine::pause));
        });

        assertThat(rush.waitMs(1, -2_000, END_MS)).isLessThan(1_000);
        assertThat(rush.waitMs(0.99, -2_000, END_MS)).isLessThan(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void sixThatSitOnBidsHoldNoneForLong(int notices) {
        Rush rush = run(-2_000, it -> it.machines.subList(0, 6).forEach(liar -> it.sitters.put(liar, notices)));

        assertThat(rush.waitMs(0.999, -2_000, END_MS)).isBetween(200L, 400L);
    }

    /** They name all the others as laggards too. A second is the most that any word buys, and less near the close. */
    @Test
    void sixThatSitOnBidsAndTellOfALongWaitCostNoBid() {
        Rush rush = runPastTheClose(1, -2_500, it -> {
            it.machines.subList(0, 6).forEach(liar -> it.sitters.put(liar, 3));
            it.sittersOutlook = new Outlook(Integer.MAX_VALUE, -1 << 6);
        });

        assertThat(rush.waitMs(1, -2_500, END_MS)).isBetween(1_000L, 1_200L);
    }

    @Test
    void idleClientsWhoseConnectionsWereAllForgottenDialAfterOneWait() {
        Rush rush = run(-1_500, it -> it.at(-1_600, () -> it.clients.forEach(SimulatedClient::forgetConnections)));

        assertThat(rush.waitMs(1, -1_500, END_MS)).isBetween(150L, 250L);
    }

    @Test
    void keepingAliveReplacesConnectionsThatWereForgottenEarlier() {
        Rush rush = run(-1_500, it -> it.at(-90_000, () -> it.clients.forEach(SimulatedClient::forgetConnections)));

        assertThat(rush.waitMs(0.99, -1_500, END_MS)).isLessThan(130);
        assertThat(rush.forEachBid(HANDSHAKE, -1_500, END_MS)).isLessThan(0.01);
    }

    /** The ports are a quarter busy, so four requests for each bid would keep them behind for good. */
    @Test
    void theLoadDoesNotFeedOnAStallOfEveryPort() {
        Rush rush = run(
                -5_000,
                it -> it.at(-4_000, () -> {
                    it.requestNs = 100_000;
                    it.stallPorts(400);
                }));

        assertThat(rush.forEachBid(REQUEST, -4_000, -3_000)).isBetween(1.2, 2.5);
        assertThat(rush.forEachBid(REQUEST, -2_000, END_MS)).isLessThan(1.1);
        assertThat(rush.waitMs(0.9, -2_000, END_MS)).isLessThan(130);
    }

    /** The bids of the outage wait at their clients, and asking too often for them would keep the ports full for good. */
    @Test
    void theLoadDoesNotFeedOnTwoSecondsWithoutAQuorum() {
        Rush rush = run(
                -8_000,
                it -> it.at(-7_500, () -> {
                    it.shareNetwork(20_000);
                    var partition = it.network.obstruct(
                            (from, to, _) -> (from.peer().validator() <= 10)
                                    != (to.peer().validator() <= 10),
                            true);
                    it.at(-5_500, partition::remove);
                }));

        assertThat(rush.waitMs(0.9, -2_000, END_MS)).isLessThan(130);
    }

    /** Over a thousand have waited, and their clients have no time for another try. */
    @Test
    void nearlyAllBidsThatWaitedCountIfTheQuorumReturnsInTheLastMoments() {
        Rush rush = new Rush(1);
        rush.at(-2_150, () -> {
            var partition = rush.network.obstruct(
                    (from, to, _) ->
                            (from.peer().validator() <= 10) != (to.peer().validator() <= 10),
                    true);
            rush.at(-150, partition::remove);
        });
        rush.run(-4_000);

        assertThat(rush.missed()).isLessThan(30);
    }

    /** The refusers alone answer at once, so they look like the best validators when the outage ends. */
    @ParameterizedTest
    @ValueSource(longs = {1, 5})
    void sixThatRefuseFalselyCannotKeepTheBidsOfAnOutage(long seed) {
        run(seed, -4_000, it -> {
            it.refusers.addAll(it.machines.subList(0, 6));
            it.at(-3_900, () -> {
                var partition = it.network.obstruct(
                        (from, to, _) ->
                                (from.peer().validator() <= 10) != (to.peer().validator() <= 10),
                        true);
                it.at(-2_900, partition::remove);
            });
        });
    }

    @Test
    void sixThatHaveNoRoomCostOnlyRoundTrips() {
        Rush rush = run(-1_400, it -> it.full.addAll(it.machines.subList(0, 6)));

        assertThat(rush.waitMs(1, -1_400, END_MS)).isLessThan(200);
    }

    @Test
    void aClientWhoseConnectionsAllLeadToFullValidatorsFindsAnother() {
        Rush rush = run(-6_000, it -> it.full.addAll(it.machines.subList(0, 7)));

        assertThat(rush.waitMs(1, -6_000, END_MS)).isLessThan(400);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 13})
    void aClientFindsTheValidatorsThatStillKeepRoomForIt(int withoutRoom) {
        Rush rush = run(-6_000, it -> it.withoutRoom.addAll(it.machines.subList(0, withoutRoom)));

        assertThat(rush.waitMs(1, -6_000, END_MS)).isLessThan(withoutRoom == 7 ? 400 : 1_000);
    }

    /** The last bids are sent 400 ms before the close, which is about the usual wait here, so receipts may follow it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 4, 7})
    void aClusterThatTurnsVerySlowTakesFewOfTheCopies(long seed) {
        Rush rush = runPastTheClose(seed, -1_600, it -> it.at(-1_400, () -> it.network.change(slow(60))));
        assertThat(rush.waitMs(1, -1_600, END_MS)).isLessThan(700);

        assertThat(rush.waitMs(0.5, -1_400, END_MS)).isGreaterThan(300);
        assertThat(rush.takenForEachBid()).isLessThan(1.1);
    }

    @Test
    void copiesFadeWhileTheWholeClusterStaysSlowWithoutSayingSo() {
        Rush rush = run(-6_000, it -> {
            it.saysItIsSlow = false;
            it.at(-6_000, () -> it.network.change(slow(40)));
        });

        assertThat(rush.waitMs(0.5, -2_000, -1_000)).isGreaterThan(200);
        assertThat(rush.forEachBid(REQUEST, -6_000, -5_000)).isGreaterThan(2);
        assertThat(rush.forEachBid(REQUEST, -2_000, -1_000)).isLessThan(1.3);
    }

    /** The ports can take a third of the bids. */
    @Test
    void anOverloadCostsOnlyTheLatestBids() {
        Rush rush = new Rush(1);
        rush.at(-6_000, () -> rush.requestNs = 1_200_000);
        rush.run(-6_000);

        assertThat(rush.passedOver()).isZero();
    }

    private static Weather slow(long oneWayMs) {
        return new Weather(0, 0, 0, oneWayMs * MS, 10 * MS, MS, 2_000);
    }

    private static Rush run(long fromMs, Consumer<Rush> faults) {
        return run(1, fromMs, faults);
    }

    private static Rush run(long seed, long fromMs, Consumer<Rush> faults) {
        Rush rush = runPastTheClose(seed, fromMs, faults);
        assertThat(rush.openAtTheClose()).isZero();
        return rush;
    }

    private static Rush runPastTheClose(long seed, long fromMs, Consumer<Rush> faults) {
        Rush rush = new Rush(seed);
        faults.accept(rush);
        rush.run(fromMs);
        System.out.println(rush.table(fromMs));
        assertThat(rush.missed()).isZero();
        return rush;
    }
}
