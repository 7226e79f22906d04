package gavel.cli.desk;

import gavel.client.clock.Moment;
import io.vertx.core.Context;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * When one call was made, and whether its caller is still there. A call can lie in a stalled desk's socket until long after its
 * caller has given up and said something else. Thread-safe.
 */
final class Presence {
    /** This machine's time when the call was made, in nanoseconds. */
    private static final String GIVEN = "gavel-given";

    final Moment came = Moment.now();

    private final RoutingContext http;
    private final Context loop;
    private volatile boolean hasTicket;

    /** Call it on the connection's thread. */
    Presence(RoutingContext http) {
        this.http = http;
        this.loop = http.vertx().getOrCreateContext();
    }

    /** How long the call was on its way. */
    Duration heldUp() {
        String givenNs = http.request().getHeader(GIVEN);
        if (givenNs != null && !givenNs.matches("[1-8][0-9]{18}")) {
            throw new IllegalArgumentException("the header " + GIVEN + " must be the nanoseconds since 1970");
        }
        return Duration.ofNanos(givenNs == null ? 0 : Math.max(0, came.wallNs() - Long.parseLong(givenNs)));
    }

    /** An answer, perhaps a ticket, is about to go. It returns false if the caller has hung up. Call it on the connection's thread. */
    boolean isAnswered() {
        hasTicket = !http.response().closed();
        return hasTicket;
    }

    /** One that has a ticket is there until it drops its instruction. This blocks briefly. */
    boolean isThere() {
        CompletableFuture<Boolean> isThere = new CompletableFuture<>();
        // The timer lets the connection's thread first read what has come, which may be the hang-up.
        loop.runOnContext(_ -> loop.owner()
                .setTimer(1, _ -> isThere.complete(hasTicket || !http.response().closed())));
        return isThere.join();
    }
}
