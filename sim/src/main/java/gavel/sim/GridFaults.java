package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Capacity;
import gavel.protocol.tally.Settlement;
import gavel.sim.check.AuctionWatch;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Amends and curtails an auction's lots at each stage. Some amendments are signed well before they are given, and some curtailments
 * ask for more than was charged.
 */
record GridFaults(Exchange exchange, Agenda agenda, Dice dice) {
    void follow(AuctionWatch auction) {
        Reached.LISTING.follow(auction, agenda, stage -> {
            for (int left = dice.between(0, stage.compareTo(Reached.CLOSE) > 0 ? 1 : 3); left > 0; left--) {
                long atNs =
                        agenda.nowNs() + (stage == Reached.LISTING ? dice.nextLong(2000 * MS) : dice.spanNs(1, 700));
                exchange.order(
                        atNs,
                        dice.chance(0.5) ? atNs - dice.spanNs(1, 1500) : atNs,
                        new Instruction.Amend(auction.sale().id(), levels(auction, List.of(0, 0, 1, 5, 12, 300))));
            }
            for (int earlier = 0; earlier < (stage == Reached.END ? 3 : dice.nextInt(2)); earlier++) {
                int counted = earlier;
                agenda.after(300 * MS * earlier, () -> curtail(agenda.nowNs(), auction, counted));
            }
        });
    }

    private void curtail(long atNs, AuctionWatch auction, int earlier) {
        Map<String, Long> chargedCents = new TreeMap<>(auction.isClosed() ? auction.megawattsCents() : Map.of());
        double part = dice.pick(List.of(0.1, 0.4, 0.6, 1.0, 1.1));
        exchange.order(
                atNs,
                atNs,
                new Instruction.Curtail(
                        auction.sale().id(),
                        earlier,
                        levels(auction, List.of(2 - earlier)),
                        chargedCents.entrySet().stream()
                                .map(charge -> new Instruction.Transfer(
                                        charge.getKey(), new Money((long) (charge.getValue() * part))))
                                .toList(),
                        auction.settlement().map(Settlement::shards).orElse(List.of())));
    }

    private List<Capacity.Level> levels(AuctionWatch auction, List<Integer> mws) {
        List<Listing.Lot> lots = auction.sale().listing().lots();
        List<Integer> divisible = IntStream.range(0, lots.size())
                .filter(lot -> lots.get(lot).isDivisible())
                .boxed()
                .toList();
        return Capacity.Level.merge(
                List.of(),
                dice.ints(dice.between(1, 2), 0, lots.size())
                        .map(lot -> divisible.isEmpty() || dice.chance(0.05)
                                ? lot
                                : divisible.get(dice.nextInt(Math.min(2, divisible.size()))))
                        .mapToObj(lot -> new Capacity.Level(lot, dice.pick(mws)))
                        .toList());
    }
}
