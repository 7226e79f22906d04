package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Edition;
import gavel.protocol.Money;
import gavel.protocol.Roster;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.wire.Digest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pinned digests are what release 1.2.0 computes for the same orders. */
class OldOrdersTest {
    private static final List<Instruction.Transfer> NINETY = List.of(new Instruction.Transfer("alice", new Money(90)));

    private final Market market = new Market(TestCluster.of(3, 2, 1, Edition.V4));
    private final Ledger ledger = new Ledger(market.cluster);

    @BeforeEach
    void aPayoutWaitsAndIsCutShort() {
        Stream.of(
                        Market.enrol("alice", 1),
                        Market.credit("in", "alice", 100),
                        new Instruction.ListAuctionV1(market.list("day")),
                        new Instruction.PayOutV1("out", NINETY))
                .forEach(instruction -> ledger.apply(List.of(new Command.OrderV1(market.datedOrder(instruction)))));
        ledger.apply(List.of(market.close("day", 0)));
        ledger.apply(List.of(market.settle("day", "alice", 60)));
    }

    @Test
    void aPayoutAndAHandoverReplayToTheSameCheckpoint() {
        Instruction.RosterV1 next = unnamed(2);
        Market heir = market.with(
                new Roster(next.name(), 2, next.threshold(), 1, next.exchange(), next.members()).under(Edition.V4));
        ledger.apply(
                List.of(new Command.OrderV1(market.datedOrder(new Instruction.HandOverV1(next, heir.cluster.key())))));
        List<byte[]> pages = ledger.snapshot().pages();
        Checkpoint last = Checkpoint.of(ledger.snapshot(), Digest.ZERO, pages);
        assertThat(last.statement()).hasToString("a9dd061cc1a783b82ae7516eaf3e4e35ba07b52ef3979bf8c2e97c487b1a6e45");

        var certified = new CertifiedCheckpoint(last, market.keys.certify(last.statement(), 1));
        Order inherit = heir.datedOrder(
                new Instruction.InheritV1(unnamed(1), market.cluster.key(), certified, 0, pages.getFirst()));
        assertThat(inherit.subject()).hasToString("769d44e15b0af45d545a02cfc6f8f2f3216d8465c40c519cca1da33e87bdbdbe");
        Ledger inherited = new Ledger(heir.cluster);
        inherited.apply(List.of(inherit));
        assertThat(inherited.account("alice").orElseThrow().paidOut()).isEqualTo(new Money(40));
    }

    @Test
    void anOldPayoutGivenAgainIsARepeat() {
        assertThat(ledger.judge(market.order(new Instruction.PayOut("out", NINETY))))
                .isEqualTo(new Outcome.Repeated());
    }

    private Instruction.RosterV1 unnamed(int epoch) {
        Roster roster = market.cluster.roster();
        return new Instruction.RosterV1(
                roster.name(), epoch, roster.threshold(), 1, roster.exchange(), roster.members());
    }
}
