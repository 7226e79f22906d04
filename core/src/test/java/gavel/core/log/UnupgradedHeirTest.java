package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Edition;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** 4.0.0 logs a refusal for a state that it cannot read, and every later release must replay that block. */
class UnupgradedHeirTest {
    private final Market market = new Market(TestCluster.of(4, 3, 1, Edition.V4));

    @Test
    void theOldRulesRefuseAStateOfTheNewOnes() {
        Market next = market.with(market.next(1).cluster.roster().under(Edition.V4));
        Ledger old = new Ledger(market.cluster);
        old.apply(List.of(
                new Command.AdoptRules(Edition.V5, market.certify(0, Command.AdoptRules.statement(Edition.V5)))));
        old.apply(List.of(market.order(Instruction.HandOver.to(next.cluster))));

        Outcome outcome = new Ledger(next.cluster)
                .judge(next.order(market.inheritance(old).getFirst()));

        assertThat(outcome).isEqualTo(new Outcome.Refused(Refusal.BAD_INHERITANCE, ""));
    }
}
