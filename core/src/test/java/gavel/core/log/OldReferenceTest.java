package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldReferenceTest {
    private static final int CREDITS = 66_000;

    private final Market market = new Market(TestCluster.of(3, 2, 1));

    /** A ledger takes its orders as verified, so one signature serves for all. */
    private final Order signed = market.order(Market.enrol("anna", 1));

    private long issuedNs;

    @Test
    void aCreditIsNotMadeAgainHoweverManyHaveFollowedIt() {
        Ledger ledger = new Ledger(market.cluster);
        give(ledger, signed.instruction());
        for (int number = 0; number < CREDITS; number++) {
            give(ledger, Market.credit("bank-" + number, "anna", 1));
        }
        assertKnowsTheFirst(ledger);

        give(ledger, market.list("day"));
        ledger.apply(List.of(market.close("day", 0)));
        ledger.apply(List.of(market.settle("day", "anna", 0)));
        Ledger restored = new Ledger(market.cluster);
        restored.restore(Snapshot.of(ledger.snapshot().pages()));
        assertKnowsTheFirst(restored);

        Market next = market.next(1);
        give(restored, Instruction.HandOver.to(next.cluster));
        Ledger heir = new Ledger(next.cluster);
        market.inheritance(restored).forEach(page -> give(heir, page));
        assertKnowsTheFirst(heir);
    }

    private void assertKnowsTheFirst(Ledger ledger) {
        assertThat(ledger.judge(order(Market.credit("bank-0", "anna", 1)))).isEqualTo(new Outcome.Repeated());
        assertThat(ledger.judge(order(Market.payOut("bank-0", "anna", 1))))
                .isEqualTo(new Outcome.Refused(Refusal.REFERENCE_TAKEN, "bank-0"));
        assertThat(ledger.judge(order(Market.credit("unused", "anna", 1)))).isEqualTo(new Outcome.Applied());
    }

    private void give(Ledger ledger, Instruction instruction) {
        ledger.apply(List.of(order(instruction)));
    }

    private Order order(Instruction instruction) {
        return new Order(++issuedNs, new Order.After(Long.MAX_VALUE, instruction), signed.signature());
    }
}
