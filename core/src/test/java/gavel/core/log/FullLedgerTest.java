package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Cluster;
import gavel.protocol.Money;
import gavel.protocol.ledger.CertifiedCheckpoint;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Snapshot;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullLedgerTest {
    private final Market market = new Market(TestCluster.of(3, 2, 1));

    @Test
    void oneThatIsFullOfEndedAuctionsRefusesAListingAndItsSuccessorTakesItWithTheMoneyIntact() {
        Ledger full = new Ledger(market.cluster);
        full.restore(withEnded(Ledger.MAX_AUCTIONS - 1));
        give(market, full, Market.enrol("alice", 1));
        give(market, full, Market.credit("first", "alice", 100));
        assertThat(give(market, full, market.list("last"))).isInstanceOf(Outcome.Listed.class);
        give(market, full, new Instruction.Cancel(market.id("last"), "no grid"));
        assertThat(give(market, full, market.list("more"))).isEqualTo(new Outcome.Refused(Refusal.LEDGER_FULL, "more"));

        Market next = market.next(1);
        give(market, full, new Instruction.HandOver(next.cluster.roster(), next.cluster.key()));
        List<byte[]> pages = full.snapshot().pages();
        Checkpoint last = Checkpoint.of(full.snapshot(), Digest.ZERO, pages);
        var certified = new CertifiedCheckpoint(last, market.certify(0, last.statement()));
        Ledger heir = new Ledger(next.cluster);
        Cluster old = market.cluster;
        for (int page = 0; page < pages.size(); page++) {
            give(next, heir, new Instruction.Inherit(old.roster(), old.key(), certified, page, pages.get(page)));
        }

        assertThat(heir.account("alice").orElseThrow().balance()).isEqualTo(new Money(100));
        assertThat(heir.endedCount()).isZero();
        assertThat(give(next, heir, next.list("more"))).isInstanceOf(Outcome.Listed.class);
    }

    private Snapshot withEnded(int auctions) {
        Snapshot empty = new Ledger(market.cluster).snapshot();
        List<Ended> ended = IntStream.range(0, auctions)
                .mapToObj(i -> new Ended(
                        new Digest(i, 0, 0, 0),
                        "day-" + i,
                        Optional.empty(),
                        1,
                        Optional.empty(),
                        1,
                        2L * i + 1,
                        0,
                        2L * i + 2,
                        Optional.empty(),
                        Optional.of("no grid")))
                .toList();
        return new Snapshot(
                empty.version(),
                2L * auctions,
                List.of(),
                List.of(),
                ended,
                empty.orders(),
                Optional.empty(),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    private static Outcome give(Market exchange, Ledger ledger, Instruction instruction) {
        Order order = exchange.order(instruction);
        ledger.apply(List.of(order));
        return ledger.decided(order).orElseThrow().outcome();
    }
}
