package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.protocol.Money;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Role;
import gavel.sim.cast.Market;
import gavel.sim.check.AuctionWatch;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import java.util.List;
import java.util.stream.Stream;

/** Changes the exchange's keys at each stage of an auction, while a thief tries orders under any one key that it has ever had. */
final class KeyChanges {
    private final Exchange exchange;
    private final KeyRing ring;
    private final Market market;
    private final Agenda agenda;
    private final Dice dice;
    private int granted;
    private int stolen;

    KeyChanges(Exchange exchange, KeyRing ring, Market market, Agenda agenda, Dice dice) {
        this.exchange = exchange;
        this.ring = ring;
        this.market = market;
        this.agenda = agenda;
        this.dice = dice;
    }

    void follow(AuctionWatch auction) {
        Reached.LISTING.follow(auction, agenda, stage -> {
            for (int left = stage == Reached.LISTING && granted == 0 ? 3 : 1; left > 0; left--) {
                long atNs = agenda.nowNs() + dice.nextLong(500 * MS);
                exchange.order(atNs, atNs, left > 1 ? grant() : change());
            }
            agenda.after(dice.nextLong(500 * MS), () -> exchange.steal(theft(auction)));
        });
    }

    private Instruction change() {
        return switch (dice.nextInt(6)) {
            case 0, 1 -> grant();
            case 2, 3 -> new Instruction.RevokeKey("key-" + dice.nextInt(granted + 1));
            case 4 -> new Instruction.TwoSignatures(dice.chance(0.7));
            default ->
                new Instruction.SetRoot(new ExchangeKeys.Root(
                        2,
                        Stream.generate(() -> ring.make().verifyingKey())
                                .limit(3)
                                .toList()));
        };
    }

    private Instruction grant() {
        return new Instruction.GrantKey(
                "key-" + granted++, ring.make().verifyingKey(), dice.some(List.of(Role.values()), dice.between(1, 3)));
    }

    private Instruction theft(AuctionWatch auction) {
        String account = dice.pick(market.traders()).account();
        return switch (dice.nextInt(4)) {
            case 0 ->
                new Instruction.PayOut("theft-" + stolen++, List.of(new Instruction.Transfer(account, new Money(1))));
            case 1 -> new Instruction.WithdrawLots(auction.sale().id(), List.of(0));
            case 2 -> new Instruction.Suspend(account, true);
            default -> grant();
        };
    }
}
