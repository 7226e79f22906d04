package gavel.sim;

import static gavel.sim.world.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.log.Verified;
import gavel.core.message.CloseMessage;
import gavel.node.api.AccountViews;
import gavel.protocol.Money;
import gavel.protocol.api.Balance;
import gavel.protocol.bid.Entries;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.tally.SlotFate;
import gavel.protocol.tally.Status;
import gavel.sim.world.Network;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the exchange or one dishonest validator can still learn or do. */
class InsidersTest extends OnFourMachines {
    @Test
    @ExpectedToFail(
            value = "whoever has seen a refused bid can send it in again",
            withExceptions = AssertionError.class)
    void aBidThatEveryValidatorRefusedStaysSealed() {
        Entries kept = bid(day, anna, 2 * FUNDS);
        for (int validator = 1; validator <= LAST; validator++) {
            send(validator, day, kept);
        }
        credit("anna", "more");
        send(LAST, day, kept);
        run(65 * SECOND);

        SlotFate fate =
                ask(1, (validator, then) -> then.accept(validator.results().fate(day.auction(), slot(day, kept))));
        assertThat(fate).isNotInstanceOf(SlotFate.Included.class);
    }

    @Test
    @ExpectedToFail(value = "the exchange reads what each account holds", withExceptions = AssertionError.class)
    void theExchangeCannotTellABidsDeposit() {
        send(1, day, bid(day, anna, 137));
        run(SECOND);

        Balance seen = ask(1, (validator, then) -> then.accept(AccountViews.balance(validator, 0)));
        assertThat(seen.held()).isNotEqualTo(new Money(137));
    }

    @Test
    void aSuspensionThatIsMadeUpInAnOutageAfterTheCloseVoidsNothing() {
        Entries bid = bid(day, anna, FUNDS);
        send(1, day, bid);
        long beforeNs = nowNs();
        Network.Obstacle outage = network.obstruct((_, _, message) -> message instanceof CloseMessage, true);
        run(120 * SECOND);

        Order backdated = Order.sign(
                KEYS.cluster(),
                KEYS.exchange(),
                beforeNs,
                new Order.After(Long.MAX_VALUE, new Instruction.Suspend("anna", true)));
        machines.forEach(machine -> machine.call(validator -> validator
                .log()
                .order(Verified.check(validator.self().cluster(), backdated).orElseThrow(), _ -> {})));
        run(5 * SECOND);
        outage.remove();
        assertThat(statuses(bid)).doesNotContain(Status.SUSPENDED);
    }
}
