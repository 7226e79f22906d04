package gavel.core.lane;

import gavel.core.Self;
import java.time.Duration;

/**
 * Notices within a few rounds that this process is cut off, and lets its clients go. Heartbeats would take most of a
 * second, and its clients cannot tell, since it still answers their pings.
 *
 * <p>It is cut off only if those that it does not hear could be a quorum. Short of that no other lane is doing better,
 * and clients that moved would only double the load.
 */
final class Lookout {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(25);
    private static final long SHORTEST_SILENCE_NS = Duration.ofMillis(120).toNanos();

    /** After a pause of this process, the first look comes before the messages that waited. */
    private static final int LOOKS_TO_BE_SURE = 2;

    private final Self self;
    private final OwnLane lane;
    private boolean looking;
    private int silentLooks;

    Lookout(Self self, OwnLane lane) {
        this.self = self;
        this.lane = lane;
    }

    boolean isCutOff() {
        return silentLooks >= LOOKS_TO_BE_SURE && isSilent();
    }

    /** Looks out for as long as clients wait on the lane. */
    void watch() {
        if (!looking && lane.hasClients()) {
            looking = true;
            self.repeat(BETWEEN_LOOKS, this::look);
        }
    }

    private boolean look() {
        silentLooks = lane.hasClients() && isSilent() ? Math.min(silentLooks + 1, LOOKS_TO_BE_SURE) : 0;
        if (silentLooks == LOOKS_TO_BE_SURE) {
            lane.release();
        }
        looking = lane.hasClients();
        return looking;
    }

    private boolean isSilent() {
        long silenceNs = Math.max(SHORTEST_SILENCE_NS, 2 * lane.lastRoundNs());
        return lane.roundAgeNs() >= silenceNs
                && self.cluster().size() - self.liveness().heardWithin(silenceNs)
                        >= self.cluster().quorum();
    }
}
