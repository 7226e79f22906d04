package gavel.sim;

import static gavel.sim.world.Agenda.SECOND;

import gavel.protocol.Edition;
import gavel.sim.cast.Trader;
import gavel.sim.world.Agenda;
import gavel.sim.world.Dice;
import gavel.sim.world.Machine;
import java.util.List;

/** Stops a cluster that has older rules, and starts it on the newest release. */
record Upgrade(Fleet fleet, Exchange exchange, Agenda agenda, Dice dice) {
    /** From this seed on, in each hundred thousand, the days have an upgrade. */
    static final long FIRST_SEED = 80_000;

    static Edition firstRules(long seed) {
        return seed % 100_000 >= FIRST_SEED
                ? Edition.values()[(int) (seed % Edition.NEWEST.ordinal())]
                : Edition.NEWEST;
    }

    /** Plans every process's restart, and returns when the last is back. */
    long plan() {
        long stopNs = agenda.nowNs() + dice.spanNs(200, 3000);
        long lastNs = 0;
        for (Machine machine : fleet.all()) {
            long backNs = stopNs + dice.spanNs(1, 1000);
            agenda.at(stopNs, () -> machine.install(Edition.NEWEST));
            agenda.at(backNs, () -> {
                agenda.tell(() -> machine + " is upgraded");
                machine.start();
            });
            lastNs = Math.max(lastNs, backNs);
        }
        return lastNs;
    }

    /** The editions differ on a credit that comes while a payout waits, after a charge. */
    void moveMoney(List<Trader> traders, long lastCloseNs) {
        for (Trader trader : dice.some(traders, 3)) {
            exchange.payOut(agenda.nowNs() + dice.nextLong(SECOND), trader);
            exchange.credit(lastCloseNs + dice.nextLong(-2 * SECOND, SECOND), trader);
        }
    }
}
