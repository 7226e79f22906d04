package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaterCreditTest {
    /** Under the old rules it must go on taking the later credit, or old logs would lead to other checkpoints. */
    @ParameterizedTest
    @CsvSource({"V5, 100", "V4, 500"})
    void aPayoutGetsOnlyWhatTheChargesLeft(Edition rules, long paid) {
        Market market = new Market(TestCluster.of(3, 2, 1, rules));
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

        assertThat(ledger.account("hydro").orElseThrow().paidOut()).isEqualTo(new Money(paid));
        assertThat(ledger.payouts().getFirst().rows().getFirst().paid()).contains(new Money(paid));
    }
}
