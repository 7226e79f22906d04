package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.sim.CrowdDay.Fault;
import gavel.sim.CrowdDay.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A crowd's bids under faults, judged by counts in simulated time. See journal/crowd.md. */
@OnAllCores
class CrowdTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noTimelyBidIsMissedOnADrawnDay(long seed) {
        List<Fault> faults = CrowdDay.draw(seed);

        assertThat(CrowdDay.play(faults, seed).missed()).as("%s", faults).isZero();
    }

    /** The last keeps 62 bids out of 6.0.0, whose clients go on asking the liar. */
    @ParameterizedTest
    @ValueSource(strings = {"kill7+crowded20", "stall6", "busy1+blip1300"})
    void noTimelyBidIsMissed(String faults) {
        assertThat(play(faults).missed()).isZero();
    }

    /** The survivors have room for the bids, but not for twice their packets. */
    @Test
    void sevenCrashesStartNoCollapse() {
        Outcome day = play("kill7+crowded36");

        assertThat(day.missed()).isZero();
        assertThat(day.handshakes()).isLessThan(Rush.CLIENTS / 10);
    }

    /** The survivors have no room for all the bids. A client in 6.0.0 dials once, on average. */
    @Test
    void sevenCrashesDoNotMakeEverybodyDial() {
        assertThat(play("kill7+crowded45").handshakes()).isLessThan(Rush.CLIENTS / 4);
    }

    @Test
    void waitsOfSecondsDoNotDoubleThePackets() {
        Outcome slower = play("kill7+delay240");

        assertThat(slower.packets()).isLessThan(2 * play("kill7").packets());
        assertThat(slower.keptOut()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "more bids are still waiting at the last moment for their copies, and get more notices",
            withExceptions = AssertionError.class)
    void packetsDoNotRiseWhenTheDelayIsDoubled() {
        assertThat(play("kill7+delay240").packets())
                .isLessThanOrEqualTo(play("kill7+delay120").packets());
    }

    @Test
    @ExpectedToFail(
            value = "a client cannot tell a sitter from a slow cluster in time for the last second's bids",
            withExceptions = AssertionError.class)
    void sittersInASlowClusterCostNoBid() {
        assertThat(play("sit6+delay50").missed()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "eight validators must take every bid, and their packets delay the ticks",
            withExceptions = AssertionError.class)
    void sevenCrashesBesideSixRefillsCostNoBid() {
        assertThat(play("refill6+kill7+crowded36").missed()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "honest validators that refused a copy in the outage get no other until it is too late",
            withExceptions = AssertionError.class)
    void sittersCostNoBidAfterAnOutageThatEndsJustBeforeTheClose() {
        assertThat(play("sit6+blip6500").missed()).isZero();
    }

    private static Outcome play(String faults) {
        return CrowdDay.play(CrowdDay.parse(faults), 1);
    }
}
