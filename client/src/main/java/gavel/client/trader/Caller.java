package gavel.client.trader;

import gavel.client.Moment;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Whoever gives a request. A program that takes requests from others, as the desk does, can get one late, or after its caller has
 * given up and said something else.
 *
 * @param given when the request came
 * @param heldUp how long it may have been on its way before that
 * @param waits whether the caller still waits for the answer. It may block until it knows
 */
public record Caller(Moment given, Duration heldUp, BooleanSupplier waits) {
    /** The thread that makes the call. */
    static Caller direct(Moment given) {
        return new Caller(given, Duration.ZERO, () -> true);
    }
}
