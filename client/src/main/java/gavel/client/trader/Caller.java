package gavel.client.trader;

import gavel.client.clock.Moment;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;

/**
 * Whoever gives a request. A program that takes requests from others, as the desk does, can get one late, and may try it again after
 * {@link NotSent}. Every try is dated from when the request came.
 */
public interface Caller {

    /** When the request came. */
    Moment given();

    /** How long it may have been on its way before that. */
    default Duration heldUp() {
        return Duration.ZERO;
    }

    /** Is asked once in a try, after the read and before anything is stored. It may block. If it says no, nothing is sent. */
    default boolean goesAhead() {
        return true;
    }

    /** Is told the slots of the request's new entries, once they are on disk. A book's commit is among them, though it has yet to be sent. */
    default void stored(List<Digest> slots) {}
}
