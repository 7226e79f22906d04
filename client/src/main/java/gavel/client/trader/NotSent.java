package gavel.client.trader;

import gavel.client.ClusterException;
import java.time.Duration;
import java.util.function.Supplier;

/** No quorum gave the time, or what the request had to read. Nothing was stored, so nothing sends it later. It may be tried again. */
public final class NotSent extends ClusterException {

    private static final long serialVersionUID = 1;

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

    public NotSent(ClusterException shortfall) {
        super(false, "nothing was sent or stored: " + shortfall.getMessage());
    }

    /** Tries until the work ends in any other way than this, or the patience is up. */
    public static <T> T retrying(Duration patience, Supplier<T> once) {
        long endNs = System.nanoTime() + patience.toNanos();
        try {
            return once.get();
        } catch (NotSent first) {
            return tryAgain(once, first, endNs);
        }
    }

    private static <T> T tryAgain(Supplier<T> once, NotSent first, long endNs) {
        while (true) {
            try {
                Thread.sleep(BETWEEN_TRIES);
                if (System.nanoTime() - endNs > 0) {
                    break;
                }
                return once.get();
            } catch (NotSent _) {
                // The first says best what is wrong, since this one may only have been interrupted.
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        throw first;
    }
}
