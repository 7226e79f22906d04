package gavel.sim;

import static gavel.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.LaneMessage;
import gavel.protocol.bid.Sealer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An account has put all its funds down in one auction, and bids in another at a validator that has just started. */
class DepositsAfterAStartTest extends OnFourMachines {
    private final Sealer next = list("next", 90);

    @BeforeEach
    void spendTheFundsWhileItIsDown() {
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
    void itDoesNotTakeTheBidBefore() {
        withhold(LaneMessage.Batches.class);
        assertThat(startAndBid()).isIn("not_ready", "busy");
    }

    @Test
    void norInTheAuctionWhoseBatchesItHasYetToFetch() {
        withhold(LaneMessage.Batches.class);
        machines.getLast().start();
        run(3 * SECOND);

        assertThat(send(LAST, next, bid(next, anna, 1))).isIn("not_ready", "busy");
    }

    private String startAndBid() {
        machines.getLast().start();
        run(3 * SECOND);
        return send(LAST, day, bid(day, anna, 1));
    }
}
