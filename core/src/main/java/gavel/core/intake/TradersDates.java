package gavel.core.intake;

import gavel.core.host.Host;
import gavel.core.host.Timer;
import gavel.protocol.bid.Revision;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Gives an entry that was held up on its way the place that it would have had. Its revision says when its trader gave it, so
 * an outage, a restart or a validator that sat on it costs it nothing. A trader can misdate its entries, so each account is
 * believed only so often.
 */
final class TradersDates {
    /** In one auction. It is more than 99 accounts in 100 send on a standard day. */
    static final int BELIEVED = 256;

    private static final long LONGEST_MS = TimeUnit.HOURS.toMillis(1);

    private final Host host;
    private final Map<Integer, Integer> believed = new HashMap<>();

    TradersDates(Host host) {
        this.host = host;
    }

    /** When it counts as having arrived, by this process's stopwatch. */
    long placeNs(Arrival arrival) {
        long ageMs = Revision.at(host.wallNs()).value() - arrival.entry().revision(0);
        long givenNs = host.monotonicNs() - TimeUnit.MILLISECONDS.toNanos(ageMs);
        boolean wasHeldUp = ageMs > 0 && ageMs < LONGEST_MS && arrival.arrivedNs() - givenNs > Timer.QUEUE_LEAD.ns();
        return wasHeldUp && believed.merge(arrival.source().account(), 1, Integer::sum) <= BELIEVED
                ? givenNs
                : arrival.arrivedNs();
    }
}
