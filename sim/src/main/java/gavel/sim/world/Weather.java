package gavel.sim.world;

import static gavel.sim.world.Agenda.MS;

/**
 * The steady misbehaviour of the network, the disks and the workers. The times are the usual ones.
 *
 * @param loss the chance that a message is lost
 * @param repeat the chance that it arrives twice
 * @param straggle the chance that a message, sync or job takes far longer than usual
 * @param eventNs what the least event takes of the core's thread
 */
public record Weather(
        double loss, double repeat, double straggle, long messageNs, long syncNs, long jobNs, long eventNs) {
    /** So long after the weather has calmed, something that began before may still be straggling. */
    public static final int LONGEST_STRAGGLE_MS = 3000;

    public static Weather draw(Dice dice) {
        return new Weather(
                dice.chance(0.4) ? 0 : dice.nextDouble() * dice.nextDouble() * 0.2,
                dice.chance(0.4) ? 0 : dice.nextDouble() * 0.1,
                dice.chance(0.4) ? 0 : dice.nextDouble() * 0.03,
                dice.spanNs(0.5, 40),
                dice.spanNs(0.5, 60),
                dice.spanNs(0.1, 20),
                dice.spanNs(0.002, 0.15));
    }

    /** As slow as before, but nothing is lost or far overdue. */
    public Weather calmed() {
        return new Weather(0, repeat, 0, messageNs, syncNs, jobNs, eventNs);
    }

    /** How long something takes this time. */
    public long vary(long usualNs, Dice dice) {
        return usualNs / 4
                + dice.nextLong(usualNs * 3 / 2)
                + (dice.chance(straggle) ? dice.spanNs(20, LONGEST_STRAGGLE_MS) : 0);
    }

    @Override
    public String toString() {
        return "%.0f%% lost, %.0f%% repeated, %.1f%% straggling; a message takes %d ms, a sync %d ms, a job %d ms, an event %d us"
                .formatted(
                        100 * loss,
                        100 * repeat,
                        100 * straggle,
                        messageNs / MS,
                        syncNs / MS,
                        jobNs / MS,
                        eventNs / 1000);
    }
}
