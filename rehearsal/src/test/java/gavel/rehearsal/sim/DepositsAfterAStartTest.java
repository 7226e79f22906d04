package gavel.rehearsal.sim;

import static gavel.rehearsal.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Sealer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An account has put all its funds down in one auction, and bids in another at a validator that has just started. */
class DepositsAfterAStartTest extends OnFourMachines {
    @BeforeEach
    void spendTheFundsWhileItIsDown() {
        Sealer next = list("next", 90);
        machines.getLast().crash();
        run(2 * SECOND);
        assertThat(send(1, next, bid(next, anna, FUNDS))).isEqualTo("receipt");
        run(SECOND);
    }

    @Test
    void itRefusesTheBidOnceItHasCountedThatDeposit() {
        assertThat(startAndBid()).isEqualTo("insufficient_funds");
    }

    @Test
    @ExpectedToFail(
            value = "after a start, a bid does not wait until the deposits in other auctions are counted",
            withExceptions = AssertionError.class)
    void itDoesNotTakeTheBidBefore() {
        withhold(LaneMessage.Batches.class);
        assertThat(startAndBid()).isIn("not_ready", "busy");
    }

    private String startAndBid() {
        machines.getLast().start();
        run(3 * SECOND);
        return send(LAST, day, bid(day, anna, 1));
    }
}
