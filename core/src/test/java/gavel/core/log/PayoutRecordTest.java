package gavel.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Money;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Command;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Ledger;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Payout;
import gavel.protocol.ledger.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Payouts of 40,000 rows, of which three are more than the record is sure to keep. */
class PayoutRecordTest {
    private static final List<Instruction.Transfer> ROWS = IntStream.range(0, 40_000)
            .mapToObj(i -> new Instruction.Transfer("trader-" + i, new Money(1)))
            .toList();

    private final Market market = new Market(TestCluster.of(3, 2, 1));
    private Ledger ledger = new Ledger(market.cluster);
    private Function<Order, Command> form = order -> order;

    @Test
    void allThatSettlementsPayStaysUntilAsMuchAgainHasBeenOrdered() {
        fund();
        order(market.list("morning"));
        payOut("a");
        order(market.list("noon"));
        payOut("b", "c", "d");
        settleAndRestart("morning");
        settleAndRestart("noon");
        assertThat(references(ledger.payouts())).containsExactly("a", "b", "c", "d");
        payOut("e", "f");
        assertThat(references(ledger.payouts())).containsExactly("a", "b", "c", "d", "e", "f");
        payOut("g");
        assertThat(references(ledger.payouts())).containsExactly("e", "f", "g");
    }

    @Test
    void aLogOfAnEarlierReleaseDropsWhatItDropped() {
        form = Command.OrderV1::new;
        fund();
        order(market.list("day"));
        payOut("a", "b", "c");
        settleAndRestart("day");
        assertThat(references(ledger.payouts())).containsExactly("b", "c");
    }

    @Test
    void theNextPageSkipsNothingWhenOlderPayoutsAreDroppedMeanwhile() {
        fund();
        payOut("a", "b", "c");
        Replies.Payouts first = Replies.Payouts.page(ledger, 0, Optional.empty());
        payOut("d");
        order(market.list("day"));
        settleAndRestart("day");
        Replies.Payouts second = Replies.Payouts.page(ledger, first.next().orElseThrow(), Optional.empty());
        assertThat(references(first.payouts())).containsExactly("a");
        assertThat(references(ledger.payouts())).startsWith("b");
        assertThat(references(second.payouts())).containsExactly("b");
    }

    private void fund() {
        order(new Instruction.Enrol(IntStream.range(0, ROWS.size())
                .mapToObj(i -> new Instruction.Enrolment(ROWS.get(i).account(), Market.key(i), Optional.empty()))
                .toList()));
        order(new Instruction.Credit(
                "in",
                ROWS.stream()
                        .map(row -> new Instruction.Transfer(row.account(), new Money(100)))
                        .toList()));
    }

    private void payOut(String... references) {
        Stream.of(references).forEach(reference -> order(new Instruction.PayOut(reference, ROWS)));
    }

    private void settleAndRestart(String name) {
        ledger.apply(List.of(market.close(name, 0)));
        ledger.apply(List.of(market.settle(name, "trader-0", 0)));
        Snapshot snapshot = Snapshot.of(ledger.snapshot().pages());
        ledger = new Ledger(market.cluster);
        ledger.restore(snapshot);
    }

    private void order(Instruction instruction) {
        ledger.apply(List.of(form.apply(market.order(instruction))));
    }

    private static List<String> references(List<Payout> payouts) {
        return payouts.stream().map(Payout::reference).toList();
    }
}
