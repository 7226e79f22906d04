package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the ledger makes of an order to withdraw lots, in a cluster of two shards. */
class WithdrawnLotsTest {
    private static final TestCluster KEYS = TestCluster.of(3, 2, 2);
    private static final long NOON = 1_000_000;
    private static final Outcome TOO_LATE = new Outcome.Refused(Refusal.PAST_CLOSE, "day");

    private final Market market = new Market(KEYS);
    private Ledger ledger = new Ledger(market.cluster);

    @BeforeEach
    void list() {
        give(Market.enrol("alice", 1));
        give(market.list("morning", NOON - 1));
        give(market.list("twin", NOON));
        give(market.list("day", NOON));
    }

    @Test
    void aRepeatIsToldThatItIsDoneAlsoOnceTheAuctionHasEnded() {
        assertThat(give(withdraw(0))).isEqualTo(new Outcome.Applied());
        ledger.apply(List.of(market.close("day", 0)));
        assertThat(give(withdraw(0))).isEqualTo(new Outcome.Repeated());
        settleAndRestart("day");
        assertThat(give(withdraw(0))).isEqualTo(new Outcome.Repeated());
        assertThat(auction("twin").withdrawnLots()).isEmpty();
    }

    @Test
    void oneLotThatIsNotListedRefusesThemAll() {
        int listed = auction("day").listing().lots().size();
        assertThat(List.of(give(withdraw(0, listed)), give(withdraw(-1, 0))))
                .containsOnly(new Outcome.Refused(Refusal.UNKNOWN_LOT, "day"));
        assertThat(auction("day").withdrawnLots()).isEmpty();
    }

    @Test
    void itMustBeDatedBeforeTheClose() {
        Order late = Order.sign(market.cluster, KEYS.exchange(), NOON, new Order.After(ledger.height(), withdraw(0)));
        assertThat(ledger.judge(late)).isEqualTo(TOO_LATE);
    }

    @Test
    void noDateHelpsOnceAnyAuctionWithThatCloseHasACut() {
        ledger.apply(List.of(market.close("twin", 1)));
        assertThat(give(withdraw(0))).isEqualTo(TOO_LATE);
        settleAndRestart("day");
        assertThat(give(withdraw(0))).isEqualTo(TOO_LATE);
    }

    @Test
    void aCheckpointKeepsThoseOfAnOpenAuction() {
        give(withdraw(0));
        settleAndRestart("morning");
        assertThat(auction("day").withdrawnLots()).containsExactly(0);
    }

    private Instruction withdraw(Integer... lots) {
        return new Instruction.WithdrawLots(market.id("day"), List.of(lots));
    }

    private Auction auction(String name) {
        return ledger.auction(market.id(name)).orElseThrow();
    }

    private void settleAndRestart(String name) {
        ledger.apply(List.of(market.close(name, 0), market.close(name, 1)));
        ledger.apply(List.of(market.settle(name, "alice", 0)));
        Snapshot snapshot = Snapshot.of(ledger.snapshot().pages());
        ledger = new Ledger(market.cluster);
        ledger.restore(snapshot);
    }

    private Outcome give(Instruction instruction) {
        Order order = market.order(ledger.height(), instruction);
        ledger.apply(List.of(order));
        return ledger.decided(order).orElseThrow().outcome();
    }
}
