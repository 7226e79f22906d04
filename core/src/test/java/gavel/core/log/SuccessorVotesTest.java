package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.LogNet;
import gavel.core.TestCluster;
import gavel.protocol.Cluster;
import gavel.protocol.Roster;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exchange sends its order to every validator, as a program can that does not ask them first. */
class SuccessorVotesTest {
    private final Market market = new Market(TestCluster.of(7, 5, 1));
    private final LogNet net = new LogNet(market.keys);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void aHandoverWaitsUntilAQuorumAcceptsAndHoldsUpNoOtherOrder(int accepting) {
        acceptUpTo(accepting);
        give(Instruction.HandOver.to(market.next(1).cluster));
        net.runMs(5000);
        give(Market.enrol("alice", 1));
        net.msUntilHeight(1);
        net.runMs(5000);
        assertThat(net.logs()).allSatisfy(log -> {
            assertThat(log.ledger().account("alice")).isPresent();
            assertThat(log.ledger().successor()).isEmpty();
        });

        acceptUpTo(5);
        net.msUntilHeight(2);
        assertThat(net.logs())
                .allSatisfy(log -> assertThat(log.ledger().successor()).isPresent());
    }

    @Test
    void soDoesOneInTheOldFormOfTheOrder() {
        acceptUpTo(4);
        Cluster next = market.next(1).cluster;
        Roster roster = next.roster();
        give(new Instruction.HandOverV1(
                new Instruction.RosterV1(
                        roster.name(),
                        roster.epoch(),
                        roster.threshold(),
                        roster.shards(),
                        roster.exchange(),
                        roster.members()),
                next.key()));
        net.runMs(5000);
        assertThat(net.logs())
                .allSatisfy(log -> assertThat(log.ledger().successor()).isEmpty());

        acceptUpTo(5);
        net.msUntilHeight(1);
        assertThat(net.logs())
                .allSatisfy(log -> assertThat(log.ledger().successor()).isPresent());
    }

    private void acceptUpTo(int last) {
        IntStream.rangeClosed(1, 7)
                .forEach(validator -> net.node(validator, 0).host().acceptsSuccessors = validator <= last);
    }

    private void give(Instruction instruction) {
        Order order = market.order(instruction);
        net.logs().forEach(log -> log.order(market.keys.verified(order), _ -> {}));
    }
}
