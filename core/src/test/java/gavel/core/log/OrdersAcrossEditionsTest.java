package gavel.core.log;

import static gavel.core.log.Market.key;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Validators hold orders that 6.0.0 signed while they are upgraded, and adopt the new rules before or between them. */
class OrdersAcrossEditionsTest {
    private final Market market = new Market(TestCluster.of(4, 3, 1, Edition.V6));
    private final Ledger ledger = new Ledger(market.cluster);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theSecondRevocationEndsTheKeyThatTheFirstNamed(int loggedBeforeAdoption) {
        ledger.apply(List.of(market.order(Market.enrol("alice", 1))));
        List<Order> held = List.of(
                market.order(1, new Instruction.Revoke("alice", key(2))),
                market.order(1, new Instruction.Revoke("alice", key(3))));

        held.subList(0, loggedBeforeAdoption).forEach(order -> ledger.apply(List.of(order)));
        ledger.apply(List.of(
                new Command.AdoptRules(Edition.V7, market.certify(0, Command.AdoptRules.statement(Edition.V7)))));
        held.subList(loggedBeforeAdoption, 2).forEach(order -> ledger.apply(List.of(order)));

        assertThat(ledger.rules()).isEqualTo(Edition.V7);
        assertThat(List.of(key(1), key(2))).allMatch(ledger::isRevoked);
    }
}
