package gavel.sim;

import gavel.sim.cast.Market;
import gavel.sim.cast.Trader;
import gavel.sim.check.AuctionWatch;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Ordinary business at awkward moments. Whenever an auction reaches a stage, however brief, the exchange gives an order of any
 * kind. Clients then read everything, and send entries again, in every auction of the day.
 */
final class Bustle {
    private static final int LATECOMERS = 3;
    private static final int VISITS = 4;

    private final Market market;
    private final Exchange exchange;
    private final Fleet fleet;
    private final Agenda agenda;
    private final Dice dice;
    private final Queue<Trader> latecomers = new ArrayDeque<>();
    private final Map<AuctionWatch, Bidding> auctions = new LinkedHashMap<>();

    /** It adds traders to the market, who bid before and after they are enrolled. */
    Bustle(Market market, Exchange exchange, Fleet fleet, Agenda agenda, Dice dice) {
        this.market = market;
        this.exchange = exchange;
        this.fleet = fleet;
        this.agenda = agenda;
        this.dice = dice;
        Stream.generate(market::addTrader).limit(LATECOMERS).forEachOrdered(latecomers::add);
    }

    void follow(AuctionWatch auction, Bidding bidding) {
        auctions.put(auction, bidding);
        Reached.LISTING.follow(auction, agenda, stage -> stir(auction, stage));
    }

    private void stir(AuctionWatch auction, Reached stage) {
        order(auction, stage);
        for (int left = VISITS; left > 0; left--) {
            agenda.after(dice.spanNs(1, 1_500), () -> visit(dice.pick(fleet.all())));
        }
    }

    private void order(AuctionWatch auction, Reached stage) {
        long nowNs = agenda.nowNs();
        Trader trader = dice.pick(market.traders());
        if (!latecomers.isEmpty() && dice.chance(0.3)) {
            exchange.enrol(List.of(latecomers.element()));
            exchange.credit(nowNs + dice.spanNs(50, 500), latecomers.remove());
            return;
        }
        switch (dice.nextInt(stage.compareTo(Reached.CLOSE) > 0 ? 6 : 5)) {
            case 0 -> exchange.bar(nowNs, trader);
            case 1 -> exchange.allow(nowNs, trader);
            case 2 ->
                exchange.withdraw(
                        nowNs,
                        auction.sale(),
                        List.of(dice.nextInt(auction.sale().listing().lots().size())));
            case 3, 4 -> exchange.meddle(nowNs, trader);
            // The day has its own early cancellations, and more would leave few auctions to open.
            default -> exchange.cancel(nowNs, auction.sale());
        }
    }

    private void visit(Machine door) {
        auctions.forEach((auction, bidding) -> {
            door.call(validator -> Questions.ask(validator, auction.sale()));
            bidding.sendSomeAgain(door);
        });
    }
}
