package gavel.sim;

import static gavel.sim.SimulatedClient.Job.PING;
import static gavel.sim.SimulatedClient.Job.REQUEST;
import static gavel.sim.SimulatedClient.Job.STANDBY;
import static gavel.sim.world.Agenda.MS;

import gavel.sim.world.Machine;

/** Prints the waits of 4,000 simulated bids for each day that is named: calm, stalls, loss, gone, cold, starved or crowded. For comparing policies. */
final class RushWaits {
    private static final long FROM_MS = Long.getLong("from", -8_000);

    private RushWaits() {}

    public static void main(String[] days) {
        for (String day : days) {
            Rush rush = new Rush(Long.getLong("seed", 1));
            switch (day) {
                case "calm" -> {}
                case "stalls" -> rush.stallOneEvery(400, FROM_MS);
                case "loss" -> rush.at(FROM_MS, () -> rush.losePackets(0.005, 5 * MS));
                case "gone" -> rush.at(-3_000, () -> rush.machines.subList(0, 7).forEach(Machine::pause));
                case "cold" -> {
                    rush.sendFromColdCommands(300);
                    rush.at(-3_000, () -> rush.machines.subList(0, 7).forEach(Machine::pause));
                }
                case "starved" -> {
                    rush.at(FROM_MS, () -> rush.starve(rush.machines.subList(7, 9), Long.getLong("packetNs", 18_000)));
                    rush.at(-3_000, () -> rush.machines.subList(0, 7).forEach(Machine::pause));
                }
                case "crowded" -> rush.at(FROM_MS, () -> rush.shareNetwork(Long.getLong("packetNs", 20_000)));
                default -> throw new IllegalArgumentException("no such day: " + day);
            }
            rush.run(FROM_MS);
            System.out.printf(
                    "%s: median %d, 90%% %d, 99%% %d, 99.9%% %d, longest %d; for each bid %.2f requests, %.2f standbys, %.2f pings and %.3f entries; %.1f packets, %d missed%n",
                    day,
                    rush.waitMs(0.5, FROM_MS, 0),
                    rush.waitMs(0.9, FROM_MS, 0),
                    rush.waitMs(0.99, FROM_MS, 0),
                    rush.waitMs(0.999, FROM_MS, 0),
                    rush.waitMs(1, FROM_MS, 0),
                    rush.forEachBid(REQUEST, FROM_MS, 0),
                    rush.forEachBid(STANDBY, FROM_MS, 0),
                    rush.forEachBid(PING, FROM_MS, 0),
                    rush.entriesForEachBid(),
                    rush.packetsForEachBid(),
                    rush.missed());
            System.out.println("missed, by when they were due: " + rush.missedMs());
            System.out.println(rush.table(FROM_MS));
        }
    }
}
