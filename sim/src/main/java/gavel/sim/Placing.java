package gavel.sim;

import static gavel.sim.world.Agenda.MS;

import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.protocol.ledger.Instruction;
import gavel.sim.cast.Size;
import gavel.sim.cast.Trader;
import gavel.sim.check.AuctionWatch;
import gavel.sim.check.Witness;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The exchange changes the shards and pins accounts. It gives the order again and again, at every stage of the day's first auctions,
 * until the log takes it. It also hands the liars a placement that nobody has consented to.
 */
final class Placing {
    static final int FIRST_SEED = 70_000;

    /** The shards before and after the order. The day has machines for both from its start. */
    record Change(int before, int after) {
        static Change draw(Size size, Dice dice) {
            int most = Math.max(2, size.shards());
            int fewer = dice.between(1, most - 1);
            return dice.pick(List.of(
                    new Change(fewer, most), new Change(fewer, most), new Change(most, fewer), new Change(most, most)));
        }

        int most() {
            return Math.max(before, after);
        }

        Placement next(Cluster first, int auctions, Map<String, Integer> pins) {
            List<Roster.Endpoint> nowhere = Collections.nCopies(first.size(), new Roster.Endpoint("added", 1, 2));
            return first.placement()
                    .next(after, auctions, Collections.nCopies(Math.max(0, after - before), nowhere), pins);
        }

        @Override
        public String toString() {
            return "placement from " + before + " shards to " + after;
        }
    }

    private final Cluster first;
    private final Change change;
    private final Fleet fleet;
    private final Exchange exchange;
    private final Witness witness;
    private final Agenda agenda;
    private final Dice dice;

    Placing(Cluster first, Change change, Fleet fleet, Exchange exchange, Witness witness, Agenda agenda, Dice dice) {
        this.first = first;
        this.change = change;
        this.fleet = fleet;
        this.exchange = exchange;
        this.witness = witness;
        this.agenda = agenda;
        this.dice = dice;
    }

    /** In each 100,000 seeds, those from the first up to the upgrades. */
    static boolean isDue(long seed) {
        return seed % 100_000 >= FIRST_SEED && seed % 100_000 < Upgrade.FIRST_SEED;
    }

    /** Call it once the auctions that come before the order are planned. */
    void begin(List<Trader> traders) {
        Map<String, Integer> pins = new TreeMap<>();
        dice.some(traders, dice.between(0, traders.size()))
                .forEach(trader -> pins.put(trader.account(), dice.nextInt(change.after)));
        Placement next = change.next(first, witness.auctions().size(), pins);
        pins.put("stranger", 0);
        Placement rogue = change.next(first, witness.auctions().size(), pins);
        fleet.consentTo(first.idOf(next));
        witness.expect(next);
        press(next, rogue);
    }

    boolean isDone() {
        return witness.isPlaced();
    }

    /** The earlier auctions' bids are sealed for the roster's placement, so it waits for their listings. */
    private void press(Placement next, Placement rogue) {
        if (!isDone()) {
            if (witness.auctions().stream().allMatch(AuctionWatch::isListed)) {
                if (dice.chance(0.3)) {
                    exchange.slip(new Instruction.Place(rogue));
                }
                exchange.order(agenda.nowNs(), agenda.nowNs(), new Instruction.Place(next));
            }
            agenda.after(dice.between(100, 1500) * MS, () -> press(next, rogue));
        }
    }
}
