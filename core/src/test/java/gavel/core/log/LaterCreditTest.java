package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Money;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LaterCreditTest {
    @Test
    @ExpectedToFail(
            value = "a charge leaves a waiting payout at its ordered amount",
            withExceptions = AssertionError.class)
    void aPayoutGetsOnlyWhatTheChargesLeft() {
        Market market = new Market(TestCluster.of(3, 2, 1));
        Ledger ledger = new Ledger(market.cluster);
        Stream.<Command>of(
                        market.order(Market.enrol("hydro", 1)),
                        market.order(Market.credit("first", "hydro", 500)),
                        market.order(market.list("daily")),
                        market.order(market.list("weekly")),
                        market.order(Market.payOut("out", "hydro", 500)),
                        market.close("daily", 0),
                        market.settle("daily", "hydro", 400),
                        market.order(Market.credit("second", "hydro", 500)),
                        market.order(new Instruction.Cancel(market.id("weekly"), "Off")))
                .forEach(command -> ledger.apply(List.of(command)));

        assertThat(ledger.account("hydro").orElseThrow().paidOut()).isEqualTo(new Money(100));
    }
}
