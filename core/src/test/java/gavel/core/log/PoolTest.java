package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.ManualHost;
import gavel.core.TestCluster;
import gavel.core.host.Peer;
import gavel.protocol.Money;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.opening.ProvedBlind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolTest {
    private static final TestCluster ALL = TestCluster.of(4, 3, 1);

    @Test
    void afterOneFalseProofNothingMoreOfItsSenderIsCheckedForAWhile() {
        Market market = new Market(ALL);
        ManualHost host = new ManualHost();
        Ledger ledger = new Ledger(market.cluster);
        ledger.apply(List.of(market.order(market.list("day"))));
        List<Command> added = new ArrayList<>();
        Pool pool =
                new Pool(ALL.self(1, host), ledger, new UrgentOrders(ALL.self(1, host), ledger), () -> 1, added::add);
        Command sound = market.blind("day", 2, 1);
        Command anothers = market.blind("day", 3, 2);
        Command unsound = new Command.PublishProvedBlind(ProvedBlind.sign(
                market.id("day"), 2, blind(anothers).key(), blind(sound).sealed(), ALL.identity(2)));

        pool.onSubmit(new Peer(2, 0), unsound);
        pool.onSubmit(new Peer(2, 0), sound);
        pool.onSubmit(new Peer(3, 0), anothers);
        host.runMs(1_000);
        pool.onSubmit(new Peer(2, 0), sound);
        host.runMs(5_000);
        assertThat(added).containsExactly(anothers);

        pool.onSubmit(new Peer(2, 0), sound);
        host.runMs(1);
        assertThat(added).containsExactly(anothers, sound);
    }

    @Test
    void onlyAFewMegabytesOfAValidatorsCommandsWaitForTheirCheck() {
        Market market = new Market(ALL);
        ManualHost host = new ManualHost();
        List<Command> added = new ArrayList<>();
        Ledger ledger = new Ledger(market.cluster);
        Pool pool =
                new Pool(ALL.self(1, host), ledger, new UrgentOrders(ALL.self(1, host), ledger), () -> 1, added::add);
        List<Instruction.Transfer> rows = IntStream.range(0, Instruction.MAX_ROWS)
                .mapToObj(row -> new Instruction.Transfer("%064d".formatted(row), new Money(1)))
                .toList();
        List<Order> orders = IntStream.range(0, 5)
                .mapToObj(order -> market.order(new Instruction.Credit("credit-" + order, rows)))
                .toList();

        // Two of these are past the limit, whichever of its processes sends them.
        IntStream.range(0, 4).forEach(shard -> pool.onSubmit(new Peer(2, shard), orders.get(shard)));
        pool.onSubmit(new Peer(3, 0), orders.get(4));
        host.runMs(1);
        assertThat(added.stream().map(orders::indexOf)).containsExactly(0, 1, 4);

        pool.onSubmit(new Peer(2, 0), orders.get(2));
        host.runMs(1);
        assertThat(added).hasSize(4);
    }

    private static ProvedBlind blind(Command command) {
        return ((Command.PublishProvedBlind) command).blind();
    }
}
