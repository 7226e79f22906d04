package gavel.client.trader;

import gavel.client.Moment;
import java.time.Duration;
import java.util.function.Function;

/**
 * Whoever gives a request. A program that takes requests from others, as the desk does, can get one late, or after its caller has
 * given up and said something else.
 *
 * @param given when the request came
 * @param heldUp how long it may have been on its way before that
 * @param presence says whether the caller is still there. It may block for so long, until it knows
 */
public record Caller(Moment given, Duration heldUp, Function<Duration, Presence> presence) {
    public enum Presence {
        WAITS,
        /** It has left the request, and may come back for the answer or may have said something else by now. */
        AWAY,
        /** It has hung up, perhaps long before the request came. */
        GONE
    }

    /** The thread that makes the call. */
    static Caller direct(Moment given) {
        return new Caller(given, Duration.ZERO, _ -> Presence.WAITS);
    }

    /** The caller as it is found within that time. Its presence no longer changes or blocks. */
    Caller found(Duration patience) {
        Presence found = presence.apply(patience);
        return new Caller(given, heldUp, _ -> found);
    }

    /** Only of one that has been {@link #found}. */
    boolean is(Presence wanted) {
        return presence.apply(Duration.ZERO) == wanted;
    }
}
