package gavel.client.trader;

import gavel.client.ClusterException;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** No quorum gave the time, or what the request had to read. Nothing was stored, so nothing sends it later. It may be tried again. */
public final class NotSent extends ClusterException {

    private static final long serialVersionUID = 1;

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

    public NotSent(ClusterException shortfall) {
        super(false, "nothing was sent or stored: " + shortfall.getMessage());
    }

    /** Asks what a request must know before it can be sent. It throws this if too few validators answer. */
    public static <T> T unlessRead(Supplier<T> question) {
        return Command.orNotSent(question);
    }

    /** Tries until the work ends in any other way than this, or the patience is up. */
    public static <T> T retrying(Duration patience, Supplier<T> once) {
        long endNs = System.nanoTime() + patience.minus(BETWEEN_TRIES).toNanos();
        return retrying(_ -> System.nanoTime() - endNs <= 0, once);
    }

    /** The same while {@code goesOn} says so after each try. It gets the first failure, which says best what is wrong. */
    public static <T> T retrying(Predicate<NotSent> goesOn, Supplier<T> once) {
        try {
            return once.get();
        } catch (NotSent first) {
            return tryAgain(goesOn, once, first);
        }
    }

    private static <T> T tryAgain(Predicate<NotSent> goesOn, Supplier<T> once, NotSent first) {
        while (goesOn.test(first)) {
            try {
                Thread.sleep(BETWEEN_TRIES);
                return once.get();
            } catch (NotSent _) {
                // This one may only have been interrupted.
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        throw first;
    }
}
