package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.log.OrderReply;
import gavel.sim.cast.Keys;
import gavel.sim.cast.Market;
import gavel.sim.cast.Sale;
import gavel.sim.cast.Trader;
import gavel.sim.check.AuctionWatch;
import gavel.sim.check.Invariant;
import gavel.sim.check.Witness;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import java.util.List;
import java.util.Optional;

/** Gives the exchange's orders, each to one validator after another until the log has decided it. */
final class Exchange {
    private static final long AGAIN_NS = 250 * MS;
    private static final long KEPT_BACK_NS = 3000 * MS;

    private final Keys keys;
    private final List<Machine> doors;
    private final Witness witness;
    private final Agenda agenda;
    private final Dice dice;
    private final Optional<KeyRing> ring;
    private int given;
    private int undecided;

    /** The roster's key signs everything. */
    Exchange(Keys keys, Fleet fleet, Witness witness, Agenda agenda, Dice dice) {
        this(keys, Optional.empty(), fleet, witness, agenda, dice);
    }

    Exchange(Keys keys, Optional<KeyRing> ring, Fleet fleet, Witness witness, Agenda agenda, Dice dice) {
        this.keys = keys;
        this.ring = ring;
        this.doors = fleet.inShard(0);
        this.witness = witness;
        this.agenda = agenda;
        this.dice = dice;
    }

    /** Whether every order, given or still to be given, is in the log, or has lost its keys' rights. */
    boolean isDone() {
        return undecided == 0;
    }

    void enrol(List<Trader> traders) {
        order(
                0,
                new Instruction.Enrol(traders.stream()
                        .map(trader -> new Instruction.Enrolment(
                                trader.account(), trader.key().verifyingKey(), Optional.empty()))
                        .toList()));
    }

    /** Most get enough for all of their bids, and the rest for only a few. */
    void credit(List<Trader> traders) {
        order(
                0,
                new Instruction.Credit(
                        "opening",
                        traders.stream()
                                .map(trader -> transfer(trader, dice.chance(0.7) ? 200 : dice.between(0, 8)))
                                .toList()));
    }

    void credit(long atNs, Trader trader) {
        order(atNs, new Instruction.Credit("credit-" + given, List.of(transfer(trader, 200))));
    }

    /** All that most accounts start with, so that any charge eats into it. */
    void payOut(long atNs, Trader trader) {
        order(atNs, new Instruction.PayOut("payout-" + given, List.of(transfer(trader, 200))));
    }

    void allow(long atNs, Trader trader) {
        allow(atNs, List.of(trader), 500);
    }

    void allow(long atNs, List<Trader> traders, int mostBids) {
        order(
                atNs,
                new Instruction.Allow(traders.stream()
                        .map(trader -> new Instruction.Allowance(trader.account(), dice.between(1, mostBids)))
                        .toList()));
    }

    void list(long atNs, Sale sale) {
        order(
                atNs,
                new Instruction.ListAuction(
                        sale.listing(),
                        sale.reserves().stream().map(Sale.Reserve::sealed).toList()));
    }

    void cancel(long atNs, Sale sale) {
        order(atNs, new Instruction.Cancel(sale.id(), "simulated"));
    }

    void withdraw(Sale sale, List<Integer> lots) {
        if (!lots.isEmpty()) {
            withdraw(sale.closesAtNs() + dice.nextLong(-700 * MS, 200 * MS), sale, lots);
        }
    }

    void withdraw(long atNs, Sale sale, List<Integer> lots) {
        order(atNs, new Instruction.WithdrawLots(sale.id(), lots));
    }

    /** Changes an account's key, standing or funds. */
    void meddle(long atNs, Trader trader) {
        List<Instruction.Transfer> transfers = List.of(transfer(trader, dice.pick(List.of(1, 3, 195))));
        order(
                atNs,
                switch (dice.nextInt(6)) {
                    case 0, 1 ->
                        new Instruction.ChangeKey(
                                trader.account(), trader.nextKey().verifyingKey());
                    case 2 -> new Instruction.Suspend(trader.account(), dice.nextBoolean());
                    case 3 -> new Instruction.Credit("credit-" + given, transfers);
                    default -> new Instruction.PayOut("payout-" + given, transfers);
                });
    }

    /** Revokes an account's keys or suspends it. The order may be signed well before it is given. */
    void bar(long atNs, Trader trader) {
        order(atNs, sign(atNs - (dice.chance(0.3) ? dice.spanNs(1, 1000) : 0), bar(trader)));
    }

    /** Signs a bar in good time, and keeps it back until the auction has a cut, as if to choose after seeing a result. */
    void barAfterACut(AuctionWatch auction, Trader trader) {
        long closeNs = auction.sale().closesAtNs();
        Order order = sign(closeNs - MS, bar(trader));
        undecided++;
        agenda.at(closeNs, () -> pressAfterACut(order, auction));
    }

    /** Makes up a bar or a withdrawal of lots after the close, and dates it before. The liars take it, and pass it on as one that they held. */
    void backdate(long atNs, Sale sale, Trader trader) {
        Order order = sign(
                sale.closesAtNs() - MS,
                dice.chance(0.7) ? bar(trader) : new Instruction.WithdrawLots(sale.id(), List.of(0)));
        agenda.at(atNs, () -> underPresentKeys(order).ifPresent(this::giveToLiars));
        order(atNs + dice.spanNs(1, 3000), order);
    }

    /** Tries an order once, under a key that may have no right to it. Nobody waits for its outcome. */
    void steal(Instruction instruction) {
        Order order = ring.orElseThrow().steal(sign(agenda.nowNs(), witness.logHeight(), instruction));
        giveToLiars(order);
        dice.pick(doors).call(validator -> validator.log().order(keys.verified(order), _ -> {}));
    }

    /** Tries an order once, which honest validators must not vote for. */
    void slip(Instruction instruction) {
        underPresentKeys(sign(agenda.nowNs(), witness.logHeight(), instruction)).ifPresent(order -> {
            giveToLiars(order);
            dice.pick(doors).call(validator -> validator.log().order(keys.verified(order), _ -> {}));
        });
    }

    private void giveToLiars(Order order) {
        doors.stream()
                .filter(door -> !witness.isHonest(door))
                .forEach(liar -> liar.call(validator -> validator.log().submit(order)));
    }

    private Optional<Order> underPresentKeys(Order order) {
        return ring.isPresent() ? ring.get().sign(order) : Optional.of(order);
    }

    private void pressAfterACut(Order order, AuctionWatch auction) {
        if (auction.hasACut() || agenda.nowNs() > auction.sale().closesAtNs() + KEPT_BACK_NS) {
            press(order);
        } else {
            agenda.after(MS, () -> pressAfterACut(order, auction));
        }
    }

    private Instruction bar(Trader trader) {
        SigningKey replacement = dice.chance(0.8) ? trader.nextKey() : trader.lastKey();
        return dice.chance(0.7)
                ? new Instruction.Revoke(trader.account(), replacement.verifyingKey())
                : new Instruction.Suspend(trader.account(), true);
    }

    private static Instruction.Transfer transfer(Trader trader, int deposits) {
        return new Instruction.Transfer(trader.account(), new Money(deposits * Market.DEPOSIT.cents()));
    }

    /** Gives an order that was signed at another time, with the log's height as it is now. */
    void order(long atNs, long signedNs, Instruction instruction) {
        order(atNs, sign(signedNs, witness.logHeight(), instruction));
    }

    private void order(long atNs, Instruction instruction) {
        order(atNs, sign(atNs, instruction));
    }

    private Order sign(long atNs, Instruction instruction) {
        return sign(atNs, Long.MAX_VALUE, instruction);
    }

    private Order sign(long atNs, long height, Instruction instruction) {
        return Order.sign(
                keys.cluster(),
                keys.exchange(),
                Agenda.EPOCH_NS + atNs + given++,
                new Order.After(height, instruction));
    }

    private void order(long atNs, Order order) {
        undecided++;
        agenda.at(atNs, () -> press(order));
    }

    private void press(Order order) {
        Order signed = underPresentKeys(order).orElse(null);
        if (signed == null || witness.outcome(signed).isPresent()) {
            undecided--;
            return;
        }
        Machine door = dice.pick(doors);
        door.call(validator -> validator.log().order(keys.verified(signed), reply -> check(door, signed, reply)));
        agenda.after(AGAIN_NS, () -> press(order));
    }

    private void check(Machine door, Order order, OrderReply reply) {
        if (!witness.isHonest(door)
                || (reply.outcome() instanceof Outcome.Refused(Refusal why, var _) && why == Refusal.BUSY)) {
            return;
        }
        Optional<Outcome> said = Optional.of(reply.outcome());
        if (reply.outcome() instanceof Outcome.Refused && reply.proof().isEmpty() && ring.isPresent()) {
            agenda.after(
                    0,
                    () -> Invariant.ANSWERS_VERIFY.require(
                            witness.outcome(order).equals(said)
                                    || !witness.exchangeKeys()
                                            .allows(order.keys(keys.cluster()), order.instruction(), order.height()),
                            () -> door + " answered " + reply.outcome() + " to " + order.content()
                                    + ", which its keys may give"));
            return;
        }
        // The witness learns of a commit at the end of the event that makes it.
        agenda.after(
                0,
                () -> Invariant.ANSWERS_VERIFY.require(
                        witness.outcome(order).equals(said)
                                && reply.proof().stream()
                                        .allMatch(proof -> proof.outcome(keys.cluster(), order)
                                                .equals(said)),
                        () -> door + " answered an order with " + reply.outcome() + ", and the log has "
                                + witness.outcome(order)));
    }
}
