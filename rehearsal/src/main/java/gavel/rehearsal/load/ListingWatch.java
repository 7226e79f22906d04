package gavel.rehearsal.load;

import gavel.core.host.Peer;
import gavel.protocol.api.Status;
import java.time.Duration;
import java.util.Optional;

/**
 * Looks for an auction's listing at one process. Asking for an auction makes the whole first shard confirm that the log
 * is current, and a thousand hosts may be waiting. So it asks when the process's log has moved, and otherwise seldom.
 */
public final class ListingWatch {
    private static final long ASK_AGAIN_NS = Duration.ofSeconds(15).toNanos();

    private final Observer observer;
    private final Peer peer;
    private final String auction;
    private Optional<Long> closeNs = Optional.empty();
    private long askedAtHeight;
    private long askedNs = System.nanoTime();

    public ListingWatch(Observer observer, Peer peer, String auction) {
        this.observer = observer;
        this.peer = peer;
        this.auction = auction;
    }

    /** Says whether the auction is listed. */
    public boolean look() {
        long height = observer.status(peer).join().map(Status::logHeight).orElse(askedAtHeight);
        if (height != askedAtHeight || System.nanoTime() - askedNs > ASK_AGAIN_NS) {
            askedAtHeight = height;
            askedNs = System.nanoTime();
            closeNs = observer.closeNsAt(peer, auction);
        }
        return closeNs.isPresent();
    }

    /** Once {@link #look} has found it. */
    public long closeNs() {
        return closeNs.orElseThrow();
    }
}
