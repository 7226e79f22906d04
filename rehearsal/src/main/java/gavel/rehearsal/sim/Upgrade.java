package gavel.rehearsal.sim;

import static gavel.rehearsal.sim.world.Agenda.SECOND;

import gavel.protocol.Edition;
import gavel.rehearsal.sim.cast.Trader;
import gavel.rehearsal.sim.world.Agenda;
import gavel.rehearsal.sim.world.Dice;
import gavel.rehearsal.sim.world.Machine;
import java.util.List;

/** Takes a cluster that 4.0.0 made to the newest release, one process at a time. */
record Upgrade(Fleet fleet, Exchange exchange, Agenda agenda, Dice dice) {
    /** From this seed on, in each hundred thousand, the days have an upgrade. */
    static final long FIRST_SEED = 80_000;

    static Edition firstRules(long seed) {
        return seed % 100_000 >= FIRST_SEED ? Edition.V4 : Edition.NEWEST;
    }

    /** Plans every process's restart, and returns when the last is back. */
    long roll() {
        long spanNs = dice.spanNs(200, 3000);
        // A straggler gives the others the time to go ahead without it, which they must not.
        List<Machine> stragglers = dice.some(fleet.all(), dice.between(0, 1));
        long lastNs = 0;
        for (Machine machine : fleet.all()) {
            long stopNs = agenda.nowNs() + dice.nextLong(spanNs) + (stragglers.contains(machine) ? 4 * SECOND : 0);
            long backNs = stopNs + dice.spanNs(1, 500);
            agenda.at(stopNs, machine::crash);
            agenda.at(backNs, () -> {
                agenda.tell(() -> machine + " is upgraded");
                machine.install(Edition.NEWEST);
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
