package gavel.client.trader;

import gavel.wire.Digest;
import java.util.List;

/**
 * Whoever gives a request. A program that takes requests from others, as the desk does, may try one again after {@link NotSent}. Every
 * try keeps its place and its start.
 */
public interface Caller {

    /** Taken when the request came, and closed when it has ended. */
    Arrival arrival();

    /** Is asked once in a try, after the read and before anything is stored. It may block. If it says no, nothing is sent. */
    default boolean goesAhead() {
        return true;
    }

    /** Is asked once a book's members have their receipts, which may be long afterwards. If it says no, the book never counts. */
    default boolean commits() {
        return true;
    }

    /** Is told the slots of the request's new entries, once they are on disk. A book's commit is among them, though it has yet to be sent. */
    default void stored(List<Digest> slots) {}
}
