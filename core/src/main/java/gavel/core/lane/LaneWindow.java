package gavel.core.lane;

import gavel.core.host.Host;
import gavel.core.host.Threshold;
import gavel.core.host.Timer;
import gavel.protocol.lane.LaneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * The batches that an owner has out without certificates. It is the one brake on a lane, and only speed depends on it.
 *
 * <p>A slow disk, network or voter carries as much as ever, only later. So a lane goes on through rounds of seconds, in
 * fewer and larger batches. It stops early only if the trouble is its own: its process is short of time, or other lanes
 * overtake it. Its entries had then better wait in the queue, or go to another lane.
 */
public final class LaneWindow {
    /** While rounds are slow, a lane makes about so many batches in each, so that it never has to wait for a whole round. */
    private static final int BATCHES_IN_A_SLOW_ROUND = 4;

    private final Host host;
    private final Replica replica;
    private final LaneId own;

    /** When each was proposed, the oldest first. */
    private final Deque<Long> outSinceNs = new ArrayDeque<>();

    LaneWindow(Host host, Replica replica, LaneId own) {
        this.own = own;
        this.host = host;
        this.replica = replica;
    }

    /** How long the lowest of them has been out. */
    public long waitedNs() {
        return outSinceNs.isEmpty() ? 0 : host.monotonicNs() - outSinceNs.getFirst();
    }

    /** Whether it has waited so long that clients had better try another lane. */
    public boolean isStuck() {
        return waitedNs() >= Timer.RECEIPT_WAIT.ns();
    }

    /**
     * Whether it takes no entries until more certificates come.
     *
     * @param keptUpNs how long it is since this process last fell behind
     */
    public boolean isFull(long keptUpNs) {
        long waitedNs = waitedNs();
        return outSinceNs.size() >= host.threshold(Threshold.BATCHES_IN_FLIGHT)
                || TimeUnit.NANOSECONDS.toMillis(waitedNs) >= host.threshold(Threshold.LONGEST_FLIGHT_MS)
                || (waitedNs >= Timer.STALL.ns() && (keptUpNs <= waitedNs || isOvertaken(waitedNs)));
    }

    /** Whether a much later batch of another lane has its certificate, so that the trouble is this lane's own. */
    private boolean isOvertaken(long waitedNs) {
        long laterNs = host.wallNs() - waitedNs + Timer.STALL.ns();
        return replica.lanes().stream()
                .filter(lane -> !lane.id().equals(own))
                .flatMap(lane -> lane.tip().stream())
                .anyMatch(tip -> tip.stampNs() > laterNs);
    }

    /** Whether a batch that is not full is worth one of the places that are left. They need last only until the close. */
    public boolean takesASmallBatch(long closeNs) {
        int places = host.threshold(Threshold.BATCHES_IN_FLIGHT);
        long evenGapNs = (closeNs - host.wallNs()) / Math.max(1, places - outSinceNs.size());
        return outSinceNs.size() <= places / 2
                || host.monotonicNs() - outSinceNs.getLast()
                        >= Math.min(waitedNs() / BATCHES_IN_A_SLOW_ROUND, evenGapNs);
    }

    void onProposed() {
        outSinceNs.addLast(host.monotonicNs());
    }

    /** All but so many of the latest batches have certificates. */
    void leave(int uncertified) {
        while (outSinceNs.size() > Math.max(0, uncertified)) {
            outSinceNs.removeFirst();
        }
    }
}
